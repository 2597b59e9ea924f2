#pragma once

#include <atomic>

#include "base/units.h"

namespace epochfs::fuse {

// Detects short bursts of stat calls whose paths must be read. The event loop needs a round trip to
// a worker for each path, and a receiver thread none. A long series does not count, because it is
// faster on an event loop that polls. See journal/cpu-per-file.md.
//
// Thread-safe. Concurrent calls can only misjudge a burst, which changes no reply.
class StatBurstDetector {
 public:
  void RecordStat(TimePoint now) {
    if (now - last_stat_time_.exchange(now) > kMaxStatInterval) {
      start_time_ = now;
    } else if (now - start_time_.load() < kMaxBurstDuration) {
      end_time_ = now + kHoldDuration;
    }
  }

  bool IsBurstActive(TimePoint now) const { return now < end_time_.load(); }

 private:
  static constexpr Duration kMaxStatInterval = 10ms;
  static constexpr Duration kMaxBurstDuration = 100ms;
  static constexpr Duration kHoldDuration = 1ms;

  std::atomic<TimePoint> last_stat_time_;
  std::atomic<TimePoint> start_time_;
  std::atomic<TimePoint> end_time_;
};

}  // namespace epochfs::fuse
