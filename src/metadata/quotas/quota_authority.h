#pragma once

#include <memory>

#include "metadata/quotas/quota_distribution.h"
#include "proto/stored_inode.pb.h"
#include "shard/shard_context.h"
#include "shard/shard_router.h"

namespace epochfs {

// Stores the quotas, and divides them into the shards' allowances. Only kQuotaAuthorityShard's is
// used. It remembers no allowance: a round takes them from all shards together with the usage, and
// then sets new ones. So a failover at any point loses nothing.
class QuotaAuthority {
 public:
  explicit QuotaAuthority(const ShardContext& shard) : shard_(shard) {}

  static void RegisterMethods(const ShardRoutes<QuotaAuthority>& routes);
  // Loads the quotas, and resumes assigning their trees.
  Task<Status> Start();

 private:
  struct FinishedRound {
    uint64_t sequence = 0;
    QuotaDistribution distribution;
  };

  Task<Result<pb::EmptyQuotaResponse>> SetQuota(CallContext& call,
                                                const pb::SetQuotaRequest& request);
  Task<Result<pb::ListQuotasResponse>> ListQuotas(CallContext& call,
                                                  const pb::ListQuotasRequest& request);
  Task<Result<pb::RequestAllowanceResponse>> RequestAllowance(
      CallContext& call, const pb::RequestAllowanceRequest& request);

  Task<Result<QuotaDistribution>> CollectUsage(QuotaMap quotas,
                                               pb::CollectUsageRequest request = {});
  // These three require mutex_.
  Task<Status> RunRound(pb::RequestAllowanceRequest request);
  Task<Status> ResetAllowances(uint64_t quota_id);
  Task<Status> StoreQuotas(QuotaMap quotas);

  Task<> AssignPendingTrees();
  Task<Status> AssignTree(pb::Quota quota);
  // Returns nullopt if the directory is removed.
  Task<Result<std::optional<pb::StoredInode>>> FetchDirectory(uint64_t directory);
  // Deletes those of `quotas` whose directories are removed.
  Task<Status> DeleteStaleQuotas(QuotaMap quotas);
  Task<Status> FillPath(pb::ListQuotasResponse::Entry& entry);

  const ShardContext& shard_;
  QuotaMap quotas_;
  Semaphore mutex_{1};
  uint64_t started_round_count_ = 0;
  std::map<uint64_t, std::shared_ptr<const FinishedRound>> last_rounds_;  // By quota id.
  Condition quotas_changed_;
  TaskScope assignment_;
};

}  // namespace epochfs
