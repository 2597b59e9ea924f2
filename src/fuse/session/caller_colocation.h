// Runs the event loop on the core of its only caller. A request and its reply are then two context
// switches on that core, instead of two wake-ups of idle cores. See journal/caller-colocation.md.
//
// No reply depends on this class, which only affects scheduling.
#pragma once

#include <absl/functional/function_ref.h>
#include <sys/types.h>

#include "fuse/caller/caller_inspector.h"
#include "fuse/session/thread_scheduler.h"
#include "runtime/runtime.h"

namespace epochfs::fuse {

// For the event loop.
class CallerColocation {
 public:
  // A thread is the only caller after this many table hits, and this long after the last request of
  // another thread.
  static constexpr int kMinHitCount = 3;
  static constexpr Duration kMinExclusiveDuration = 2ms;
  // Colocation ends this many replies after the last hit, because the event loop should transfer
  // data in parallel with its caller.
  static constexpr int kMaxReplyCountPerHit = 12;
  // A slower move has waited for another thread on the caller's core.
  static constexpr Duration kMaxMoveDuration = 500us;
  // Bounds the share of time that is lost to other threads on that core. A move that outlasts its
  // timeout extends it in proportion.
  static constexpr Duration kSuspensionDuration = 100ms;
  static constexpr Duration kMaxSuspensionDuration = 10s;

  // Without an idle core, the kernel colocates the two threads by itself, which costs less.
  static constexpr Duration kSharedCoreCheckInterval = 1ms;
  // A loop that polls for the servers' replies needs no wake-ups, and is faster on its own core.
  static constexpr Duration kPollingPauseDuration = 10ms;

  CallerColocation(Runtime& runtime, CallerInspector& inspector)
      : runtime_(runtime), inspector_(inspector) {}

  // Nothing is colocated before this call.
  void Enable(std::unique_ptr<ThreadScheduler> scheduler) { scheduler_ = std::move(scheduler); }

  // Call one of these two after each read of the visible connection.
  void RecordRequest(pid_t thread_id);
  // Returns true after it has let the caller run, so that the read should be repeated.
  bool RecordEmptyQueue();
  // Call before the reply to the last request, if that is a table hit of a path walk.
  void PrepareWalkReply();
  // Call before the reply to any table hit. The priority may stay lowered for further hits, until
  // RestorePriority, which must precede all other work.
  void LowerPriority();
  void RestorePriority();
  // The same around `write`, which sends a handler's reply on either connection.
  ssize_t WriteReply(absl::FunctionRef<ssize_t()> write);
  // Call before the event loop waits for a request.
  void PrepareToBlock();

 private:
  void MoveToCaller();
  bool YieldToCaller();
  void Suspend();
  void PauseFor(Duration duration);

  Runtime& runtime_;
  CallerInspector& inspector_;
  std::unique_ptr<ThreadScheduler> scheduler_;
  pid_t thread_id_ = 0;
  int hit_count_ = 0;  // Of that thread, up to kMinHitCount.
  TimePoint last_request_time_;
  TimePoint min_start_time_;
  int core_ = -1;  // The caller's, when it was last read.
  bool is_core_outdated_ = true;
  bool has_request_since_reply_ = false;
  bool has_waited_since_request_ = false;
  bool is_priority_lowered_ = false;
  bool needs_yield_ = false;  // The last reply may have woken a caller that has yet to run.
  bool was_reply_colocated_ = false;
  int remaining_reply_count_ = 0;
};

}  // namespace epochfs::fuse
