// The only source of time, randomness, network and disk for protocol code. SystemRuntime
// implements it with the operating system, and the simulator from a seed.
//
// Protocol code must be deterministic: no threads, no other clock, and no behavior that depends on
// pointer values or on the iteration order of an Abseil hash table or a protobuf map.
#pragma once

#include <boost/intrusive/set.hpp>
#include <cstdint>
#include <functional>
#include <optional>
#include <string>
#include <string_view>

#include "base/units.h"
#include "runtime/audit.h"
#include "runtime/sync.h"
#include "runtime/task.h"
#include "runtime/task_scope.h"

namespace epochfs {

class Disk;
class Network;

// A one-shot callback, armed by Runtime::StartTimer. Destroying it cancels it.
class Timer : public boost::intrusive::set_base_hook<
                  boost::intrusive::link_mode<boost::intrusive::auto_unlink>> {
 public:
  void Cancel() { unlink(); }
  bool is_armed() const { return is_linked(); }
  bool operator<(const Timer& other) const { return deadline_ < other.deadline_; }

 private:
  friend class Runtime;
  TimePoint deadline_;
  std::move_only_function<void()> callback_;
};

// One event loop. Not thread-safe.
class Runtime {
 public:
  virtual ~Runtime() = default;

  // Monotonic time that also advances during a suspension (CLOCK_BOOTTIME).
  virtual TimePoint GetTime() = 0;
  // Nanoseconds since 1970. It may jump, and differs between machines.
  virtual int64_t GetWallTimeNs() = 0;
  // Returns a uniform value in [0, bound). Not for secrets. Requires bound > 0.
  virtual uint64_t GetRandom(uint64_t bound) = 0;
  // Returns unpredictable bytes, for keys and challenges.
  virtual std::string GetSecureRandomBytes(size_t size) = 0;

  virtual Network& network() = 0;
  virtual Disk& disk() = 0;
  // Returns the present limit on the process's open descriptors; see descriptor_budget.h.
  virtual size_t GetDescriptorLimit() = 0;

  // Runs `function` on a worker thread. It runs to its end even if the task is cancelled, so it
  // must own everything that it uses. In protocol code, it may only compute.
  virtual Task<> RunOnWorker(std::move_only_function<void()> function) = 0;

  // Marks a protocol step or a rare race, such as "transaction.prepared". The simulator counts
  // each name and may crash the process after the current event. A real process kills itself if
  // EPOCHFS_CRASH_POINT is `name` or `name:<occurrence>`.
  virtual void ReachTracePoint(std::string_view name) = 0;
  // Passes `event` to the simulator's invariant checks, or to the audit trace if it is enabled.
  virtual void RecordAuditEvent(const AuditEvent& event) = 0;

  // A hint that input will arrive before `deadline`, and that its latency is worth a busy core.
  // With `can_share_core`, it also applies while there are more runnable threads than cores.
  virtual void BusyPollUntil(TimePoint /*deadline*/, bool /*can_share_core*/) {}
  // Until this time, requests ask their servers to poll too; see busy_poll_policy.h.
  TimePoint latency_bound_expiry() const { return latency_bound_expiry_; }
  void set_latency_bound_expiry(TimePoint expiry) { latency_bound_expiry_ = expiry; }

  // Returns GetTime() + timeout, without overflow.
  TimePoint GetDeadline(Duration timeout);
  // Arms or rearms `timer`. `callback` may destroy it.
  void StartTimer(Timer& timer, TimePoint deadline, std::move_only_function<void()> callback);
  // Sleep(0s) yields: the loop polls for input before it resumes the task.
  Task<> Sleep(Duration duration);
  // Waits for one notification of `condition`. Returns false if `deadline` came first.
  Task<bool> WaitUntil(Condition& condition, TimePoint deadline);
  // Resumes once the loop has handled all pending input, before it blocks. Use it to batch output.
  Condition::Awaiter WaitForIdle() {
    RequestWakeup(TimePoint());
    return idle_.Wait();
  }

  // Returns the result of `task`, or cancels it and returns nullopt after `timeout`.
  template <typename T>
  Task<std::optional<T>> RunWithTimeout(Task<T> task, Duration timeout) {
    return RunUntil(std::move(task), Sleep(timeout));
  }

 protected:
  // Runs ready tasks, expired timers and idle waiters, and returns the time after which it must be
  // called again. An implementation also calls it after each batch of input.
  std::optional<TimePoint> RunUntilIdle();
  // Called when a timer or an idle waiter is added. Only event loops that share a thread need it.
  virtual void RequestWakeup(TimePoint /*deadline*/) {}

 private:
  boost::intrusive::multiset<Timer, boost::intrusive::constant_time_size<false>> timers_;
  Condition idle_;
  TimePoint latency_bound_expiry_ = TimePoint::min();
};

}  // namespace epochfs
