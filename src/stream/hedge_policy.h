#pragma once

#include <cstdint>

#include "base/units.h"

namespace epochfs {

// Decides when a small request is duplicated, or hedged. See journal/stragglers.md.
class HedgePolicy {
 public:
  static constexpr Duration kMinDelay = 2ms;  // Shorter delays are mostly CPU scheduling.

  // Call it for each small request that succeeded without a hedge.
  void RecordSuccess(Duration latency, uint64_t size);
  // Twice the 75th percentile of the latency. That is near the 95th percentile of a healthy
  // cluster, and stays there while up to a quarter of the requests stall.
  Duration GetDelay() const;
  // Charges `size` to the budget: a burst, plus a tenth of the bytes that succeeded.
  bool TryStartHedge(uint64_t size);

 private:
  static constexpr uint64_t kMaxBudgetBytes = kMiB;

  void UpdateQuantile(bool is_sample_above);

  Duration upper_quartile_ = 5ms;
  uint64_t budget_bytes_ = kMaxBudgetBytes;
};

}  // namespace epochfs
