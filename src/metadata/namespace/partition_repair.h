// Repairs a split of which a rollback has lost one side. Each function returns a description of
// the change that it has planned, or an empty string. See RepairLinksRequest.
#pragma once

#include "metadata/transactions/operation_plan.h"
#include "proto/inspection.pb.h"

namespace epochfs {

// Requires that `plan` has found request.inode() missing on its own shard.
Result<std::string> PlanPartitionRestoration(OperationPlan& plan,
                                             const pb::RepairLinksRequest& request);

// If no split refers to `partition`, deletes a batch of its entries, and the partition with the
// last one. Changes no other inode. `plan` has read `partition` on its own shard.
Result<std::string> PlanPartitionRemoval(OperationPlan& plan, pb::StoredInode partition);

}  // namespace epochfs
