#pragma once

#include "metadata/transactions/coordinator.h"
#include "proto/inspection.pb.h"
#include "shard/shard_router.h"

namespace epochfs {

// Completes or undoes the operations of which a rollback has lost some shards' parts. Each change
// is planned like a rename, so it is based on one state of all shards, without a transaction in
// progress. proto/inspection.proto has the contracts.
class LinkRepairService {
 public:
  LinkRepairService(const ShardContext& context, InodeTable& inodes, CapabilityTable& capabilities,
                    StepExecutor& steps, DecisionLog& decisions)
      : context_(context),
        inodes_(inodes),
        capabilities_(capabilities),
        steps_(steps),
        decisions_(decisions) {}

  static void RegisterMethods(const ShardRoutes<LinkRepairService>& routes);

 private:
  Task<Result<pb::RepairLinksResponse>> RepairInode(CallContext& call,
                                                    pb::RepairLinksRequest& request);
  Task<Result<pb::RepairLinksResponse>> RemoveInvalidName(CallContext& call,
                                                          pb::RepairLinksRequest& request);
  // Commits one plan, and adds the description that `planner` returns, if any, to `response`.
  Task<Status> CommitPlan(absl::FunctionRef<Result<std::string>(OperationPlan&)> planner,
                          pb::RepairLinksResponse& response);

  const ShardContext& context_;
  InodeTable& inodes_;
  CapabilityTable& capabilities_;
  StepExecutor& steps_;
  DecisionLog& decisions_;
};

}  // namespace epochfs
