#pragma once

#include <algorithm>
#include <memory>

#include "base/units.h"
#include "runtime/runtime.h"

namespace epochfs {

// Makes the event loop poll instead of block while it serves a few fast callers, whose rate is
// limited by thread wake-ups. Slow operations, infrequent ones and short bursts would gain little,
// and many concurrent ones share their wake-ups, so none causes polling. See journal/polling.md.
class BusyPollPolicy {
  struct OperationFinisher {
    void operator()(BusyPollPolicy* policy) const { policy->FinishOperation(start_time); }

    TimePoint start_time;
  };

 public:
  // The operation ends when this is destroyed, which must be before the policy is.
  using Operation = std::unique_ptr<BusyPollPolicy, OperationFinisher>;

  explicit BusyPollPolicy(Runtime& runtime) : runtime_(runtime) {}

  Operation StartOperation() {
    ++active_count_;
    const TimePoint now = runtime_.GetTime();
    RecordEvent(now);
    return {this, {now}};
  }

 private:
  // The longest period of polling after the start or the end of an operation.
  static constexpr Duration kMaxEventInterval = 1500us;
  static constexpr Duration kMinCredit = 100ms;
  static constexpr Duration kMaxCredit = 200ms;
  // Independent arrivals leave many long intervals, and a caller that waits for each reply few.
  static constexpr int kLongIntervalWeight = 4;
  static constexpr Duration kOverlapHoldTime = 16ms;
  static constexpr size_t kMaxActiveCount = 24;
  // The concurrency of a saturated process is briefly low after each group commit.
  static constexpr Duration kSaturationHoldTime = 100ms;
  static constexpr Duration kMaxMeanDuration = 2ms;
  static constexpr Duration kMaxDurationSample = 10ms;  // A lock wait may last for hours.
  static constexpr int kSmoothingSampleCount = 32;

  void FinishOperation(TimePoint start_time) {
    --active_count_;
    const TimePoint now = runtime_.GetTime();
    const Duration sample = std::min(now - start_time, kMaxDurationSample);
    mean_duration_ += (sample - mean_duration_) / kSmoothingSampleCount;
    RecordEvent(now);
  }

  void RecordEvent(TimePoint now) {
    const Duration interval = now - std::exchange(last_event_time_, now);
    credit_ += interval <= kMaxEventInterval ? interval : -kLongIntervalWeight * interval;
    credit_ = std::clamp<Duration>(credit_, 0s, kMaxCredit);
    if (active_count_ > 1) last_overlap_time_ = now;
    if (active_count_ > kMaxActiveCount) saturation_end_time_ = now + kSaturationHoldTime;
    if (credit_ >= kMinCredit && now >= saturation_end_time_ &&
        mean_duration_ <= kMaxMeanDuration) {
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
  Duration mean_duration_{};
  TimePoint last_event_time_;
  TimePoint last_overlap_time_;
  TimePoint saturation_end_time_;
};

}  // namespace epochfs
