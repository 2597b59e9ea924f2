#include "metadata/files/pool_usage_cache.h"

namespace epochfs {
namespace {

constexpr Duration kRefreshInterval = 1s;
constexpr Duration kIdleRefreshInterval = 10s;
constexpr Duration kRefreshTimeout = 1s;

}  // namespace

Task<Result<pb::SpaceUsage>> PoolUsageCache::GetUsage() {
  co_await RefreshUsageIfStale();
  co_return usage_;
}

Task<> PoolUsageCache::Run() {
  if (shard_.shard_id != GetShard(kRootInodeId)) co_return;  // Clients ask no other shard.
  while (true) {
    co_await RefreshUsageIfStale();
    co_await shard_.runtime.Sleep(usage_ ? kIdleRefreshInterval : kRefreshInterval);
  }
}

Status PoolUsageCache::CheckAvailableBytes(Transaction& transaction, uint64_t bytes) {
  if (shard_.runtime.GetTime() >= next_refresh_time_)
    return transaction.RetryAfter(RefreshUsageIfStale());
  if (!usage_ || bytes <= usage_->available_bytes()) return {};
  return MakeError(ErrorCode::kNoSpace, "bytes={} exceed available_bytes={} of the data pool",
                   bytes, usage_->available_bytes());
}

Task<> PoolUsageCache::RefreshUsageIfStale() {
  const Semaphore::Permit permit = co_await refresh_mutex_.Acquire();
  if (shard_.runtime.GetTime() < next_refresh_time_) co_return;
  auto usage =
      co_await shard_.map_service.Call(kGetSpaceUsage, pb::GetSpaceUsageRequest(), kRefreshTimeout);
  if (usage || !usage_) usage_ = std::move(usage);
  next_refresh_time_ = shard_.runtime.GetDeadline(kRefreshInterval);
}

}  // namespace epochfs
