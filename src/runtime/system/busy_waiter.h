#pragma once

#include <absl/functional/function_ref.h>

#include <chrono>

#include "base/units.h"

namespace epochfs {

// Lets one thread wait without blocking, by default only while the machine has an idle core on
// average. Otherwise polling is slower than blocking (journal/commit-latency.md).
class BusyWaiter {
 public:
  // Calls `is_ready` for up to `timeout`, and returns true as soon as it does.
  bool WaitUntil(absl::FunctionRef<bool()> is_ready, Duration timeout);
  void set_can_share_core(bool can_share_core) { can_share_core_ = can_share_core; }

 private:
  using Clock = std::chrono::steady_clock;

  bool CanPoll(Clock::time_point now);

  bool can_share_core_ = false;
  bool has_spare_core_ = false;
  Clock::time_point check_time_;
  double idle_seconds_ = 0;  // Of the machine, at check_time_.
};

}  // namespace epochfs
