#include "stream/hedge_policy.h"

#include <algorithm>

namespace epochfs {
namespace {

constexpr uint64_t kMinChargedBytes = 4 * kKiB;  // A disk transfers whole blocks.
constexpr uint64_t kBudgetDivisor = 10;
constexpr int kQuantileStepDivisor = 64;

}  // namespace

void HedgePolicy::RecordSuccess(Duration latency, uint64_t size) {
  UpdateQuantile(latency > upper_quartile_);
  budget_bytes_ =
      std::min(kMaxBudgetBytes, budget_bytes_ + std::max(size, kMinChargedBytes) / kBudgetDivisor);
}

Duration HedgePolicy::GetDelay() const { return 2 * upper_quartile_; }

bool HedgePolicy::TryStartHedge(uint64_t size) {
  size = std::max(size, kMinChargedBytes);
  if (budget_bytes_ < size) return false;
  budget_bytes_ -= size;
  UpdateQuantile(/*is_sample_above=*/true);
  return true;
}

// The steps cancel out where a quarter of the samples are above the estimate.
void HedgePolicy::UpdateQuantile(bool is_sample_above) {
  const Duration step = upper_quartile_ / kQuantileStepDivisor * (is_sample_above ? 3 : -1);
  upper_quartile_ = std::max(kMinDelay / 2, upper_quartile_ + step);
}

}  // namespace epochfs
