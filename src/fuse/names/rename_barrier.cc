#include "fuse/names/rename_barrier.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>

namespace epochfs::fuse {
namespace {

// Bounds the wait of walks for a commit, which can wait for a dead client.
constexpr Duration kCommitHoldTimeout = 100ms;
constexpr Duration kMinPollInterval = 50us;
constexpr Duration kMaxPollInterval = 5ms;
// A thread applies its reply long before it has used this much CPU time.
constexpr Duration kMaxReplyCpuTime = 2ms;
// Bounds the wait for an empty request queue on a busy mount.
constexpr int kMaxQueuePollCount = 3;

}  // namespace

bool RenameBarrier::Reply::CheckApplied(CallerInspector& inspector) {
  const pid_t thread_id = thread->thread_id();
  if (HasNextRequest()) return true;
  if (thread->HasUnsentReply()) return false;
  if (inspector.ReadState(thread_id) != ThreadState::kRunning) return true;
  const Duration cpu_time = inspector.ReadCpuTime(thread_id);
  if (!start_cpu_time) {
    start_cpu_time = cpu_time;
    return false;
  }
  return cpu_time == Duration::max() || cpu_time - *start_cpu_time >= kMaxReplyCpuTime;
}

Task<> RenameBarrier::PrepareDirectoryReply(ThreadPointer thread, KernelNode directory) {
  // The kernel sends the directory's next rename only after it has applied this one.
  const std::shared_ptr<Rename> rename = renames_.Find(directory.id).value_or(nullptr);
  for (Duration delay = kMinPollInterval; rename && renames_.Find(directory.id) == rename;
       delay = std::min(2 * delay, kMaxPollInterval)) {
    if (runtime_.GetTime() >= rename->deadline ||
        (rename->is_answered && rename->reply.CheckApplied(inspector_))) {
      renames_.Extract(directory.id);
      break;
    }
    const auto walk = held_walks_.emplace(held_walks_.end(), directory.id, rename.get());
    const absl::Cleanup end_hold = [&] { held_walks_.erase(walk); };
    co_await runtime_.Sleep(delay);
  }
  RecordStep(std::move(thread), {directory.id, ""}, runtime_.GetTime());
}

RenameBarrier::Guard RenameBarrier::BeginLookup(ThreadPointer thread,
                                                DirectoryNodes::Location location) {
  const TimePoint now = runtime_.GetTime();
  thread->lookup_delay = now - thread->last_step_time.value_or(now);
  const auto lookup = running_lookups_.insert(running_lookups_.end(), std::move(location));
  return {nullptr, [this, thread = std::move(thread), lookup](void*) {
            RecordStep(thread, std::move(*lookup), runtime_.GetTime());
            running_lookups_.erase(lookup);
          }};
}

Task<RenameBarrier::Guard> RenameBarrier::PrepareRenameReply(ThreadPointer thread,
                                                             DirectoryNodes::Location source) {
  const auto rename = std::make_shared<Rename>(Rename{.reply = {.thread = std::move(thread)}});
  co_await DrainWalks(rename, {&source, 1});
  co_return MakeReplyGuard(rename);
}

Task<Result<RenameBarrier::Guard>> RenameBarrier::RunRename(
    ThreadPointer thread, std::vector<DirectoryNodes::Location> sources, Task<Status> change) {
  const auto rename = std::make_shared<Rename>(Rename{.reply = {.thread = std::move(thread)}});
  const Guard guard = MakeReplyGuard(rename);
  // The walks that an earlier rename has held continue at their next poll, also after its end.
  const auto passes_barrier = [&](const HeldWalk& walk) {
    return walk.rename != rename.get() &&
           std::ranges::count(sources, walk.directory_id, &DirectoryNodes::Location::first) > 0;
  };
  for (bool has_held_walks = true; has_held_walks;) {
    has_held_walks = std::ranges::any_of(held_walks_, passes_barrier);
    co_await DrainWalks(rename, sources);
    if (has_held_walks) co_await runtime_.Sleep(kMinPollInterval);
  }
  CO_RETURN_IF_ERROR(co_await std::move(change));
  co_await DrainWalks(rename, sources);  // For queued lookups, and for walks after the deadline.
  co_return guard;
}

Task<Result<RenameBarrier::Guard>> RenameBarrier::RunContendedRename(
    ThreadPointer thread, DirectoryNodes::Location source, Task<Status> change) {
  const auto rename = std::make_shared<Rename>(Rename{.reply = {.thread = std::move(thread)}});
  const Guard guard = MakeReplyGuard(rename);
  TaskScope concurrent_drain;
  concurrent_drain.Spawn(DrainWalks(rename, {&source, 1}, kCommitHoldTimeout));
  CO_RETURN_IF_ERROR(co_await std::move(change));
  concurrent_drain.Cancel();
  co_await DrainWalks(rename, {&source, 1});
  co_return guard;
}

RenameBarrier::Guard RenameBarrier::MakeReplyGuard(std::shared_ptr<Rename> rename) {
  return {nullptr, [rename = std::move(rename)](void*) { rename->is_answered = true; }};
}

Task<> RenameBarrier::DrainWalks(std::shared_ptr<Rename> rename,
                                 std::span<const DirectoryNodes::Location> sources,
                                 Duration timeout) {
  rename->deadline = runtime_.GetDeadline(timeout);
  for (const DirectoryNodes::Location& source : sources) renames_.Store(source.first, rename);
  // A blocked thread may wait for a lookup that the mount has yet to receive.
  int& remaining_poll_count = rename->remaining_poll_count;
  for (Duration delay = kMinPollInterval; runtime_.GetTime() < rename->deadline;
       delay = std::min(2 * delay, kMaxPollInterval)) {
    bool has_walk = false;
    for (const DirectoryNodes::Location& source : sources) {
      hold_walks_(source.first);
      has_walk |= PollSteps(rename->reply.thread->thread_id(), source) ||
                  std::ranges::count(running_lookups_, source) > 0;
    }
    if (has_walk) {
      remaining_poll_count = kMaxQueuePollCount;
    } else if (remaining_poll_count-- == 0 || !has_queued_requests_()) {
      remaining_poll_count = 0;
      break;
    }
    co_await runtime_.Sleep(delay);
  }
}

Task<> RenameBarrier::WaitForEarlierWalks(pid_t thread_id, KernelNode directory) {
  std::vector<Reply> replies;
  for (auto& [step_thread_id, step] : last_steps_) {
    if (step.location.first != directory.id || !step.location.second.empty() ||
        step_thread_id == thread_id || step.is_applied) {
      continue;
    }
    step.is_applied = step.reply.CheckApplied(inspector_);
    if (!step.is_applied) replies.push_back(step.reply);
  }
  const TimePoint deadline = runtime_.GetDeadline(kBarrierTimeout);
  for (Duration delay = kMinPollInterval; !replies.empty() && runtime_.GetTime() < deadline;
       delay = std::min(2 * delay, kMaxPollInterval)) {
    co_await runtime_.Sleep(delay);
    hold_walks_(directory);
    std::erase_if(replies, [this](Reply& reply) { return reply.CheckApplied(inspector_); });
  }
}

void RenameBarrier::RecordStep(ThreadPointer thread, DirectoryNodes::Location location,
                               TimePoint time) {
  const TimePoint now = runtime_.GetTime();
  thread->last_step_time = time;
  if (now >= time + kBarrierTimeout) return;
  if (now >= next_expiry_time_) {
    next_expiry_time_ = now + kBarrierTimeout;
    absl::erase_if(last_steps_, [&](const auto& entry) { return now >= entry.second.expiry_time; });
  }
  const pid_t thread_id = thread->thread_id();
  last_steps_.insert_or_assign(thread_id, WalkStep{.reply = {.thread = std::move(thread)},
                                                   .location = std::move(location),
                                                   .expiry_time = time + kBarrierTimeout});
}

bool RenameBarrier::PollSteps(pid_t thread_id, const DirectoryNodes::Location& source) {
  bool has_step = false;
  absl::erase_if(last_steps_, [&](auto& entry) {
    WalkStep& step = entry.second;
    const auto& [parent_id, name] = step.location;
    if (parent_id != source.first || entry.first == thread_id ||
        (!name.empty() && name != source.second) || step.reply.HasNextRequest()) {
      return false;
    }
    has_step = true;
    return step.reply.CheckApplied(inspector_);
  });
  return has_step;
}

}  // namespace epochfs::fuse
