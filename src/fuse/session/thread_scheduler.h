#pragma once

#include <sys/types.h>

#include <memory>

#include "base/result.h"
#include "base/units.h"

namespace epochfs::fuse {

// Changes the core and the priority of the thread that has created it. Only that thread may use it.
class ThreadScheduler {
 public:
  // Another thread ends a move or restores the priority at most this long after its start.
  static constexpr Duration kTimeout = 2ms;

  // Fails without CAP_SYS_NICE, which leaving SCHED_IDLE needs. `device` is that of the requests,
  // and must stay open while the priority is lowered.
  static Result<std::unique_ptr<ThreadScheduler>> Create(int device);
  virtual ~ThreadScheduler() = default;

  virtual int GetCore() = 0;
  // Leaves the affinity mask unchanged. Returns false if that excludes `core`.
  virtual bool MoveToCore(int core) = 0;
  // Returns whether a thread has a real-time scheduling policy, or is unknown.
  virtual bool IsRealTime(pid_t thread_id) = 0;
  // Returns false if an administrator has changed the thread's scheduling policy.
  virtual bool MayLowerPriority() = 0;
  // The kernel then counts this core as idle, so a thread that this one wakes stays on it. A
  // repeated call usually needs no system call. New threads inherit the priority.
  virtual void LowerPriority() = 0;
  // Lets such a thread run, if it has not preempted this one.
  virtual void Yield() = 0;
  // Returns true if other threads have delayed LowerPriority or a request since the last call.
  virtual bool RestorePriority() = 0;
  // Saves the other thread a wake-up if no LowerPriority follows soon.
  virtual void StopTimer() = 0;
};

}  // namespace epochfs::fuse
