#pragma once

#include <algorithm>

#include "runtime/runtime.h"

namespace epochfs {

// Exponential backoff with jitter. Each delay is uniform in [limit / 2, limit], and the limit
// doubles from `initial_delay` up to `max_delay`.
//   Backoff backoff(runtime, 10ms, 1s);
//   while (!co_await SendRequest()) co_await backoff.Wait();
class Backoff {
 public:
  Backoff(Runtime& runtime, Duration initial_delay, Duration max_delay)
      : runtime_(runtime), initial_delay_(initial_delay), max_delay_(max_delay) {}

  Task<> Wait() { return runtime_.Sleep(TakeNextDelay()); }
  Duration TakeNextDelay() {
    const Duration limit = std::exchange(limit_, std::min(2 * limit_, max_delay_));
    return limit - Duration(runtime_.GetRandom(limit.count() / 2 + 1));
  }
  // Call after a success.
  void Reset() { limit_ = initial_delay_; }

 private:
  Runtime& runtime_;
  Duration initial_delay_;
  Duration max_delay_;
  Duration limit_ = initial_delay_;
};

}  // namespace epochfs
