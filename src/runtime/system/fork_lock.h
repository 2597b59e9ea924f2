// Keeps fork(2) from copying a process-wide lock that another thread holds: those of the logger,
// the metrics, protobuf, the time zone and static initialization. Threads share this lock while
// they may take those, and fork takes it exclusively.
#pragma once

#include <functional>

#include "base/result.h"

namespace epochfs {

// Registers the fork handlers. Call it once, before any thread has a ForkLockScope. Without it,
// scopes have no effect.
void EnableForkLock();

// Sets whether the calling thread shares the lock, and restores the previous state at its end.
// A thread must not wait for another thread or run the application's code while it does.
class ForkLockScope {
 public:
  explicit ForkLockScope(bool should_lock);
  ForkLockScope(const ForkLockScope&) = delete;
  ForkLockScope& operator=(const ForkLockScope&) = delete;
  ~ForkLockScope();

 private:
  bool was_locked_;
};

// Runs `function`, which may block for long, while no fork proceeds. A waiting fork delays other
// such functions, but no thread with a ForkLockScope. The caller must not have one that locks.
// Fails at the limit on threads.
Status RunExcludingFork(const std::function<void()>& function);

}  // namespace epochfs
