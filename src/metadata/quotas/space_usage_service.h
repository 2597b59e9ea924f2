#pragma once

#include <map>
#include <memory>

#include "metadata/files/pool_usage_cache.h"
#include "metadata/quotas/quota_distribution.h"
#include "metadata/sessions/request_executor.h"
#include "shard/shard_router.h"

namespace epochfs {

// Answers statfs on kQuotaAuthorityShard, from cached replies of the map service and of the shards.
// A shard that is unavailable counts with its last reply.
class SpaceUsageService {
 public:
  // `quotas` are the authority's current ones.
  SpaceUsageService(const ShardContext& shard, RequestExecutor& executor, PoolUsageCache& pool,
                    const QuotaMap& quotas)
      : shard_(shard), executor_(executor), pool_(pool), quotas_(quotas) {}

  static void RegisterMethods(const ShardRoutes<SpaceUsageService>& routes);

 private:
  // The shards' last replies to one request.
  struct CachedReplies {
    pb::CollectUsageRequest request;
    std::vector<std::optional<pb::CollectUsageResponse>> responses;  // By shard.
    TimePoint next_refresh_time = TimePoint::min();
    Semaphore refresh_mutex{1};
  };

  Task<Result<pb::SpaceUsageResponse>> GetSpaceUsage(CallContext& call,
                                                     const pb::SpaceUsageRequest& request);
  // Returns the nearest quota of `inode_id` that has a limit, or 0.
  Task<Result<uint64_t>> FindLimitingQuota(InodeId inode_id);
  Task<Status> ApplyQuota(uint64_t quota_id, pb::SpaceUsageResponse& response);
  Task<> AddInodeCounts(pb::SpaceUsageResponse& response);
  // Fails with kUnavailable if a shard has never answered.
  Task<Result<std::vector<pb::CollectUsageResponse>>> CollectUsage(CachedReplies& replies);

  const ShardContext& shard_;
  RequestExecutor& executor_;
  PoolUsageCache& pool_;
  const QuotaMap& quotas_;
  CachedReplies inode_counts_;
  std::map<uint64_t, std::shared_ptr<CachedReplies>> family_usages_;  // By outermost quota id.
};

}  // namespace epochfs
