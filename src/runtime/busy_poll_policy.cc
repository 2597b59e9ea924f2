#include "runtime/busy_poll_policy.h"

#include <algorithm>
#include <utility>

namespace epochfs {
namespace {

// The longest period of polling after the start or the end of an operation.
constexpr Duration kMaxEventInterval = 1500us;
constexpr Duration kMinCredit = 100ms;
constexpr Duration kMaxCredit = 200ms;
// Independent arrivals leave many long intervals, and a caller that waits for each reply few.
constexpr int kPenaltyWeight = 4;
// With more operations in progress, a client's rate does not depend on the latency of each.
constexpr size_t kMaxClientOperationCount = 2;
constexpr Duration kOverlapHoldTime = 16ms;
// About twice the time of a call that wakes two cores.
constexpr Duration kMaxBurstInterval = 100us;

}  // namespace

BusyPollPolicy::Operation BusyPollPolicy::StartOperation(bool may_be_latency_bound) {
  if (!may_be_latency_bound) return nullptr;
  is_in_burst_ = runtime_.GetTime() - last_event_time_ <= kMaxBurstInterval;
  RecordEvent();
  ++active_count_;
  return Operation(this);
}

void BusyPollPolicy::FinishOperation() {
  RecordEvent();
  --active_count_;
  if (role_ == ProcessRole::kClient && credit_ < kMinCredit) PollDuringBurst();
}

// A caller such as Python's import computes between its bursts, and so never gains credit.
void BusyPollPolicy::PollDuringBurst() {
  if (!is_in_burst_ || last_event_time_ < last_overlap_time_ + kOverlapHoldTime) return;
  runtime_.ReachTracePoint("runtime.burst_poll");
  runtime_.BusyPollUntil(last_event_time_ + kMaxBurstInterval, /*can_share_core=*/false);
}

void BusyPollPolicy::RecordEvent() {
  const TimePoint now = runtime_.GetTime();
  const Duration interval = now - std::exchange(last_event_time_, now);
  const bool is_latency_bound =
      interval <= kMaxEventInterval &&
      (role_ != ProcessRole::kClient || active_count_ <= kMaxClientOperationCount);
  credit_ += is_latency_bound ? interval : -kPenaltyWeight * interval;
  credit_ = std::clamp<Duration>(credit_, 0s, kMaxCredit);
  if (active_count_ > 1) last_overlap_time_ = now;
  const bool has_credit = credit_ >= kMinCredit;
  // A caller such as tar spreads its requests over many servers, none of which gains credit.
  if (!has_credit && role_ == ProcessRole::kClient) return;
  runtime_.ReachTracePoint("runtime.busy_poll");
  const TimePoint deadline = now + kMaxEventInterval;
  if (role_ != ProcessRole::kStorageNode) runtime_.set_latency_bound_expiry(deadline);
  // One sequential caller keeps only one thread busy, so the polling ones delay no work.
  runtime_.BusyPollUntil(
      deadline, /*can_share_core=*/has_credit && now >= last_overlap_time_ + kOverlapHoldTime);
}

}  // namespace epochfs
