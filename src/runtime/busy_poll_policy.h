#pragma once

#include <cstdint>
#include <memory>

#include "base/units.h"
#include "runtime/runtime.h"

namespace epochfs {

// Makes the event loop poll instead of block for a latency-bound caller: a program that makes its
// next call as soon as the previous one returns. That saves the wake-up of a core for each message.
// Infrequent or concurrent calls gain less than polling costs. Within a short burst, only the
// client polls, and only briefly for the next call. See journal/polling.md.
//
// Only a client can tell such a caller from independent arrivals, so its requests carry a mark, and
// a server polls after each marked one. If those are infrequent, it does so only on a spare core.
class BusyPollPolicy {
  struct OperationFinisher {
    void operator()(BusyPollPolicy* policy) const { policy->FinishOperation(); }
  };

 public:
  // While a client or a shard polls, it marks its own requests. A storage node does not, so that
  // servers cannot keep each other polling.
  enum class ProcessRole : uint8_t { kClient, kShard, kStorageNode };
  // The operation ends when this is destroyed, which must be before the policy is.
  using Operation = std::unique_ptr<BusyPollPolicy, OperationFinisher>;

  BusyPollPolicy(Runtime& runtime, ProcessRole role) : runtime_(runtime), role_(role) {}

  // A server passes CallContext::is_latency_bound. The result is null if that is false.
  Operation StartOperation(bool may_be_latency_bound = true);

 private:
  void FinishOperation();
  void PollDuringBurst();
  // Call before active_count_ changes.
  void RecordEvent();

  Runtime& runtime_;
  ProcessRole role_;
  size_t active_count_ = 0;
  bool is_in_burst_ = false;  // The last operation started right after the previous event.
  // The recent time in intervals that polling would have covered, minus the weighted rest.
  Duration credit_{};
  TimePoint last_event_time_;
  TimePoint last_overlap_time_;
};

}  // namespace epochfs
