#include "metadata/files/copy_budget.h"

#include "map/map_methods.h"
#include "map/server/placement/placement_rules.h"

namespace epochfs {
namespace {

constexpr Duration kUsageReportDelay = 5s;

// Returns the free space that a copy with `effect` must leave in a pool of `capacity_bytes`.
uint64_t GetMinAvailableBytes(CopyEffect effect, uint64_t capacity_bytes) {
  return capacity_bytes / (effect == CopyEffect::kTakesLittleSpace ? 8 : 4);
}

}  // namespace

bool CopyBudget::IsAdmittedOnFullPool(CopyEffect effect) const {
  if (effect != CopyEffect::kFreesOnlyQuota) return effect == CopyEffect::kFreesSpace;
  const ClusterMap& map = shard_.map();
  const pb::PoolInfo& pool = map.pool(PoolId::kData);
  return pool.quota_bytes() != 0 && !pool.coding().is_urgent() &&
         std::ranges::none_of(map.nodes(), [](const auto& node) { return node.second.is_full(); });
}

Task<Status> CopyBudget::ReserveCopy(uint64_t copy_bytes, CopyEffect effect) {
  if (shard_.map().pool(PoolId::kData).is_full()) {
    if (IsAdmittedOnFullPool(effect)) co_return Status{};
    co_return MakeError(ErrorCode::kNoSpace, "copy_bytes={} would free no space", copy_bytes);
  }
  CO_ASSIGN_OR_RETURN(const pb::SpaceUsage usage,
                      co_await shard_.map_service.Call(kGetSpaceUsage, pb::GetSpaceUsageRequest()));
  for (; !recent_copies_.empty() && recent_copies_.front().expiry_time <= shard_.runtime.GetTime();
       recent_copies_.pop_front()) {
    recent_bytes_ -= recent_copies_.front().byte_count;
  }
  const uint64_t available_bytes =
      AreFileWritesBlocked(shard_.runtime, shard_.map()) ? 0 : usage.available_bytes();
  const uint32_t shard_count = shard_.map().shard_count();
  uint64_t budget_bytes = available_bytes / 2 / shard_count;
  if (effect != CopyEffect::kFreesSpace) {
    const uint64_t kept_bytes = GetMinAvailableBytes(effect, usage.used_bytes() + available_bytes);
    const uint64_t share_bytes =
        (available_bytes - std::min(available_bytes, kept_bytes)) / shard_count;
    budget_bytes = std::min(budget_bytes, share_bytes - std::min(share_bytes, recent_bytes_));
  }
  if (copy_bytes > budget_bytes) {
    co_return MakeError(ErrorCode::kNoSpace, "copy_bytes={} exceeds budget_bytes={}", copy_bytes,
                        budget_bytes);
  }
  if (effect != CopyEffect::kFreesSpace) {
    recent_copies_.push_back({shard_.runtime.GetDeadline(kUsageReportDelay), copy_bytes});
    recent_bytes_ += copy_bytes;
  }
  co_return Status{};
}

}  // namespace epochfs
