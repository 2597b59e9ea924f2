#include "fuse/session/caller_colocation.h"

#include "base/metrics.h"

namespace epochfs::fuse {
namespace {

const Counter kReplyCount("epochfs_mount_colocated_replies_total",
                          "Replies that the event loop wrote on the core of their caller.");
const Counter kMoveCount("epochfs_mount_colocation_moves_total",
                         "Moves of the event loop to the core of its caller.");
const Counter kSuspensionCount("epochfs_mount_colocation_suspensions_total",
                               "Times that the caller's core was busy or unavailable.");

}  // namespace

void CallerColocation::RecordRequest(pid_t thread_id) {
  if (!scheduler_ || thread_id == 0) return;  // A FORGET has no caller.
  has_request_since_reply_ = true;
  needs_yield_ = has_waited_since_request_ = false;
  if (std::exchange(thread_id_, thread_id) != thread_id) {
    min_start_time_ = std::max(min_start_time_, last_request_time_ + kMinExclusiveDuration);
    hit_count_ = remaining_reply_count_ = 0;
    is_core_outdated_ = true;
  }
  last_request_time_ = inspector_.ReadClock();
}

// A caller on this core has sent its next request before the write of a reply returns.
bool CallerColocation::RecordEmptyQueue() {
  if (YieldToCaller()) return true;
  is_core_outdated_ |= !has_request_since_reply_;
  return false;
}

// If this thread blocked instead, the caller's next request would wake it on another core.
bool CallerColocation::YieldToCaller() {
  if (!std::exchange(needs_yield_, false)) return false;
  scheduler_->Yield();
  return true;
}

void CallerColocation::PrepareWalkReply() {
  if (!scheduler_) return;
  hit_count_ = std::min(hit_count_ + 1, kMinHitCount);
  if (hit_count_ < kMinHitCount || last_request_time_ < min_start_time_) return;
  remaining_reply_count_ = kMaxReplyCountPerHit;
  if (is_core_outdated_ || scheduler_->GetCore() != core_) MoveToCaller();
}

void CallerColocation::MoveToCaller() {
  const std::optional<int> core = inspector_.ReadCore(thread_id_);
  if (!core || scheduler_->IsRealTime(thread_id_) || !scheduler_->MayLowerPriority())
    return Suspend();
  core_ = *core;
  is_core_outdated_ = false;
  if (scheduler_->GetCore() == core_) {
    if (!was_reply_colocated_) PauseFor(kSharedCoreCheckInterval);
    return;
  }
  RestorePriority();
  kMoveCount.Increment();
  const TimePoint start_time = inspector_.ReadClock();
  const bool has_moved = scheduler_->MoveToCore(core_);
  const Duration duration = inspector_.ReadClock() - start_time;
  if (has_moved && duration <= kMaxMoveDuration) return;
  Suspend();
  PauseFor(std::min(kSuspensionDuration * (duration / ThreadScheduler::kTimeout),
                    kMaxSuspensionDuration));
}

void CallerColocation::LowerPriority() {
  was_reply_colocated_ = remaining_reply_count_ > 0 && scheduler_->GetCore() == core_ &&
                         (is_priority_lowered_ || scheduler_->MayLowerPriority());
  remaining_reply_count_ = std::max(remaining_reply_count_ - 1, 0);
  has_request_since_reply_ = false;
  if (!was_reply_colocated_) return RestorePriority();
  kReplyCount.Increment();
  scheduler_->LowerPriority();
  is_priority_lowered_ = needs_yield_ = true;
}

void CallerColocation::RestorePriority() {
  if (!std::exchange(is_priority_lowered_, false)) return;
  YieldToCaller();
  if (scheduler_->RestorePriority()) Suspend();
}

ssize_t CallerColocation::WriteReply(absl::FunctionRef<ssize_t()> write) {
  if (has_waited_since_request_ && runtime_.GetTime() < runtime_.latency_bound_expiry())
    PauseFor(kPollingPauseDuration);
  LowerPriority();
  const ssize_t result = write();
  const int error_number = errno;
  RestorePriority();
  errno = error_number;
  return result;
}

void CallerColocation::PrepareToBlock() {
  if (!scheduler_) return;
  has_waited_since_request_ = true;
  scheduler_->StopTimer();
}

void CallerColocation::Suspend() {
  kSuspensionCount.Increment();
  PauseFor(kSuspensionDuration);
}

void CallerColocation::PauseFor(Duration duration) {
  remaining_reply_count_ = 0;
  is_core_outdated_ = true;
  min_start_time_ = std::max(min_start_time_, inspector_.ReadClock() + duration);
}

}  // namespace epochfs::fuse
