#pragma once

#include <absl/functional/function_ref.h>

#include <memory>

#include "base/result.h"
#include "base/units.h"

namespace epochfs::fuse {

// Changes the core and the priority of the thread that has created it. Only that thread may use it.
class ThreadScheduler {
 public:
  // Another thread restores the priority at most this long after RunAtIdlePriority has lowered it.
  static constexpr Duration kIdlePriorityTimeout = 2ms;

  // Fails without CAP_SYS_NICE, which leaving SCHED_IDLE needs. `device` is that of the requests,
  // and must outlive each call of RunAtIdlePriority.
  static Result<std::unique_ptr<ThreadScheduler>> Create(int device);
  virtual ~ThreadScheduler() = default;

  virtual int GetCore() = 0;
  // Leaves the affinity mask unchanged. Returns false if that excludes `core`.
  virtual bool MoveToCore(int core) = 0;
  // Returns false if an administrator has changed the thread's scheduling policy.
  virtual bool MayLowerPriority() = 0;
  // The kernel then counts this core as idle, so a thread that `function` wakes stays on it, and
  // runs before this returns. Returns true if other threads have delayed `function` or a request.
  virtual bool RunAtIdlePriority(absl::FunctionRef<void()> function) = 0;
  // Saves the other thread a wake-up if no RunAtIdlePriority follows soon.
  virtual void StopTimer() = 0;
};

}  // namespace epochfs::fuse
