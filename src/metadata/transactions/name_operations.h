// The POSIX rules of the operations that change names, independent of shards, locks and grants.
// Where several errors apply, each returns the one that Linux does.
#pragma once

#include "metadata/transactions/operation_plan.h"
#include "proto/metadata.pb.h"

namespace epochfs {

class QuotaAdmission;

// Checks that `caller` may look `name` up in `directory`.
Status CheckSearch(const pb::Credentials& caller, const pb::Attributes& directory,
                   std::string_view name);

// Checks that `link_delta` names may be added to `inode`.
Status CheckLinkDelta(const pb::StoredInode& inode, int32_t link_delta);

// Checks that the quota of its owner allows the new `inode` on this shard.
Status CheckOwnerAllowance(Transaction& transaction, const pb::StoredInode& inode,
                           QuotaAdmission& admission);
// Admits and charges a file without a name in `directory`. The caller assigns its id and stores it.
Result<pb::StoredInode> AdmitUnnamedFile(Transaction& transaction, const pb::CreateRequest& request,
                                         const pb::StoredInode& directory,
                                         QuotaAdmission& admission);

// `choose_shard` returns the shard for a new directory at a depth.
Status PlanCreate(OperationPlan& plan, const pb::CreateRequest& request, QuotaAdmission& admission,
                  absl::FunctionRef<ShardId(uint32_t depth)> choose_shard);
Status PlanLink(OperationPlan& plan, const pb::LinkRequest& request);
Status PlanRemove(OperationPlan& plan, const pb::RemoveRequest& request);

struct RenamedEntries {
  pb::EntryTarget destination;
  pb::EntryTarget source;  // Empty unless the request is an exchange.
};
// Returns the new entries, or nullopt if both names already refer to one inode.
Result<std::optional<RenamedEntries>> PlanRename(OperationPlan& plan,
                                                 const pb::RenameRequest& request);

}  // namespace epochfs
