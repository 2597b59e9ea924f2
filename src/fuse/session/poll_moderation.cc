#include "fuse/session/poll_moderation.h"

#include <algorithm>
#include <utility>

#include "base/metrics.h"

namespace epochfs::fuse {
namespace {

// Limits the weight of a thread that was stopped.
constexpr Duration kMaxStepDuration = 2 * PollModeration::kMaxInterval;

const Counter kWindowCount("epochfs_mount_moderated_windows_total",
                           "Periods of 200 ms in which all callers waited long for a core.");

}  // namespace

void PollModeration::Steps::Add(Steps other) {
  count += other.count;
  total_duration += other.total_duration;
}

void PollModeration::RecordTableHit(const fuse_in_header& header, TimePoint now) {
  if (std::this_thread::get_id() == event_loop_id_) {
    RecordRequest(header, /*is_answered=*/true, now);
  } else {
    receiver_hit_count_.fetch_add(1, std::memory_order_relaxed);
  }
}

void PollModeration::RecordRequest(const fuse_in_header& header, bool is_answered, TimePoint now) {
  const auto thread_id = static_cast<pid_t>(header.pid);
  // No thread waits for these.
  if (header.opcode == FUSE_FORGET || header.opcode == FUSE_BATCH_FORGET ||
      header.opcode == FUSE_RELEASE || header.opcode == FUSE_RELEASEDIR) {
    return;
  }
  if (now >= window_start_time_ + kWindowDuration) StartWindow(now);
  Thread& thread = threads_[thread_id];
  if (!slow_process_ids_.empty() && thread.last_request_time < window_start_time_ &&
      !slow_process_ids_.contains(get_process_id_(thread_id))) {
    slow_process_ids_.clear();
    moderate_polls_(now, 0s);
  }
  const uint64_t hit_count = receiver_hit_count_.load(std::memory_order_relaxed);
  // The id 0 stands for all threads outside the mount's PID namespace.
  const bool is_consecutive =
      std::exchange(thread.receiver_hit_count, hit_count) == hit_count && thread_id != 0;
  if (is_consecutive && header.opcode == FUSE_LOOKUP && header.nodeid == thread.getattr_node_id)
    thread.steps.Add({1, std::min(now - thread.last_request_time, kMaxStepDuration)});
  thread.getattr_node_id = header.opcode == FUSE_GETATTR && is_answered ? header.nodeid : 0;
  thread.last_request_time = now;
}

void PollModeration::StartWindow(TimePoint now) {
  slow_process_ids_.clear();
  absl::erase_if(threads_, [&](const auto& entry) {
    return entry.second.last_request_time < std::max(window_start_time_, now - 2 * kWindowDuration);
  });
  const Duration interval = EvaluateWindow();
  if (interval > 0s) kWindowCount.Increment();
  moderate_polls_(now + 2 * kWindowDuration, interval);
  for (auto& [thread_id, thread] : threads_) thread.steps = {};
  window_start_time_ = now;
  window_start_hit_count_ = receiver_hit_count_;
}

Duration PollModeration::EvaluateWindow() {
  Steps all_steps;
  for (const auto& [thread_id, thread] : threads_) all_steps.Add(thread.steps);
  // If receiver threads have answered many requests, the few steps are not representative.
  const uint64_t min_step_count =
      std::max<uint64_t>(kMinThreadCount, receiver_hit_count_ - window_start_hit_count_);
  if (threads_.size() < kMinThreadCount || std::cmp_less(all_steps.count, min_step_count) ||
      all_steps.GetMeanDuration() < kMinStepDuration) {
    return 0s;
  }
  absl::flat_hash_map<pid_t, Steps> process_steps;
  for (const auto& [thread_id, thread] : threads_)
    process_steps[get_process_id_(thread_id)].Add(thread.steps);
  Duration step_duration = kMaxStepDuration;
  for (const auto& [process_id, steps] : process_steps)
    step_duration = std::min(step_duration, steps.GetMeanDuration());
  if (step_duration < kMinStepDuration) return 0s;
  for (const auto& [process_id, steps] : process_steps) slow_process_ids_.insert(process_id);
  return std::min(step_duration * kIntervalPercentOfStep / 100, kMaxInterval);
}

}  // namespace epochfs::fuse
