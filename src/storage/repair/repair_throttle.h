#pragma once

#include <algorithm>

#include "runtime/runtime.h"

namespace epochfs {

// Limits a node's copies of whole groups to 64 MiB or 2,048 segments a second while clients write
// to the node. An otherwise idle node copies at full speed.
class RepairThrottle {
 public:
  explicit RepairThrottle(Runtime& runtime) : runtime_(runtime) {}

  void RecordClientWrite() { last_write_time_ = runtime_.GetTime(); }

  bool HasClientWriteWithin(Duration duration) const {
    return runtime_.GetTime() - duration < last_write_time_;
  }

  // Returns, in the order of the calls, when a segment of `length` bytes may be copied.
  Task<> WaitForBudget(uint64_t length) {
    const Semaphore::Permit permit = co_await mutex_.Acquire();
    if (!HasClientWriteWithin(kBusyDuration)) co_return;
    runtime_.ReachTracePoint("storage.repair_throttled");
    co_await runtime_.Sleep(static_cast<int64_t>(std::max(length, kMinChargedBytes)) *
                            kTimePerByte);
  }

 private:
  static constexpr Duration kBusyDuration = 100ms;
  static constexpr Duration kTimePerByte = 15ns;
  static constexpr uint64_t kMinChargedBytes = 32 * kKiB;

  Runtime& runtime_;
  TimePoint last_write_time_ = TimePoint::min();
  Semaphore mutex_{1};
};

}  // namespace epochfs
