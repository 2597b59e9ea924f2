#pragma once

#include <cstdint>

namespace epochfs {

// Like ComputeRollbackIdOffset, but it does not wrap. For epochs, which have 64 bits and must
// increase.
constexpr uint64_t ComputeRollbackEpochOffset(int64_t elapsed_ns) {
  constexpr uint64_t kNanosecondsPerId = uint64_t{1} << 18;
  return static_cast<uint64_t>(elapsed_ns) / kNanosecondsPerId;
}

// Returns a count of ids to skip after a rollback, in addition to a fixed margin. Only the clock
// distinguishes two rollbacks to one state. The count grows by 3,815 a second and wraps after 2.3
// years, so the second rollback reuses no id unless more than that were issued on average in
// between. `elapsed_ns` is the time since any moment that is the same for both, and may be
// negative.
constexpr uint64_t ComputeRollbackIdOffset(int64_t elapsed_ns) {
  constexpr uint64_t kModulus = uint64_t{1} << 38;
  return ComputeRollbackEpochOffset(elapsed_ns) % kModulus;
}

}  // namespace epochfs
