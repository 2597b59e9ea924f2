#pragma once

#include <memory>

#include "metadata/quotas/assignment_audit.h"
#include "metadata/quotas/quota_distribution.h"
#include "metadata/quotas/tree_assigner.h"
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
  const QuotaMap& quotas() const { return quotas_; }

 private:
  struct FinishedRound {
    uint64_t sequence = 0;
    bool has_committed_writes = false;
    QuotaDistribution distribution;
  };
  using RoundPointer = std::shared_ptr<const FinishedRound>;

  Task<Result<pb::EmptyQuotaResponse>> SetQuota(CallContext& call,
                                                const pb::SetQuotaRequest& request);
  Task<Result<pb::ListQuotasResponse>> ListQuotas(CallContext& call,
                                                  const pb::ListQuotasRequest& request);
  Task<Result<pb::RequestAllowanceResponse>> RequestAllowance(
      CallContext& call, const pb::RequestAllowanceRequest& request);
  Task<Result<pb::RecountFilesResponse>> RecountFiles(CallContext& call,
                                                      const pb::RecountFilesRequest& request);

  Task<Result<QuotaDistribution>> CollectUsage(QuotaMap quotas,
                                               pb::CollectUsageRequest request = {});
  // Ends the reservations of the quota's family. It waits for clients, which may be waiting for a
  // round, so the caller must not hold mutex_.
  Task<Status> CloseStreams(uint64_t quota_id);
  // Returns a round that admits `request`, or that started after this call. Calls share rounds.
  Task<Result<RoundPointer>> WaitForRound(const pb::RequestAllowanceRequest& request,
                                          bool should_commit_writes);
  // These four require mutex_.
  pb::QuotaRound StartRound();
  Task<Status> RunRound(pb::RequestAllowanceRequest request, bool should_commit_writes = false);
  Task<Status> ResetAllowances(uint64_t quota_id);
  Task<Status> StoreQuotas(QuotaMap quotas);

  Task<> AssignPendingTrees();
  Task<Status> AssignTree(pb::Quota quota);
  // Sums the shards' rows, without nested quotas.
  Task<Result<int64_t>> CollectFileCount(uint64_t quota_id);
  // Makes that sum 0. Requires that no inode has `quota_id`.
  Task<Status> ResetFileCount(uint64_t quota_id);
  // Puts the quota between the other two. The reservations of their streams, which were sized for
  // other limits, end.
  Task<Status> LinkQuota(uint64_t quota_id, std::optional<uint64_t> parent_id,
                         std::vector<uint64_t> nested_ids);
  // Runs one step of the audit for the quotas without is_audited.
  Task<Status> ContinueAudit();
  // Returns nullopt if the directory is removed.
  Task<Result<std::optional<uint64_t>>> FetchParentQuotaId(uint64_t directory_id);
  // Returns the outermost quotas in a counted tree. Unlike a pass, it misses none that is renamed.
  Task<Result<std::vector<uint64_t>>> FindNestedQuotas(uint64_t quota_id);
  // Fails with kCrossDevice if a file of the counted tree has a link under another quota or none.
  Task<Status> CheckLinksAreInTree(uint64_t quota_id, const TreeAssigner& assigner);
  Task<Result<std::string>> FetchLinkPath(uint64_t directory_id, std::string name);
  // Deletes those of `quotas` whose directories are removed. One that still has unlinked files,
  // or is not ACTIVE, becomes REMOVING instead.
  Task<Status> DeleteStaleQuotas(QuotaMap quotas);
  // Returns an empty string for the root, and nullopt if the directory is removed.
  Task<Result<std::optional<std::string>>> FetchPath(uint64_t directory_id);

  const ShardContext& shard_;
  QuotaMap quotas_;
  Semaphore mutex_{1};
  uint64_t started_round_count_ = 0;
  std::map<uint64_t, RoundPointer> last_rounds_;     // By quota id.
  std::map<uint64_t, std::string> refusal_reasons_;  // By quota id.
  std::optional<AssignmentAudit> audit_;
  std::vector<uint64_t> audited_ids_;  // The quotas that needed audit_ when it started.
  Condition quotas_changed_;
  TaskScope assignment_;
};

}  // namespace epochfs
