#pragma once

#include "shard/shard_context.h"

namespace epochfs {

// The map service's last reply about the data pool, so that its load does not grow with the client
// count. While the map service is unavailable, the last reply stays in use.
class PoolUsageCache {
 public:
  explicit PoolUsageCache(const ShardContext& shard) : shard_(shard) {}

  // Keeps a recent reply at hand for statfs in an outage. Runs until it is cancelled.
  Task<> Run();
  Task<Result<pb::SpaceUsage>> GetUsage();
  // Fails with kNoSpace if the data pool is known to have less than `bytes` available.
  Status CheckAvailableBytes(Transaction& transaction, uint64_t bytes);

 private:
  Task<> RefreshUsageIfStale();

  const ShardContext& shard_;
  Result<pb::SpaceUsage> usage_ = MakeError(ErrorCode::kUnavailable, "the space usage is unknown");
  TimePoint next_refresh_time_ = TimePoint::min();
  Semaphore refresh_mutex_{1};
};

}  // namespace epochfs
