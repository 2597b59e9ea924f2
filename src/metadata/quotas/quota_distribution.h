// The arithmetic of nested quotas, and of dividing what they have left among the shards.
#pragma once

#include <map>
#include <optional>
#include <vector>

#include "proto/quota.pb.h"

namespace epochfs {

using QuotaMap = std::map<uint64_t, pb::Quota>;

// Returns `quota_id` and then the quotas that enclose it, as far as `quotas` has them.
std::vector<uint64_t> ListEnclosingQuotas(const QuotaMap& quotas, uint64_t quota_id);
// Returns the quotas that have the same outermost quota as `quota_id`. If that is not in `quotas`,
// returns it alone and without limits: an unlinked file can outlive its quota.
QuotaMap SelectQuotaFamily(const QuotaMap& quotas, uint64_t quota_id);

// The usage of `quotas`, as one response from each shard gives it in the map's order.
class QuotaDistribution {
 public:
  QuotaDistribution(QuotaMap quotas, std::vector<pb::CollectUsageResponse> shard_usages);

  const QuotaMap& quotas() const { return quotas_; }
  // Includes the nested quotas and their directories.
  const pb::QuotaUsage& GetTotalUsage(uint64_t quota_id) const {
    return totals_.at(quota_id).usage;
  }
  uint64_t CountUnassignedRenames() const;
  // By quota id, without nested quotas: by how much stored_file_count differs from file_count.
  // Returns nullopt unless every shard has counted its inodes.
  std::optional<std::map<uint64_t, int64_t>> ListFileCountCorrections() const;
  // Returns whether the quota of `request` and all that enclose it have enough left.
  bool CanAdmit(const pb::RequestAllowanceRequest& request,
                bool should_ignore_uncommitted_writes = false) const;
  // Returns whether each quota that refuses `request` includes an unlinked file.
  bool MayAdmitWithoutOrphans(const pb::RequestAllowanceRequest& request) const;
  // Returns each shard's allowances. The requester gets what it needs, which requires CanAdmit, and
  // half of the rest. The other half is divided evenly.
  std::vector<pb::SetAllowancesRequest> DivideAllowances(
      const pb::RequestAllowanceRequest& request) const;

 private:
  struct Total {
    pb::QuotaUsage usage;
    int64_t allowance_count = 0;  // One for each shard and each quota in the tree.
    int64_t free_bytes = 0;       // Negative above the limit.
    int64_t free_file_count = 0;
  };

  bool HasRoom(uint64_t quota_id, const pb::RequestAllowanceRequest& request,
               bool should_ignore_uncommitted_writes) const;
  pb::QuotaAllowance ComputeShare(uint64_t quota_id, const pb::RequestAllowanceRequest& request,
                                  bool is_requester) const;

  QuotaMap quotas_;
  std::vector<pb::CollectUsageResponse> shard_usages_;
  std::map<uint64_t, Total> totals_;
};

}  // namespace epochfs
