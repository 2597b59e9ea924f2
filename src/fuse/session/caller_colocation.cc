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
  if (std::exchange(thread_id_, thread_id) != thread_id) {
    min_start_time_ = std::max(min_start_time_, last_request_time_ + kMinExclusiveDuration);
    hit_count_ = remaining_reply_count_ = 0;
    is_core_outdated_ = true;
  }
  last_request_time_ = inspector_.ReadClock();
}

// A caller on this core has sent its next request before the write of a reply returns.
void CallerColocation::RecordEmptyQueue() { is_core_outdated_ |= !has_request_since_reply_; }

void CallerColocation::PrepareWalkReply() {
  if (!scheduler_) return;
  hit_count_ = std::min(hit_count_ + 1, kMinHitCount);
  if (hit_count_ < kMinHitCount || last_request_time_ < min_start_time_) return;
  remaining_reply_count_ = kMaxReplyCountPerHit;
  if (is_core_outdated_ || scheduler_->GetCore() != core_) MoveToCaller();
}

void CallerColocation::MoveToCaller() {
  const std::optional<int> core = inspector_.ReadCore(thread_id_);
  core_ = core.value_or(-1);
  is_core_outdated_ = false;
  if (scheduler_->GetCore() == core_) {
    if (!was_reply_colocated_) PauseFor(kSharedCoreCheckInterval);
    return;
  }
  kMoveCount.Increment();
  const TimePoint deadline = inspector_.ReadClock() + kMaxMoveDuration;
  if (!core || !scheduler_->MayLowerPriority() || !scheduler_->MoveToCore(core_) ||
      inspector_.ReadClock() > deadline)
    Suspend();
}

ssize_t CallerColocation::WriteReply(absl::FunctionRef<ssize_t()> write) {
  was_reply_colocated_ = false;
  if (remaining_reply_count_ == 0) return write();
  --remaining_reply_count_;
  has_request_since_reply_ = false;
  if (scheduler_->GetCore() != core_ || !scheduler_->MayLowerPriority()) return write();
  was_reply_colocated_ = true;
  kReplyCount.Increment();
  ssize_t result = 0;
  int error_number = 0;
  const bool has_delayed_caller = scheduler_->RunAtIdlePriority([&] {
    result = write();
    error_number = errno;
  });
  if (has_delayed_caller) Suspend();
  errno = error_number;
  return result;
}

void CallerColocation::PrepareToBlock() {
  if (scheduler_) scheduler_->StopTimer();
}

void CallerColocation::Suspend() {
  kSuspensionCount.Increment();
  PauseFor(kSuspensionDuration);
}

void CallerColocation::PauseFor(Duration duration) {
  remaining_reply_count_ = 0;
  is_core_outdated_ = true;
  min_start_time_ = inspector_.ReadClock() + duration;
}

}  // namespace epochfs::fuse
