#pragma once

#include <algorithm>
#include <cstdint>

#include "runtime/runtime.h"

namespace epochfs {

// A hybrid logical clock: wall time, advanced past every timestamp that this process has observed.
// A file written after another was read is therefore newer, whatever the clock skew.
class HybridClock {
 public:
  explicit HybridClock(Runtime& runtime) : runtime_(runtime) {}

  // Returns a timestamp above all that were observed or generated.
  int64_t GenerateTimestamp() {
    latest_ns_ = std::max(latest_ns_ + 1, runtime_.GetWallTimeNs());
    return latest_ns_;
  }
  // Never pass a time that a user can set, such as an mtime.
  void ObserveTimestamp(int64_t time_ns) { latest_ns_ = std::max(latest_ns_, time_ns); }
  int64_t latest_ns() const { return latest_ns_; }

 private:
  Runtime& runtime_;
  int64_t latest_ns_ = 0;
};

}  // namespace epochfs
