#pragma once

#include "metadata/allowances/admitted_writes.h"
#include "metadata/allowances/allowance_table.h"
#include "metadata/capabilities/capability_table.h"
#include "metadata/files/orphan_table.h"
#include "metadata/tables/inode_table.h"
#include "shard/shard_router.h"

namespace epochfs {

// Serves the quota authority's calls on one shard.
class QuotaService {
 public:
  QuotaService(const ShardContext& shard, InodeTable& inodes, CapabilityTable& capabilities,
               OrphanTable& orphans, AllowanceTable& allowances, AdmittedWrites& admitted_writes)
      : shard_(shard),
        inodes_(inodes),
        capabilities_(capabilities),
        orphans_(orphans),
        allowances_(allowances),
        admitted_writes_(admitted_writes) {}

  static void RegisterMethods(const ShardRoutes<QuotaService>& routes);

 private:
  Task<Result<pb::CollectUsageResponse>> CollectUsage(CallContext& call,
                                                      const pb::CollectUsageRequest& request);
  Task<Result<pb::EmptyQuotaResponse>> SetAllowances(CallContext& call,
                                                     const pb::SetAllowancesRequest& request);
  Task<Result<pb::AssignQuotaResponse>> AssignQuota(CallContext& call,
                                                    const pb::AssignQuotaRequest& request);
  Task<Result<pb::ListOrphansResponse>> ListOrphans(CallContext& call,
                                                    const pb::ListOrphansRequest& request);
  Task<Result<pb::ReadAssignmentsResponse>> ReadAssignments(
      CallContext& call, const pb::ReadAssignmentsRequest& request);

  // Also suspends the allowances, if `request` has a round.
  Task<Result<pb::CollectUsageResponse>> ReadUsage(const pb::CollectUsageRequest& request);
  Task<Status> CloseStreams(const pb::CollectUsageRequest& request);
  // Calls share one deadline, so that a client that is not evicted delays only the first ones.
  Task<> WaitForOpeners();
  Task<> ClearOpenerDeadline();
  Task<Status> AssignInode(InodeId inode_id, const pb::AssignQuotaRequest& request,
                           pb::AssignQuotaResponse& response);

  const ShardContext& shard_;
  InodeTable& inodes_;
  CapabilityTable& capabilities_;
  OrphanTable& orphans_;
  AllowanceTable& allowances_;
  AdmittedWrites& admitted_writes_;
  Semaphore assignment_permits_{256};  // Leaves most of the event loop to clients.
  std::optional<TimePoint> opener_deadline_;
  Condition opener_deadline_cleared_;
  TaskScope tasks_;
};

}  // namespace epochfs
