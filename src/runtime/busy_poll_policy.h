#pragma once

#include <memory>

#include "base/units.h"
#include "runtime/runtime.h"

namespace epochfs {

// Makes the event loop poll instead of block while it serves one fast, sequential caller, whose
// rate is limited by thread wake-ups. Concurrent, slow or infrequent operations never cause
// polling, so it costs nothing under load or while idle. See journal/event-loop.md.
class BusyPollPolicy {
  struct OperationFinisher {
    void operator()(BusyPollPolicy* policy) const { policy->RecordEvent(--policy->active_count_); }
  };

 public:
  // The operation ends when this is destroyed, which must be before the policy is.
  using Operation = std::unique_ptr<BusyPollPolicy, OperationFinisher>;

  explicit BusyPollPolicy(Runtime& runtime) : runtime_(runtime) {}

  Operation StartOperation() {
    RecordEvent(active_count_++);
    return Operation(this);
  }

 private:
  // The limit on an operation's duration, on the gap to the next, and on one period of polling.
  static constexpr Duration kMaxEventInterval = 1ms;
  static constexpr uint64_t kMinSequentialEventCount = 16;

  void RecordEvent(size_t other_active_count) {
    const TimePoint now = runtime_.GetTime();
    const bool is_sequential = now <= next_event_deadline_ && other_active_count == 0;
    next_event_deadline_ = now + kMaxEventInterval;
    sequential_event_count_ = is_sequential ? sequential_event_count_ + 1 : 0;
    if (sequential_event_count_ >= kMinSequentialEventCount) {
      runtime_.ReachTracePoint("runtime.busy_poll");
      runtime_.BusyPollUntil(next_event_deadline_);
    }
  }

  Runtime& runtime_;
  size_t active_count_ = 0;
  uint64_t sequential_event_count_ = 0;
  TimePoint next_event_deadline_ = TimePoint::min();
};

}  // namespace epochfs
