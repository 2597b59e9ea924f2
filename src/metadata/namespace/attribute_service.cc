#include "metadata/namespace/attribute_service.h"

#include <sys/stat.h>

#include "metadata/files/file_operations.h"
#include "metadata/files/inode_describer.h"
#include "metadata/files/stream_table.h"
#include "metadata/files/unclosed_files.h"
#include "metadata/tables/attribute_rules.h"
#include "metadata/tables/link_table.h"
#include "metadata/tables/xattr_charges.h"
#include "metadata/tables/xattr_table.h"
#include "metadata/versions/retained_segments.h"
#include "protocol/acl.h"
#include "protocol/directory_partition.h"
#include "protocol/permissions.h"

namespace epochfs {
namespace {

void RevokeCachedAttributes(RevocationSet& revocations, const pb::Attributes& attributes) {
  if (S_ISDIR(attributes.mode())) {
    revocations.RevokeDirectoryPermissions(InodeId{attributes.inode()});
  } else {
    revocations.RevokeReaders(InodeId{attributes.inode()});
  }
}

Status CheckCommitted(Transaction& transaction, const pb::StreamPosition& position) {
  ASSIGN_OR_RETURN(const auto stream,
                   StreamTable::FindStream(transaction, StreamId{position.stream_id()}));
  if (!stream || stream->committed_sequence() >= position.sequence()) return {};
  return MakeError(ErrorCode::kVersionMismatch, "stream_id={} is not committed through sequence={}",
                   position.stream_id(), position.sequence());
}

Status CheckNotPartition(const pb::Attributes& attributes) {
  if (!attributes.is_partition()) return {};
  return MakeError(ErrorCode::kStale, "inode={} is a partition", attributes.inode());
}

// Involves every partition even in a change of the times, which orders it with their clocks.
Status PlanPartitionChanges(OperationPlan& plan, const pb::StoredInode& directory,
                            const pb::Attributes& changed) {
  return plan.ReadPartitions(directory, [&](const auto& split, const auto& /*partition*/) {
    pb::InodeStep& step = plan.ChangeInode(InodeId{split.partition()}, /*link_delta=*/0);
    CopyReplicatedAttributes(changed, *step.mutable_replicated_attributes());
    return Status();
  });
}

// ApplyAttributeChanges clears the set-ID bits for a change of the content or the owner.
// Returns whether it removed security.capability.
Result<bool> RemovePrivileges(Transaction& transaction, const pb::SetAttributesRequest& request,
                              pb::Attributes& attributes) {
  const pb::AttributeChanges& changes = request.changes();
  const pb::Credentials& caller = request.header().credentials();
  const bool is_write = IsPrivilegeRemoval(request);
  if (is_write && caller.uid() != 0)
    attributes.set_mode(GetModeWithoutPrivileges(caller, attributes));
  if (S_ISDIR(attributes.mode()) ||
      !(is_write || HasContentChange(changes) || changes.has_uid() || changes.has_gid())) {
    return false;
  }
  return RemoveFileCapabilities(transaction, attributes);
}

void StoreChangedInode(Transaction& transaction, pb::StoredInode& inode, pb::FeedRecord& record) {
  if (S_ISDIR(inode.attributes().mode())) transaction.AddPeekBarrier();
  InodeTable::Store(transaction, inode);
  AddChangedInode(inode.attributes(), record);
  *record.mutable_link() = inode.link();
}

// Like each record of an inode, it has its own version.
Status AddCapabilityRemovalRecord(Transaction& transaction, pb::StoredInode& inode) {
  InodeTable::Store(transaction, inode);
  pb::FeedRecord record = MakeFeedRecord(pb::FeedRecord::XATTR, inode);
  record.set_xattr_name(std::string(kFileCapabilitiesName));
  return AddInodeRecord(transaction, std::move(record));
}

}  // namespace

Task<Result<pb::InodeResponse>> AttributeService::SetAttributes(Coordinator& coordinator,
                                                                QuotaAdmission& admission,
                                                                CallContext& call,
                                                                pb::SetAttributesRequest& request) {
  const auto body = [this, &coordinator, &admission, &request](
                        Transaction& transaction, RequestContext& context,
                        pb::InodeResponse& response) -> Status {
    const InodeId inode_id{request.inode()};
    const pb::AttributeChanges& changes = request.changes();
    pb::StoredInode inode;
    const auto planner = [&](OperationPlan& plan) -> Status {
      ASSIGN_OR_RETURN(inode, inodes_.Load(transaction, inode_id));
      const pb::Attributes& attributes = inode.attributes();
      RETURN_IF_ERROR(CheckNotPartition(attributes));
      if (request.has_required_commit())
        RETURN_IF_ERROR(CheckCommitted(transaction, request.required_commit()));
      const bool is_open_for_writing = !request.write_token().empty();
      if (is_open_for_writing) {
        RETURN_IF_ERROR(files_.CheckWriteAccess(context, attributes, request.write_token()));
      }
      RETURN_IF_ERROR(
          CheckAttributeChanges(context.credentials(), attributes, changes, is_open_for_writing));
      if (changes.has_uid()) {
        RETURN_IF_ERROR(
            files_.CheckStreamQuota(transaction, context.instance_id(), inode, changes.uid()));
      }
      RevokeCachedAttributes(context.revocations, attributes);
      if (S_ISREG(attributes.mode())) context.revocations.RevokeWriters(inode_id);
      RETURN_IF_ERROR(context.revocations.CheckReleased(transaction));
      if (changes.has_allocation()) {
        RETURN_IF_ERROR(files_.CheckAllocation(transaction, context.instance_id(), inode,
                                               changes.allocation(), admission));
      }
      plan.record().set_type(pb::FeedRecord::SETATTR);
      plan.record().set_inode(request.inode());
      pb::Attributes changed = attributes;
      ApplyAttributeChanges(context.credentials(), changes, /*time_ns=*/0, changed);
      return PlanPartitionChanges(plan, inode, changed);
    };
    ASSIGN_OR_RETURN(auto record, coordinator.ApplyPlan(transaction, context.revocations, planner));

    pb::Attributes& attributes = *inode.mutable_attributes();
    RETURN_IF_ERROR(files_.ChangeContent(transaction, inode, changes));
    ASSIGN_OR_RETURN(const bool has_removed_capabilities,
                     RemovePrivileges(transaction, request, attributes));
    if (IsChangeOfOpenFile(request)) {
      const HeldGrant* stream =
          capabilities_.FindGrant(context.instance_id(), MakeStreamKey(inode_id));
      RETURN_IF_ERROR(
          UnclosedFiles::RecordChange(transaction, capabilities_, context.instance_id(), inode_id,
                                      StreamId{stream != nullptr ? stream->sequence : 0}));
    }
    if (changes.is_excluded_from_snapshots()) RecordExclusionUse(transaction);
    const std::pair old_owner(attributes.uid(), attributes.gid());
    ApplyAttributeChanges(context.credentials(), changes, record.time_ns(), attributes);
    StoreChangedInode(transaction, inode, record);
    RETURN_IF_ERROR(AddInodeRecord(transaction, std::move(record)));
    if (has_removed_capabilities) RETURN_IF_ERROR(AddCapabilityRemovalRecord(transaction, inode));
    response.mutable_header()->set_has_other_mounts(
        S_ISREG(attributes.mode())
            ? capabilities_.MayHaveOtherMounts(context.instance_id(), inode_id)
            : (S_ISDIR(attributes.mode()) || S_ISFIFO(attributes.mode())) &&
                  old_owner != std::pair(attributes.uid(), attributes.gid()));
    return DescribeInode(transaction, capabilities_, context, inode, *response.mutable_state());
  };
  return executor_.ExecuteMutation<pb::InodeResponse>(call, request.header(), body);
}

Task<Result<pb::GetXattrResponse>> AttributeService::GetXattr(CallContext& call,
                                                              pb::GetXattrRequest& request) {
  const auto body = [this, &request](Transaction& transaction, RequestContext& /*context*/,
                                     pb::GetXattrResponse& response) -> Status {
    ASSIGN_OR_RETURN(const auto inode,
                     inodes_.Load(transaction, InodeId{request.inode()}, LockMode::kShared));
    return ReadXattrs(transaction, request, inode.attributes(), response);
  };
  return executor_.ExecuteQuery<pb::GetXattrResponse>(call, request.header(), body);
}

Task<Result<pb::EmptyResponse>> AttributeService::SetXattr(Coordinator& coordinator,
                                                           QuotaAdmission& admission,
                                                           CallContext& call,
                                                           pb::SetXattrRequest& request) {
  const auto body = [this, &coordinator, &admission, &request](
                        Transaction& transaction, RequestContext& context,
                        pb::EmptyResponse& response) -> Status {
    pb::StoredInode inode;
    const auto planner = [&](OperationPlan& plan) -> Status {
      ASSIGN_OR_RETURN(inode, inodes_.Load(transaction, InodeId{request.inode()}));
      RETURN_IF_ERROR(CheckNotPartition(inode.attributes()));
      RETURN_IF_ERROR(WriteXattr(transaction, request, *inode.mutable_attributes()));
      RevokeCachedAttributes(context.revocations, inode.attributes());
      // A writer must see the capabilities to remove them.
      if (request.name() == kFileCapabilitiesName && S_ISREG(inode.attributes().mode()))
        context.revocations.RevokeWriters(InodeId{request.inode()});
      RETURN_IF_ERROR(context.revocations.CheckReleased(transaction));
      plan.record().set_type(pb::FeedRecord::XATTR);
      plan.record().set_inode(request.inode());
      if (IsAclName(request.name())) return PlanPartitionChanges(plan, inode, inode.attributes());
      // A removal adds a charge if an earlier release has set the other attributes.
      return ChargeXattrs(transaction, inode, [&](int64_t added_bytes) {
        return request.has_value() ? admission.CheckAddedBytes(transaction, inode, added_bytes)
                                   : Status();
      });
    };
    ASSIGN_OR_RETURN(auto record, coordinator.ApplyPlan(transaction, context.revocations, planner));

    inode.mutable_attributes()->set_ctime_ns(record.time_ns());
    StoreChangedInode(transaction, inode, record);
    *response.mutable_header()->add_changed_inodes() = inode.attributes();
    record.set_xattr_name(request.name());
    if (request.has_value()) record.set_xattr_value(request.value());
    return AddInodeRecord(transaction, std::move(record));
  };
  return executor_.ExecuteMutation<pb::EmptyResponse>(call, request.header(), body);
}

}  // namespace epochfs
