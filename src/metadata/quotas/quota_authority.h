#pragma once

#include "metadata/quotas/allowance_authority.h"
#include "metadata/quotas/assignment_audit.h"
#include "metadata/quotas/tree_assigner.h"
#include "proto/stored_inode.pb.h"
#include "shard/shard_context.h"
#include "shard/shard_router.h"

namespace epochfs {

// The quotas on directory trees. It assigns each tree's inodes to its quota.
class QuotaAuthority : public AllowanceAuthority {
 public:
  explicit QuotaAuthority(const ShardContext& shard) : AllowanceAuthority(shard, {Table::kQuota}) {}

  static void RegisterMethods(const ShardRoutes<QuotaAuthority>& routes);
  // Loads the quotas, and resumes assigning their trees.
  Task<Status> Start();

 private:
  Task<Result<pb::EmptyQuotaResponse>> SetQuota(CallContext& call,
                                                const pb::SetQuotaRequest& request);
  Task<Result<pb::ListQuotasResponse>> ListQuotas(CallContext& call,
                                                  const pb::ListQuotasRequest& request);
  Task<Result<pb::RequestAllowanceResponse>> RequestAllowance(
      CallContext& call, const pb::RequestAllowanceRequest& request);
  Task<Result<pb::RecountFilesResponse>> RecountFiles(CallContext& call,
                                                      const pb::RecountFilesRequest& request);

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

  std::map<uint64_t, std::string> refusal_reasons_;  // By quota id.
  std::optional<AssignmentAudit> audit_;
  std::vector<uint64_t> audited_ids_;  // The quotas that needed audit_ when it started.
  TaskScope assignment_;
};

}  // namespace epochfs
