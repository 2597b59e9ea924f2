#pragma once

#include <algorithm>
#include <chrono>
#include <thread>
#include <utility>

#include "base/units.h"

namespace epochfs {

// Lets one thread wait without blocking, but only on a core that no other thread needs. A thread
// that yields to a long-running one loses a whole time slice, whereas a wake-up would preempt it.
class BusyWaiter {
 public:
  // Calls `is_ready` for up to `timeout`, and returns true as soon as it does.
  bool WaitUntil(auto is_ready, Duration timeout) {
    Clock::time_point now = Clock::now();
    for (const auto deadline = now + timeout; now >= resume_time_ && now < deadline;) {
      if (is_ready()) return true;
      std::this_thread::yield();
      const Clock::time_point previous_time = std::exchange(now, Clock::now());
      if (const Duration delay = now - previous_time; delay > kMaxYieldDuration) {
        resume_time_ = now + std::min(delay * kSuspensionFactor, kMaxSuspension);
      }
    }
    return false;
  }

 private:
  using Clock = std::chrono::steady_clock;

  static constexpr Duration kMaxYieldDuration = 500us;
  // Slow yields therefore take at most about 2% of the time.
  static constexpr int kSuspensionFactor = 50;
  static constexpr Duration kMaxSuspension = 1s;

  Clock::time_point resume_time_;
};

}  // namespace epochfs
