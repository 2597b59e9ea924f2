#pragma once

#include <sys/types.h>

#include <functional>

#include "fuse/caller/calling_thread.h"
#include "runtime/runtime.h"
#include "runtime/sync.h"

namespace epochfs::fuse {

// Tells whether the kernel has applied the reply to a setattr, a link, a hole punch, a copy or a
// create. It never ignores such a reply, but applies it only when the calling thread next runs.
//
// Each of those calls but a create holds the file's inode lock until then. So the proof is the
// thread's state in /proc, or another acquisition of that lock, such as the mount's lock probe.
// See journal/bugs/starved-and-unknown-callers.md.
class ChangeReply {
 public:
  enum class Stage : uint8_t {
    kAttributesStored,  // The thread needs only CPU time for this.
    kPagesZeroed,       // For this, it also needs the replies to page reads.
  };

  // `thread_id` is 0 outside the mount's PID namespace.
  ChangeReply(CallerContext& callers, pid_t thread_id, bool holds_inode_lock)
      : callers_(callers),
        thread_id_(thread_id),
        probe_(holds_inode_lock ? Probe::kUnstarted : Probe::kUnavailable) {}

  bool IsFromThread(pid_t thread_id) const { return thread_id != 0 && thread_id == thread_id_; }
  // Unlike !MayBePending, this is never true for lack of information.
  bool IsCertainlyApplied() const;
  bool MayBePending(Stage stage = Stage::kAttributesStored) const;
  // Calls `start_probe`, perhaps repeatedly, unless /proc soon gives the proof.
  Task<> WaitForStage(Runtime& runtime, Stage stage, std::function<void()> start_probe);

  // Returns true at most once. One of the next two calls must then follow.
  bool TryBeginProbe();
  void RecordLockAcquisition() { applied_.Set(); }
  void RecordProbeFailure() { probe_ = Probe::kUnavailable; }

 private:
  enum class Probe : uint8_t { kUnstarted, kStarted, kUnavailable };

  bool IsSleepingOrExited() const {
    return inspector_.HasStateOrExited(thread_id_, ThreadState::kSleeping);
  }

  CallerContext& callers_;
  CallerInspector& inspector_ = callers_.inspector;
  const pid_t thread_id_;
  Probe probe_;
  bool has_left_zeroing_call_ = false;
  bool has_wait_ended_ = false;  // By the thread's CPU time, or by the timeout.
  Event applied_;
};

}  // namespace epochfs::fuse
