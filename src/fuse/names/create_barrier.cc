#include "fuse/names/create_barrier.h"

#include <unistd.h>

#include <algorithm>

#include "fuse/caller/blocked_call.h"
#include "fuse/caller/path_calls.h"

namespace epochfs::fuse {
namespace {

// A create can wait for an unavailable shard, and a walk's path may have its name elsewhere.
constexpr Duration kCreationTimeout = 30s;
// /proc cannot tell whether a thread that sends no further request is still in the same call.
constexpr Duration kAnsweredCreationTimeout = 100ms;
constexpr Duration kExpiryInterval = 1s;
constexpr Duration kMinPollInterval = 50us;
constexpr Duration kMaxPollInterval = 2ms;

}  // namespace

Task<RenameBarrier::Guard> CreateBarrier::PrepareNegativeReply(CallingThread& request,
                                                               KernelNode parent,
                                                               std::string name) {
  if (!MayCreateFile(co_await request.ReadLookupCall())) co_return nullptr;
  RenameBarrier::Guard guard =
      RecordCreation(request, parent, std::move(name), /*has_create_request=*/false);
  co_await rename_barrier_.WaitForEarlierWalks(request.thread_id(), parent);
  co_return guard;
}

RenameBarrier::Guard CreateBarrier::BeginCreate(CallingThread& request, KernelNode parent,
                                                std::string name) {
  return RecordCreation(request, parent, std::move(name), /*has_create_request=*/true);
}

Task<> CreateBarrier::PrepareDirectoryReply(CallingThread& request, KernelNode directory) {
  const pid_t thread_id = request.thread_id();
  std::optional<std::vector<std::string>> path_names;
  const TimePoint deadline = runtime_.GetDeadline(kCreationTimeout);
  for (Duration delay = kMinPollInterval;; delay = std::min(2 * delay, kMaxPollInterval)) {
    co_await rename_barrier_.PrepareDirectoryReply(request.shared_thread(), directory);
    const std::vector<std::string> names = ListPendingNames(directory, thread_id);
    if (names.empty() || request.is_answered() || runtime_.GetTime() >= deadline) co_return;
    if (!path_names) {
      const SystemCall call = co_await ReadSystemCallOrUnknown(request, directory.inode());
      path_names = (co_await ReadPathNames(request, call)).value_or(names);
      continue;
    }
    // A create can wait for this mount's own walks.
    if (std::ranges::find_first_of(names, *path_names) == names.end() ||
        inspector_.ReadProcessId(thread_id) == getpid()) {
      co_return;
    }
    co_await EndAbandonedCreations(directory);
    co_await runtime_.Sleep(delay);
  }
}

RenameBarrier::Guard CreateBarrier::RecordCreation(CallingThread& request, KernelNode parent,
                                                   std::string name, bool has_create_request) {
  const TimePoint now = runtime_.GetTime();
  if (now >= next_expiry_time_) {
    next_expiry_time_ = now + kExpiryInterval;
    absl::erase_if(creations_, [this](const auto& entry) { return !IsPending(*entry.second); });
  }
  const auto creation =
      std::make_shared<Creation>(Creation{.name = std::move(name),
                                          .has_create_request = has_create_request,
                                          .reply = {.thread = request.shared_thread()},
                                          .deadline = now + kCreationTimeout});
  creations_[{parent.id, request.thread_id()}] = creation;
  rename_barrier_.HoldWalks(parent);
  return {nullptr, [this, creation](void*) {
            creation->is_answered = true;
            creation->deadline = runtime_.GetDeadline(kAnsweredCreationTimeout);
          }};
}

bool CreateBarrier::IsPending(Creation& creation) {
  if (runtime_.GetTime() >= creation.deadline) return false;
  if (!creation.is_answered || !creation.reply.CheckApplied(inspector_)) return true;
  if (creation.has_create_request || creation.reply.HasNextRequest()) return false;
  // The create may be queued. A thread that waits for the parent's lock repeats its lookup.
  const ThreadState state = inspector_.ReadState(creation.reply.thread->thread_id());
  return state == ThreadState::kSleeping || state == ThreadState::kStopped;
}

Task<> CreateBarrier::EndAbandonedCreations(KernelNode directory) {
  std::vector<std::shared_ptr<Creation>> creations;
  for (auto entry = creations_.lower_bound({directory.id, 0});
       entry != creations_.end() && entry->first.first == directory.id; ++entry) {
    if (entry->second->is_answered && !entry->second->has_create_request)
      creations.push_back(entry->second);
  }
  for (const std::shared_ptr<Creation>& creation : creations) {
    const auto blocked = co_await ReadBlockedCall(callers_, creation->reply.thread->thread_id());
    if (blocked && !MayCreateFile(blocked->call)) creation->deadline = runtime_.GetTime();
  }
}

std::vector<std::string> CreateBarrier::ListPendingNames(KernelNode directory, pid_t thread_id) {
  std::vector<std::string> names;
  auto entry = creations_.lower_bound({directory.id, 0});
  while (entry != creations_.end() && entry->first.first == directory.id) {
    if (entry->first.second == thread_id || !IsPending(*entry->second)) {
      entry = creations_.erase(entry);
    } else {
      names.push_back(entry++->second->name);
    }
  }
  return names;
}

}  // namespace epochfs::fuse
