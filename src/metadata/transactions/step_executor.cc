#include "metadata/transactions/step_executor.h"

#include <sys/stat.h>

#include <algorithm>

#include "metadata/files/file_operations.h"
#include "metadata/tables/attribute_rules.h"
#include "metadata/tables/directory_table.h"
#include "metadata/tables/link_table.h"
#include "metadata/transactions/name_operations.h"
#include "protocol/directory_partition.h"

namespace epochfs {
namespace {

// `delta` is 1 for an added entry, and -1 for a removed one.
void CountEntry(pb::StoredInode& directory, const pb::EntryTarget& target, int delta) {
  if (target.inode() == 0) return;
  directory.set_entry_count(directory.entry_count() + delta);
  if (!S_ISDIR(target.file_type())) return;
  pb::Attributes& attributes = *directory.mutable_attributes();
  if (attributes.is_partition()) {
    attributes.set_subdirectory_delta(attributes.subdirectory_delta() + delta);
  } else {
    attributes.set_link_count(attributes.link_count() + delta);
  }
}

// A rename within the directory does not count, unless it replaces a subdirectory.
bool LowersLinkCount(const pb::ShardSteps& steps, uint64_t partition) {
  int delta = 0;
  for (const pb::EntryStep& step : steps.entries()) {
    if (step.parent() != partition || !step.has_replacement()) continue;
    if (S_ISDIR(step.replacement().file_type())) ++delta;
    if (S_ISDIR(step.expected().file_type())) --delta;
    delta -= step.renamed_subdirectory_delta();
  }
  return delta < 0;
}

bool MeetsRequirement(const pb::StoredInode& inode, const pb::InodeStep& step) {
  const pb::Attributes& attributes = inode.attributes();
  return attributes.mode() == step.expected_mode() && attributes.uid() == step.expected_uid() &&
         attributes.gid() == step.expected_gid() && attributes.parent() == step.expected_parent() &&
         std::ranges::equal(attributes.access_acl(), step.expected_access_acl()) &&
         inode.quota_id() == step.expected_quota_id() &&
         (step.expected_link_parent() == 0 ||
          inode.link().parent() == step.expected_link_parent()) &&
         attributes.split_count() == step.expected_split_count() &&
         (step.link_delta() >= 0 || inode.splits().empty() ||
          inode.splits().rbegin()->moved_entry_count() == step.expected_moved_entry_count()) &&
         CheckLinkDelta(inode, step.link_delta());
}

}  // namespace

absl::InlinedVector<NamespaceLock, 8> ListLocks(const pb::ShardSteps& steps) {
  absl::InlinedVector<NamespaceLock, 8> locks;
  for (const pb::EntryStep& step : steps.entries()) {
    locks.push_back({InodeId{step.parent()}, step.name()});
  }
  for (const pb::InodeStep& step : steps.inodes()) {
    locks.push_back({.inode_id = InodeId{step.inode()},
                     .mode = step.is_change() ? LockMode::kExclusive : LockMode::kShared});
  }
  if (steps.has_new_inode()) {
    locks.push_back({.inode_id = InodeId{steps.new_inode().attributes().inode()}});
  }
  return locks;
}

int32_t SumRenamedSubdirectoryDeltas(const pb::ShardSteps& steps) {
  int32_t sum = 0;
  for (const pb::EntryStep& step : steps.entries()) sum += step.renamed_subdirectory_delta();
  return sum;
}

Status StepExecutor::ResolveConflicts(Transaction& transaction, const pb::ShardSteps& steps,
                                      RevocationSet& revocations) {
  for (const NamespaceLock& lock : ListLocks(steps)) {
    RETURN_IF_ERROR(inodes_.locks().CheckAvailable(transaction, lock));
  }
  for (const pb::EntryStep& step : steps.entries()) {
    if (step.has_replacement() && step.expected().inode() == 0)
      RETURN_IF_ERROR(collisions_.CheckNewName(transaction, InodeId{step.parent()}, step.name()));
    if (!LowersLinkCount(steps, step.parent())) continue;
    RETURN_IF_ERROR(inodes_.removal_delays().CheckNotDelayed(transaction, InodeId{step.parent()}));
  }
  for (const pb::EntryStep& step : steps.entries()) {
    if (step.has_replacement()) revocations.RevokeEntry(InodeId{step.parent()}, step.name());
  }
  for (const pb::InodeStep& step : steps.inodes()) {
    if (!step.is_change()) continue;
    const InodeId inode_id{step.inode()};
    if (!S_ISDIR(step.expected_mode())) {
      revocations.RevokeReaders(inode_id);
    } else if (step.link_delta() != 0 || step.new_parent() != 0 ||
               step.has_replicated_attributes()) {
      revocations.RevokeDirectoryPermissions(inode_id);
    } else {
      revocations.RevokeDirectoryAttributes(inode_id);
    }
  }
  CountDirectoryRenames(steps, inodes_);
  return revocations.CheckReleased(transaction);
}

Status StepExecutor::CheckRequirements(Transaction& transaction, const pb::ShardSteps& steps) {
  for (const pb::EntryStep& step : steps.entries()) {
    ASSIGN_OR_RETURN(const auto target,
                     FindEntry(transaction, InodeId{step.parent()}, step.name()));
    if (target.inode() != step.expected().inode()) {
      return MakeError(ErrorCode::kVersionMismatch, "name={:?} in parent={} has changed",
                       step.name(), step.parent());
    }
  }
  for (const pb::InodeStep& step : steps.inodes()) {
    ASSIGN_OR_RETURN(const auto inode,
                     inodes_.Find(transaction, InodeId{step.inode()}, LockMode::kNone));
    if (!MeetsRequirement(inode ? *inode : pb::StoredInode::default_instance(), step)) {
      return MakeError(ErrorCode::kVersionMismatch, "inode={} has changed", step.inode());
    }
    for (const pb::EntryStep& entry : steps.entries()) {
      if (inode && entry.parent() == step.inode())
        RETURN_IF_ERROR(inodes_.CheckHoldsName(transaction, *inode, entry.name()));
    }
  }
  return {};
}

Status StepExecutor::Apply(Transaction& transaction, pb::ShardSteps& steps, pb::FeedRecord& record,
                           NewInodeWriter write_new_inode) {
  if (steps.has_new_inode()) {
    pb::StoredInode& inode = *steps.mutable_new_inode();
    if (!inode.has_partition()) SetCreationTime(*inode.mutable_attributes(), record.time_ns());
    RETURN_IF_ERROR(write_new_inode(transaction, inode));
    if (S_ISLNK(inode.attributes().mode())) record.set_symlink_target(inode.symlink_target());
    AddChangedInode(inode.attributes(), record);
  }
  for (const pb::InodeStep& step : steps.inodes()) {
    if (step.is_change()) RETURN_IF_ERROR(ChangeInode(transaction, step, record));
  }
  return ChangeEntries(transaction, steps, record);
}

Status StepExecutor::WriteNewInode(Transaction& transaction, pb::StoredInode& inode) {
  InodeTable::Store(transaction, inode);
  return {};
}

Status StepExecutor::ChangeInode(Transaction& transaction, const pb::InodeStep& step,
                                 pb::FeedRecord& record) {
  ASSIGN_OR_RETURN(auto inode, inodes_.Load(transaction, InodeId{step.inode()}, LockMode::kNone));
  pb::Attributes& attributes = *inode.mutable_attributes();
  if (!attributes.is_partition()) attributes.set_ctime_ns(record.time_ns());
  if (step.has_replicated_attributes())
    CopyReplicatedAttributes(step.replicated_attributes(), attributes);
  attributes.set_link_count(attributes.link_count() + step.link_delta());
  if (step.new_parent() != 0) attributes.set_parent(step.new_parent());
  // An exclusion that followed a rename would silently keep the new path out of every backup.
  if (step.has_added_link() && step.has_removed_link())
    attributes.clear_is_excluded_from_snapshots();
  if (step.has_added_link() || step.has_removed_link())
    attributes.set_name_change_count(attributes.name_change_count() + 1);
  RETURN_IF_ERROR(ChangeLinks(transaction, step, record.time_ns(), inode));
  if (S_ISDIR(attributes.mode()) && step.link_delta() < 0) {
    attributes.set_link_count(0);
    attributes.set_version(attributes.version() + 1);
    RETURN_IF_ERROR(InodeTable::Delete(transaction, inode));
  } else if (attributes.link_count() == 0) {
    RETURN_IF_ERROR(files_.HandleLastUnlink(transaction, inode));
  } else {
    if (inode.is_linkable()) files_.HandleFirstLink(transaction, inode);
    InodeTable::Store(transaction, inode);
  }
  AddChangedInode(inode.attributes(), record);
  return {};
}

Status StepExecutor::ChangeEntries(Transaction& transaction, const pb::ShardSteps& steps,
                                   pb::FeedRecord& record) {
  absl::InlinedVector<pb::StoredInode, 2> directories;  // An operation has at most two entries.
  for (const pb::EntryStep& step : steps.entries()) {
    if (!step.has_replacement()) continue;
    const InodeId parent{step.parent()};
    if (directories.empty() || directories.back().attributes().inode() != step.parent()) {
      ASSIGN_OR_RETURN(directories.emplace_back(),
                       inodes_.Load(transaction, parent, LockMode::kNone));
    }
    CountEntry(directories.back(), step.expected(), -1);
    CountEntry(directories.back(), step.replacement(), 1);
    pb::Attributes& attributes = *directories.back().mutable_attributes();
    attributes.set_renamed_subdirectory_delta(attributes.renamed_subdirectory_delta() +
                                              step.renamed_subdirectory_delta());
    StoreEntry(transaction, parent, step.name(), step.replacement());
    listings_.RecordChange(transaction, parent, step.name(), step.expected(), step.replacement());
  }
  for (pb::StoredInode& directory : directories) {
    pb::Attributes& attributes = *directory.mutable_attributes();
    attributes.set_ctime_ns(record.time_ns());
    attributes.set_mtime_ns(attributes.ctime_ns());
    if (BelongsToSplitDirectory(attributes)) {
      attributes.set_mtime_change_ns(record.time_ns());
      if (LowersLinkCount(steps, attributes.inode()))
        attributes.set_subdirectory_removal_count(attributes.subdirectory_removal_count() + 1);
    }
    InodeTable::Store(transaction, directory);
    AddChangedInode(attributes, record);
  }
  return {};
}

}  // namespace epochfs
