#pragma once

#include <memory>

#include "metadata/quotas/quota_distribution.h"
#include "shard/shard_context.h"

namespace epochfs {

// Stores one kind of quotas, and divides them into the shards' allowances. Only
// kQuotaAuthorityShard's is used. It remembers no allowance: a round takes them from all shards
// together with the usage, and then sets new ones. So a failover at any point loses nothing.
class AllowanceAuthority {
 public:
  const QuotaMap& quotas() const { return quotas_; }

 protected:
  static constexpr size_t kMaxQuotaCount = 10000;

  struct FinishedRound {
    uint64_t sequence = 0;
    bool has_committed_writes = false;
    QuotaDistribution distribution;
  };
  using RoundPointer = std::shared_ptr<const FinishedRound>;

  // The keys of `partition` are quota ids.
  AllowanceAuthority(const ShardContext& shard, Partition partition)
      : shard_(shard), partition_(partition) {}
  ~AllowanceAuthority() = default;

  Task<Status> LoadQuotas();
  // A new quota is COUNTING, and one without a limit is REMOVING. The subclass ends those states.
  Task<Result<pb::EmptyQuotaResponse>> ChangeLimits(const pb::SetQuotaRequest& request,
                                                    uint64_t parent_id);
  // Returns a round that admits `request`, or whose refusal no uncommitted write would change.
  Task<Result<RoundPointer>> WaitForDecidingRound(const pb::RequestAllowanceRequest& request);
  Task<Result<pb::RequestAllowanceResponse>> RefuseRequest(
      const pb::RequestAllowanceRequest& request, RoundPointer round);

  Task<Result<QuotaDistribution>> CollectUsage(QuotaMap quotas,
                                               pb::CollectUsageRequest request = {});
  // Ends the reservations of the quota's family. It waits for clients, which may be waiting for a
  // round, so the caller must not hold mutex_.
  Task<Status> CloseStreams(uint64_t quota_id);
  // These five require mutex_.
  RoundPointer GetLastRound(uint64_t quota_id) const { return last_rounds_.at(quota_id); }
  pb::QuotaRound StartRound();
  Task<Status> ResetAllowances(uint64_t quota_id);
  Task<Status> StoreQuotas(QuotaMap quotas);
  // StoreQuotas for a change that outdates the allowances of the family of `quota_id`.
  Task<Status> StoreQuotasAndResetAllowances(QuotaMap quotas, uint64_t quota_id);

  const ShardContext& shard_;
  QuotaMap quotas_;
  Semaphore mutex_{1};
  Condition quotas_changed_;

 private:
  // Returns a round that admits `request`, or that started after this call. Calls share rounds.
  Task<Result<RoundPointer>> WaitForRound(const pb::RequestAllowanceRequest& request,
                                          bool should_commit_writes);
  // Requires mutex_.
  Task<Status> RunRound(pb::RequestAllowanceRequest request, bool should_commit_writes = false);

  const Partition partition_;
  uint64_t started_round_count_ = 0;
  std::map<uint64_t, RoundPointer> last_rounds_;  // By quota id.
};

}  // namespace epochfs
