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
  if (is_consecutive && header.opcode == FUSE_LOOKUP && header.nodeid == thread.getattr_node_id) {
    thread.steps.Add({1, std::min(now - thread.last_request_time, kMaxStepDuration)});
    SampleCoreWaits(thread_id, thread, now);
  }
  thread.getattr_node_id = header.opcode == FUSE_GETATTR && is_answered ? header.nodeid : 0;
  thread.last_request_time = now;
}

void PollModeration::SampleCoreWaits(pid_t thread_id, Thread& thread, TimePoint now) {
  if (!thread.sample_start) {
    if (remaining_sample_count_ == 0) return;
    --remaining_sample_count_;
    thread.sample_start = read_core_waits_(thread_id);
    thread.sample_start_time = now;
  } else if (now >= thread.sample_start_time + kWindowDuration / 2) {
    const CoreWaits start = *thread.sample_start;
    const CoreWaits end = read_core_waits_(thread_id);
    thread.sample_start.reset();
    if (end.count > start.count)
      sampled_core_waits_.Add({end.count - start.count, end.total_duration - start.total_duration});
  }
}

void PollModeration::StartWindow(TimePoint now) {
  slow_process_ids_.clear();
  absl::erase_if(threads_, [&](const auto& entry) {
    return entry.second.last_request_time < std::max(window_start_time_, now - 2 * kWindowDuration);
  });
  Duration step_duration = FindSlowStepDuration();
  remaining_sample_count_ = step_duration > 0s ? kMaxSampleCountPerWindow : 0;
  if (const Steps waits = std::exchange(sampled_core_waits_, {});
      waits.count > 0 || step_duration == 0s) {
    mean_core_wait_ = waits.GetMeanDuration();
  }
  step_duration = std::min(step_duration, kMaxStepToCoreWaitRatio * mean_core_wait_);
  Duration interval = 0s;
  if (step_duration >= kMinStepDuration) {
    interval = std::min(step_duration * kIntervalPercentOfStep / 100, kMaxInterval);
    kWindowCount.Increment();
    for (const auto& [thread_id, thread] : threads_)
      slow_process_ids_.insert(get_process_id_(thread_id));
  }
  moderate_polls_(now + 2 * kWindowDuration, interval);
  for (auto& [thread_id, thread] : threads_) thread.steps = {};
  window_start_time_ = now;
  window_start_hit_count_ = receiver_hit_count_;
}

Duration PollModeration::FindSlowStepDuration() {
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
  return step_duration < kMinStepDuration ? 0s : step_duration;
}

}  // namespace epochfs::fuse
