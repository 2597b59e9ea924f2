// Units of time and size.
#pragma once

#include <chrono>
#include <cstdint>

namespace epochfs {

using namespace std::chrono_literals;  // NOLINT(google-build-using-namespace)

using Duration = std::chrono::nanoseconds;
// A reading of Runtime::GetTime. Comparable only within one process.
using TimePoint = std::chrono::time_point<std::chrono::steady_clock, Duration>;

inline constexpr uint64_t kKiB = 1024;
inline constexpr uint64_t kMiB = 1024 * kKiB;
inline constexpr uint64_t kGiB = 1024 * kMiB;

constexpr double ToSeconds(Duration duration) {
  return std::chrono::duration<double>(duration).count();
}

}  // namespace epochfs
