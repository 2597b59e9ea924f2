#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>

#include "runtime/runtime.h"

namespace epochfs {

// A hybrid logical clock: wall time, advanced past every timestamp that this process has observed.
// A file written after another was read is therefore newer, whatever the clock skew.
class HybridClock {
 public:
  static constexpr Duration kWallTimeValidity = 1min;

  explicit HybridClock(Runtime& runtime) : runtime_(runtime) {}

  // Returns a timestamp above all that were observed or generated.
  int64_t GenerateTimestamp() {
    latest_ns_ = std::max({latest_ns_ + 1, runtime_.GetWallTimeNs(), GetPromisedTimeNs()});
    return latest_ns_;
  }
  // Returns the wall time, and guarantees that the timestamps advance from it with elapsed time for
  // kWallTimeValidity, even if the wall clock is set back. Returns 0 while such a step is bridged.
  int64_t PublishWallTimeNs() {
    constexpr Duration kMaxReadingError = 1ms;
    const int64_t wall_time_ns = runtime_.GetWallTimeNs();
    const TimePoint now = runtime_.GetTime();
    int64_t offset_ns = wall_time_ns - now.time_since_epoch().count();
    if (promise_ && now < promise_->expiry) {
      if (offset_ns < promise_->offset_ns - kMaxReadingError.count()) return 0;
      offset_ns = std::max(offset_ns, promise_->offset_ns);
    } else {
      ObserveTimestamp(GetPromisedTimeNs());
    }
    promise_ = {.offset_ns = offset_ns, .expiry = now + kWallTimeValidity};
    return wall_time_ns;
  }
  // Never pass a time that a user can set, such as an mtime.
  void ObserveTimestamp(int64_t time_ns) { latest_ns_ = std::max(latest_ns_, time_ns); }
  int64_t latest_ns() const { return latest_ns_; }

 private:
  struct Promise {
    int64_t offset_ns = 0;  // Of the wall clock from the monotonic clock.
    TimePoint expiry;
  };

  int64_t GetPromisedTimeNs() const {
    if (!promise_) return 0;
    return std::min(runtime_.GetTime(), promise_->expiry).time_since_epoch().count() +
           promise_->offset_ns;
  }

  Runtime& runtime_;
  std::optional<Promise> promise_;
  int64_t latest_ns_ = 0;
};

}  // namespace epochfs
