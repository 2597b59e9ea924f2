#include "metadata/transactions/name_operations.h"

#include <absl/container/flat_hash_set.h>
#include <sys/stat.h>
#include <unistd.h>

#include "metadata/allowances/allowance_table.h"
#include "metadata/tables/attribute_rules.h"
#include "protocol/directory_partition.h"
#include "protocol/limits.h"
#include "protocol/permissions.h"
#include "protocol/snapshot_list_name.h"

namespace epochfs {
namespace {

// A name in a directory that the caller may search.
struct ResolvedName {
  pb::StoredInode directory;
  std::string_view name;
  pb::EntryTarget target;

  InodeId parent() const { return GetDirectoryId(directory.attributes()); }
  InodeId partition() const { return InodeId{directory.attributes().inode()}; }
  InodeId inode_id() const { return InodeId{target.inode()}; }
  bool exists() const { return target.inode() != 0; }
  bool is_directory() const { return S_ISDIR(target.file_type()); }
};

void FillLink(const ResolvedName& entry, pb::Link& link) {
  link.set_parent(ToInteger(entry.parent()));
  link.set_name(entry.name.data(), entry.name.size());
}

std::unexpected<Error> MakeNameError(ErrorCode code, const ResolvedName& entry,
                                     std::string_view reason) {
  return MakeError(code, "name={:?} in parent={} {}", entry.name, entry.parent(), reason);
}

Result<ResolvedName> ResolveName(OperationPlan& plan, const pb::Credentials& caller,
                                 uint64_t parent, std::string_view name) {
  ASSIGN_OR_RETURN(pb::StoredInode directory, plan.ReadInode(InodeId{parent}, name));
  RETURN_IF_ERROR(CheckSearch(caller, directory.attributes(), name));
  ASSIGN_OR_RETURN(pb::EntryTarget target, plan.ReadEntry(directory, name));
  return ResolvedName{std::move(directory), name, std::move(target)};
}

Status CheckExists(const ResolvedName& entry) {
  if (entry.exists()) return {};
  return MakeNameError(ErrorCode::kNotFound, entry, "does not exist");
}

Status CheckAbsent(const ResolvedName& entry) {
  if (!entry.exists()) return {};
  return MakeNameError(ErrorCode::kAlreadyExists, entry, "already exists");
}

Status CheckExpectedInode(const ResolvedName& entry, uint64_t expected_inode) {
  if (expected_inode == 0 || entry.target.inode() == expected_inode) return {};
  return MakeNameError(ErrorCode::kStale, entry, fmt::format("is not inode={}", expected_inode));
}

// An entry named kSnapshotListName hides the directory's snapshots from all its users.
Status CheckMayUseName(const pb::Credentials& caller, const ResolvedName& entry) {
  if (entry.name != kSnapshotListName || HasOwnerRights(caller, entry.directory.attributes()))
    return {};
  return MakeNameError(ErrorCode::kNotPermitted, entry, "is reserved for the directory's owner");
}

Status CheckMayAdd(const pb::Credentials& caller, const ResolvedName& entry) {
  RETURN_IF_ERROR(CheckAbsent(entry));
  RETURN_IF_ERROR(CheckAccess(caller, entry.directory.attributes(), W_OK));
  return CheckMayUseName(caller, entry);
}

// Returns the nearest quota at or above `directory`, or 0. Unlike the directory's quota_id, that is
// already final while a tree is being assigned, because its root is assigned first.
Result<uint64_t> FindEnclosingQuota(OperationPlan& plan, InodeId directory) {
  absl::flat_hash_set<InodeId> visited;  // Stale state of other shards may contain a cycle.
  while (directory != InodeId{} && visited.insert(directory).second) {
    ASSIGN_OR_RETURN(const pb::StoredInode inode, plan.ReadAncestor(directory, visited.size() - 1));
    if (IsQuotaRoot(inode)) return inode.quota_id();
    directory = InodeId{inode.attributes().parent()};
  }
  return 0;
}

// Usage never moves between quotas, because for a directory that would take a walk.
Status CheckSameQuota(OperationPlan& plan, InodeId source_directory,
                      const ResolvedName& destination) {
  ASSIGN_OR_RETURN(const uint64_t source_id, FindEnclosingQuota(plan, source_directory));
  ASSIGN_OR_RETURN(const uint64_t destination_id, FindEnclosingQuota(plan, destination.parent()));
  if (source_id == destination_id) return {};
  return MakeNameError(ErrorCode::kCrossDevice, destination, "is under another quota");
}

Status CheckQuotaOfLink(OperationPlan& plan, const pb::StoredInode& file,
                        const ResolvedName& destination) {
  if (file.quota_id() == destination.directory.quota_id()) return {};
  plan.ChangeInode(InodeId{file.attributes().inode()}, /*link_delta=*/1)
      .set_expected_link_parent(file.link().parent());
  const InodeId directory{file.is_linkable() ? file.last_parent() : file.link().parent()};
  const Status status = CheckSameQuota(plan, directory, destination);
  if (file.is_linkable() && HasErrorCode(status, ErrorCode::kNotFound))
    return MakeNameError(ErrorCode::kCrossDevice, destination, "is under another quota");
  RETURN_IF_ERROR(status);
  return CountUnassignedRename(plan.transaction());  // With an unlink, it has the same effect.
}

Status CheckQuotaOfRename(OperationPlan& plan, const ResolvedName& source,
                          const ResolvedName& destination, const pb::StoredInode& moved) {
  if (source.parent() != destination.parent() &&
      source.directory.quota_id() != destination.directory.quota_id())
    RETURN_IF_ERROR(CheckSameQuota(plan, source.parent(), destination));
  if (moved.quota_id() == destination.directory.quota_id() || IsQuotaRoot(moved)) return {};
  return CountUnassignedRename(plan.transaction());
}

// Returns the entry's inode if `caller` may remove the entry, or nullopt if a rollback has lost it.
Result<std::optional<pb::StoredInode>> ReadForRemoval(OperationPlan& plan,
                                                      const pb::Credentials& caller,
                                                      const ResolvedName& entry,
                                                      bool is_directory_expected) {
  const pb::Attributes& directory = entry.directory.attributes();
  RETURN_IF_ERROR(CheckExists(entry));
  RETURN_IF_ERROR(CheckAccess(caller, directory, W_OK));
  ASSIGN_OR_RETURN(auto inode, plan.FindInode(entry.inode_id()));
  if ((directory.mode() & S_ISVTX) != 0 && !HasOwnerRights(caller, directory)) {
    RETURN_IF_ERROR(CheckOwnerRights(caller, inode ? inode->attributes() : directory));
  }
  if (is_directory_expected && !entry.is_directory()) {
    return MakeNameError(ErrorCode::kNotDirectory, entry, "is not a directory");
  }
  if (!is_directory_expected && entry.is_directory()) {
    return MakeNameError(ErrorCode::kIsDirectory, entry, "is a directory");
  }
  return inode;
}

// Fails with `error_code` if `entry` is `directory` or one of its ancestors. The ancestors that it
// reads become requirements of the plan, so concurrent moves cannot form a cycle.
Status CheckNotAncestor(OperationPlan& plan, const ResolvedName& entry, InodeId directory,
                        ErrorCode error_code) {
  if (!entry.is_directory()) return {};
  absl::flat_hash_set<InodeId> visited;  // Stale state of other shards may contain a cycle.
  for (InodeId current = directory; current != entry.parent() && current != kRootInodeId;) {
    if (current == entry.inode_id() || !visited.insert(current).second) {
      return MakeNameError(error_code, entry, fmt::format("contains directory={}", directory));
    }
    ASSIGN_OR_RETURN(const pb::StoredInode inode, plan.ReadAncestor(current, visited.size() - 1));
    current = InodeId{inode.attributes().parent()};
  }
  return {};
}

Status PlanLinkDelta(OperationPlan& plan, const ResolvedName& entry, const pb::StoredInode& inode,
                     int32_t link_delta) {
  RETURN_IF_ERROR(CheckLinkDelta(inode, link_delta));
  pb::InodeStep& step = plan.ChangeInode(InodeId{inode.attributes().inode()}, link_delta);
  FillLink(entry, *(link_delta > 0 ? step.mutable_added_link() : step.mutable_removed_link()));
  const auto remove_partition = [&](const pb::DirectorySplit& split,
                                    const pb::StoredInode& partition) -> Status {
    if (split.moved_entry_count() != partition.partition().received_entry_count()) {
      return MakeError(ErrorCode::kNotEmpty, "entries are moving to partition={}",
                       split.partition());
    }
    RETURN_IF_ERROR(CheckLinkDelta(partition, link_delta));
    plan.ChangeInode(InodeId{split.partition()}, link_delta);
    return {};
  };
  return plan.ReadPartitions(inode, remove_partition);
}

void DescribeOperation(OperationPlan& plan, pb::FeedRecord::Type type, const ResolvedName& entry) {
  pb::FeedRecord& record = plan.record();
  record.set_type(type);
  record.set_inode(entry.target.inode());
  record.set_parent(ToInteger(entry.parent()));
  record.set_name(entry.name.data(), entry.name.size());
}

pb::FeedRecord::Type GetCreationType(uint32_t mode) {
  if (S_ISREG(mode)) return pb::FeedRecord::CREATE;
  if (S_ISDIR(mode)) return pb::FeedRecord::MKDIR;
  return S_ISLNK(mode) ? pb::FeedRecord::SYMLINK : pb::FeedRecord::MKNOD;
}

Result<pb::StoredInode> AdmitNewInode(Transaction& transaction, const pb::CreateRequest& request,
                                      const pb::StoredInode& directory, QuotaAdmission& admission) {
  ASSIGN_OR_RETURN(pb::StoredInode inode, MakeNewInode(request, directory));
  inode.set_quota_id(directory.quota_id());
  RETURN_IF_ERROR(
      admission.CheckAllowance(transaction, inode.quota_id(), /*bytes=*/0, /*file_count=*/1));
  ChargeFiles(transaction, inode.quota_id(), 1);
  return inode;
}

// Returns the inode of `source` if `caller` may remove that name.
Result<pb::StoredInode> ReadForMove(OperationPlan& plan, const pb::Credentials& caller,
                                    const ResolvedName& source) {
  ASSIGN_OR_RETURN(auto moved, ReadForRemoval(plan, caller, source, source.is_directory()));
  if (!moved) return MakeRemovedInodeError(source.inode_id());
  return *std::move(moved);
}

// Gives the name `destination` to `moved`, the inode of `source`. Changes no entry.
Status PlanInodeMove(OperationPlan& plan, const pb::Credentials& caller, const ResolvedName& source,
                     const ResolvedName& destination, const pb::StoredInode& moved) {
  RETURN_IF_ERROR(CheckMayUseName(caller, destination));
  const bool is_parent_change = source.is_directory() && source.parent() != destination.parent();
  if (is_parent_change) RETURN_IF_ERROR(CheckAccess(caller, moved.attributes(), W_OK));
  RETURN_IF_ERROR(CheckQuotaOfRename(plan, source, destination, moved));
  pb::InodeStep& step =
      plan.ChangeInode(source.inode_id(), 0, is_parent_change ? destination.parent() : InodeId{});
  FillLink(source, *step.mutable_removed_link());
  FillLink(destination, *step.mutable_added_link());
  return {};
}

Status PlanReplacement(OperationPlan& plan, const pb::Credentials& caller,
                       const ResolvedName& source, const ResolvedName& destination) {
  ASSIGN_OR_RETURN(const pb::StoredInode moved, ReadForMove(plan, caller, source));
  std::optional<pb::StoredInode> replaced;
  if (destination.exists()) {
    ASSIGN_OR_RETURN(replaced, ReadForRemoval(plan, caller, destination, source.is_directory()));
  } else {
    RETURN_IF_ERROR(CheckMayAdd(caller, destination));
  }
  RETURN_IF_ERROR(PlanInodeMove(plan, caller, source, destination, moved));
  if (replaced) RETURN_IF_ERROR(PlanLinkDelta(plan, destination, *replaced, -1));
  DescribeOperation(plan, pb::FeedRecord::RENAME, source);
  return {};
}

Status PlanExchange(OperationPlan& plan, const pb::Credentials& caller, const ResolvedName& first,
                    const ResolvedName& second) {
  ASSIGN_OR_RETURN(const pb::StoredInode first_inode, ReadForMove(plan, caller, first));
  ASSIGN_OR_RETURN(const pb::StoredInode second_inode, ReadForMove(plan, caller, second));
  RETURN_IF_ERROR(PlanInodeMove(plan, caller, first, second, first_inode));
  RETURN_IF_ERROR(PlanInodeMove(plan, caller, second, first, second_inode));
  DescribeOperation(plan, pb::FeedRecord::EXCHANGE, first);
  plan.record().set_inode(second.target.inode());
  plan.record().set_new_inode(first.target.inode());
  return {};
}

void PlanRenamedEntries(OperationPlan& plan, const ResolvedName& source,
                        const ResolvedName& destination, const RenamedEntries& entries) {
  pb::EntryStep& source_step = plan.ChangeEntry(source.partition(), source.name, entries.source);
  pb::EntryStep& destination_step =
      plan.ChangeEntry(destination.partition(), destination.name, entries.destination);
  if (source.parent() == destination.parent() && source.partition() != destination.partition()) {
    const int delta =
        (source.is_directory() ? 1 : 0) - (S_ISDIR(entries.source.file_type()) ? 1 : 0);
    source_step.set_renamed_subdirectory_delta(-delta);
    destination_step.set_renamed_subdirectory_delta(delta);
  }
  pb::FeedRecord& record = plan.record();
  record.set_new_parent(ToInteger(destination.parent()));
  if (destination.partition() != destination.parent())
    record.set_new_entry_shard(ToInteger(GetShard(destination.partition())));
  record.set_new_name(destination.name.data(), destination.name.size());
}

}  // namespace

Status CheckSearch(const pb::Credentials& caller, const pb::Attributes& directory,
                   std::string_view name) {
  RETURN_IF_ERROR(CheckDirectoryAccess(caller, directory, X_OK));
  return ValidateName(name);
}

Status CheckLinkDelta(const pb::StoredInode& inode, int32_t link_delta) {
  const pb::Attributes& attributes = inode.attributes();
  if (link_delta < 0 && inode.entry_count() > 0) {
    return MakeError(ErrorCode::kNotEmpty, "directory={} has entry_count={}", attributes.inode(),
                     inode.entry_count());
  }
  if (link_delta <= 0) return {};
  if (S_ISDIR(attributes.mode())) {
    return MakeError(ErrorCode::kNotPermitted, "cannot link directory={}", attributes.inode());
  }
  if (attributes.link_count() == 0 && !inode.is_linkable()) {
    return MakeError(ErrorCode::kNotFound, "inode={} is unlinked", attributes.inode());
  }
  if (attributes.link_count() >= kMaxLinkCount) {
    return MakeError(ErrorCode::kTooManyLinks, "inode={} has the maximum link_count={}",
                     attributes.inode(), kMaxLinkCount);
  }
  return {};
}

Status CheckOwnerAllowance(Transaction& transaction, const pb::StoredInode& inode,
                           QuotaAdmission& admission) {
  return admission.CheckUserAllowance(transaction, inode.attributes().uid(), /*bytes=*/0,
                                      /*file_count=*/1);
}

Result<pb::StoredInode> AdmitUnnamedFile(Transaction& transaction, const pb::CreateRequest& request,
                                         const pb::StoredInode& directory,
                                         QuotaAdmission& admission) {
  if (!S_ISREG(request.mode()) || !request.name().empty()) {
    return MakeError(ErrorCode::kInvalidArgument, "an unnamed file has mode={:o} and name={:?}",
                     request.mode(), request.name());
  }
  RETURN_IF_ERROR(
      CheckDirectoryAccess(request.header().credentials(), directory.attributes(), W_OK | X_OK));
  ASSIGN_OR_RETURN(pb::StoredInode inode,
                   AdmitNewInode(transaction, request, directory, admission));
  RETURN_IF_ERROR(CheckOwnerAllowance(transaction, inode, admission));
  inode.mutable_attributes()->set_link_count(0);
  inode.set_last_parent(ToInteger(GetDirectoryId(directory.attributes())));
  inode.set_is_linkable(request.is_linkable());
  RETURN_IF_ERROR(transaction.ReserveSpace());
  return inode;
}

Status PlanCreate(OperationPlan& plan, const pb::CreateRequest& request, QuotaAdmission& admission,
                  absl::FunctionRef<ShardId(uint32_t depth)> choose_shard) {
  const pb::Credentials& caller = request.header().credentials();
  ASSIGN_OR_RETURN(const auto entry, ResolveName(plan, caller, request.parent(), request.name()));
  RETURN_IF_ERROR(CheckMayAdd(caller, entry));
  ASSIGN_OR_RETURN(pb::StoredInode inode,
                   AdmitNewInode(plan.transaction(), request, entry.directory, admission));
  DescribeOperation(plan, GetCreationType(request.mode()), entry);
  const ShardId shard_id =
      S_ISDIR(request.mode()) ? choose_shard(inode.depth()) : GetShard(entry.partition());
  if (shard_id == GetShard(entry.partition()))  // Another shard checks this when it prepares.
    RETURN_IF_ERROR(CheckOwnerAllowance(plan.transaction(), inode, admission));
  FillLink(entry, *inode.mutable_link());
  plan.CreateInode(shard_id, std::move(inode));
  return {};
}

Status PlanLink(OperationPlan& plan, const pb::LinkRequest& request) {
  const pb::Credentials& caller = request.header().credentials();
  ASSIGN_OR_RETURN(auto entry, ResolveName(plan, caller, request.parent(), request.name()));
  RETURN_IF_ERROR(CheckMayAdd(caller, entry));
  ASSIGN_OR_RETURN(const pb::StoredInode inode, plan.ReadInode(InodeId{request.inode()}));
  RETURN_IF_ERROR(PlanLinkDelta(plan, entry, inode, 1));
  RETURN_IF_ERROR(CheckQuotaOfLink(plan, inode, entry));
  entry.target.set_inode(request.inode());
  entry.target.set_file_type(inode.attributes().mode() & S_IFMT);
  plan.ChangeEntry(entry.partition(), entry.name, entry.target);
  DescribeOperation(plan, pb::FeedRecord::LINK, entry);
  return {};
}

Status PlanRemove(OperationPlan& plan, const pb::RemoveRequest& request) {
  const pb::Credentials& caller = request.header().credentials();
  ASSIGN_OR_RETURN(const auto entry, ResolveName(plan, caller, request.parent(), request.name()));
  ASSIGN_OR_RETURN(const auto inode, ReadForRemoval(plan, caller, entry, request.is_directory()));
  RETURN_IF_ERROR(CheckExpectedInode(entry, request.expected_inode()));
  if (inode) RETURN_IF_ERROR(PlanLinkDelta(plan, entry, *inode, -1));
  // The record has no attributes to classify if the inode is on another shard.
  if (inode && inode->attributes().link_count() == 1 && inode->attributes().allocated_bytes() > 0) {
    plan.transaction().DeclareDataRemoval();
  }
  plan.ChangeEntry(entry.partition(), entry.name, {});
  DescribeOperation(plan, entry.is_directory() ? pb::FeedRecord::RMDIR : pb::FeedRecord::UNLINK,
                    entry);
  return {};
}

Result<std::optional<RenamedEntries>> PlanRename(OperationPlan& plan,
                                                 const pb::RenameRequest& request) {
  const pb::Credentials& caller = request.header().credentials();
  const bool is_exchange = request.is_exchange();
  ASSIGN_OR_RETURN(const auto source, ResolveName(plan, caller, request.parent(), request.name()));
  ASSIGN_OR_RETURN(const auto destination,
                   ResolveName(plan, caller, request.new_parent(), request.new_name()));
  RETURN_IF_ERROR(CheckExists(source));
  if (request.is_no_replace()) RETURN_IF_ERROR(CheckAbsent(destination));
  if (is_exchange) RETURN_IF_ERROR(CheckExists(destination));
  RETURN_IF_ERROR(
      CheckNotAncestor(plan, source, destination.parent(), ErrorCode::kInvalidArgument));
  RETURN_IF_ERROR(
      CheckNotAncestor(plan, destination, source.parent(),
                       is_exchange ? ErrorCode::kInvalidArgument : ErrorCode::kNotEmpty));
  RETURN_IF_ERROR(CheckExpectedInode(destination, request.expected_inode()));
  if (source.inode_id() == destination.inode_id()) return std::nullopt;

  RETURN_IF_ERROR(
      (is_exchange ? PlanExchange : PlanReplacement)(plan, caller, source, destination));
  RenamedEntries entries{.destination = source.target};
  if (is_exchange) entries.source = destination.target;
  PlanRenamedEntries(plan, source, destination, entries);
  return entries;
}

}  // namespace epochfs
