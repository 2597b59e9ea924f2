#pragma once

#include <cstdint>

namespace epochfs {

// Returns a count of ids to skip after a rollback, in addition to a fixed margin. Only the clock
// distinguishes two rollbacks to one state. The count grows by 3,815 a second and wraps after 2.3
// years, so the second rollback reuses no id unless more than that were issued on average in
// between. `elapsed_ns` is the time since any moment that is the same for both.
constexpr uint64_t ComputeRollbackIdOffset(int64_t elapsed_ns) {
  constexpr int64_t kNanosecondsPerId = int64_t{1} << 18;
  constexpr int64_t kModulus = int64_t{1} << 38;
  return elapsed_ns < 0 ? 0 : elapsed_ns / kNanosecondsPerId % kModulus;
}

}  // namespace epochfs
