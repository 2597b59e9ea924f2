#pragma once

#include <algorithm>
#include <memory>

#include "base/units.h"
#include "runtime/runtime.h"

namespace epochfs {

// Makes the event loop poll instead of block while its operations are closely spaced. That saves
// the wake-up of a core for each message, which delays the sender as well as the receiver.
// Infrequent operations and short bursts would gain little. See journal/polling.md.
class BusyPollPolicy {
  struct OperationFinisher {
    void operator()(BusyPollPolicy* policy) const { policy->FinishOperation(); }
  };

 public:
  // The operation ends when this is destroyed, which must be before the policy is.
  using Operation = std::unique_ptr<BusyPollPolicy, OperationFinisher>;

  explicit BusyPollPolicy(Runtime& runtime) : runtime_(runtime) {}

  Operation StartOperation() {
    ++active_count_;
    RecordEvent();
    return Operation(this);
  }

 private:
  // The longest period of polling after the start or the end of an operation.
  static constexpr Duration kMaxEventInterval = 1500us;
  static constexpr Duration kMinCredit = 100ms;
  static constexpr Duration kMaxCredit = 200ms;
  // Independent arrivals leave many long intervals, and a caller that waits for each reply few.
  static constexpr int kLongIntervalWeight = 4;
  static constexpr Duration kOverlapHoldTime = 16ms;

  void FinishOperation() {
    --active_count_;
    RecordEvent();
  }

  void RecordEvent() {
    const TimePoint now = runtime_.GetTime();
    const Duration interval = now - std::exchange(last_event_time_, now);
    credit_ += interval <= kMaxEventInterval ? interval : -kLongIntervalWeight * interval;
    credit_ = std::clamp<Duration>(credit_, 0s, kMaxCredit);
    if (active_count_ > 1) last_overlap_time_ = now;
    if (credit_ >= kMinCredit) {
      runtime_.ReachTracePoint("runtime.busy_poll");
      // One sequential caller keeps only one thread busy, so the polling ones delay no work.
      runtime_.BusyPollUntil(now + kMaxEventInterval,
                             /*can_share_core=*/now >= last_overlap_time_ + kOverlapHoldTime);
    }
  }

  Runtime& runtime_;
  size_t active_count_ = 0;
  // The recent time in intervals that polling would have covered, minus the weighted rest.
  Duration credit_{};
  TimePoint last_event_time_;
  TimePoint last_overlap_time_;
};

}  // namespace epochfs
