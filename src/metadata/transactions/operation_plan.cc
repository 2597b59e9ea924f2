#include "metadata/transactions/operation_plan.h"

#include <sys/stat.h>

#include <algorithm>

#include "base/log.h"
#include "metadata/tables/directory_table.h"

namespace epochfs {

std::unexpected<Error> MakeRemovedInodeError(InodeId inode_id) {
  return MakeError(ErrorCode::kNotFound, "inode={} does not exist", inode_id);
}

Result<pb::StoredInode> OperationPlan::ReadInode(InodeId inode_id, std::string_view next_name) {
  ASSIGN_OR_RETURN(auto inode, FindInode(inode_id, next_name));
  if (!inode) return MakeRemovedInodeError(inode_id);
  return *std::move(inode);
}

Result<std::optional<pb::StoredInode>> OperationPlan::FindInode(InodeId inode_id,
                                                                std::string_view next_name) {
  const ShardId shard_id = GetShard(inode_id);
  ASSIGN_OR_RETURN(auto inode, shard_id == shard_id_
                                   ? inodes_.Find(transaction_, inode_id, LockMode::kShared)
                                   : remote_state_.FindInode(transaction_, inode_id, next_name));
  pb::InodeStep& step = *GetSteps(shard_id).add_inodes();
  step.set_inode(ToInteger(inode_id));
  if (!inode) return std::nullopt;
  const pb::Attributes& attributes = inode->attributes();
  step.set_expected_mode(attributes.mode());
  step.set_expected_uid(attributes.uid());
  step.set_expected_gid(attributes.gid());
  *step.mutable_expected_access_acl() = attributes.access_acl();
  step.set_expected_quota_id(inode->quota_id());
  step.set_expected_parent(attributes.parent());
  step.set_expected_split_count(attributes.split_count());
  if (!inode->splits().empty())
    step.set_expected_moved_entry_count(inode->splits().rbegin()->moved_entry_count());
  return inode;
}

Result<pb::StoredInode> OperationPlan::ReadAncestor(InodeId directory, size_t visited_count) {
  constexpr size_t kMinPrefetchCount = 64;
  if (visited_count >= kMaxAncestorWalkLength) {
    return MakeError(ErrorCode::kNameTooLong,
                     "the operation is more than {} levels below directory={}",
                     kMaxAncestorWalkLength, directory);
  }
  Result<pb::StoredInode> inode = ReadInode(directory);
  if (visited_count < kMinPrefetchCount || !HasErrorCode(inode, ErrorCode::kRetry)) return inode;
  return remote_state_.RetryAfterPrefetch(transaction_, directory, visited_count);
}

Result<pb::EntryTarget> OperationPlan::ReadEntry(const pb::StoredInode& directory,
                                                 std::string_view name) {
  const InodeId parent{directory.attributes().inode()};
  const ShardId shard_id = GetShard(parent);
  // Another shard checks this for the fetch, and again when it prepares.
  if (shard_id == shard_id_) RETURN_IF_ERROR(inodes_.CheckHoldsName(transaction_, directory, name));
  RETURN_IF_ERROR(inodes_.locks().CheckAvailable(transaction_, {parent, name}));
  ASSIGN_OR_RETURN(auto target, shard_id == shard_id_
                                    ? FindEntry(transaction_, parent, name)
                                    : remote_state_.FindEntry(transaction_, parent, name));
  pb::EntryStep& step = *GetSteps(shard_id).add_entries();
  step.set_parent(ToInteger(parent));
  step.set_name(name.data(), name.size());
  if (target.inode() != 0) *step.mutable_expected() = target;
  return target;
}

Status OperationPlan::ReadPartitions(
    const pb::StoredInode& directory,
    absl::FunctionRef<Status(const pb::DirectorySplit&, const pb::StoredInode&)> visitor) {
  std::vector<pb::DirectorySplit> splits(directory.splits().begin(), directory.splits().end());
  for (size_t index = 0; index < splits.size(); ++index) {
    ASSIGN_OR_RETURN(const auto partition, ReadInode(InodeId{splits[index].partition()}));
    RETURN_IF_ERROR(visitor(splits[index], partition));
    splits.insert(splits.end(), partition.splits().begin(), partition.splits().end());
  }
  return {};
}

pb::EntryStep& OperationPlan::ChangeEntry(InodeId parent, std::string_view name,
                                          const pb::EntryTarget& target) {
  auto& steps = *GetSteps(GetShard(parent)).mutable_entries();
  const auto step = std::ranges::find_if(steps, [&](const pb::EntryStep& candidate) {
    return InodeId{candidate.parent()} == parent && candidate.name() == name;
  });
  CHECK(step != steps.end(), "parent={} name={:?} was not read", parent, name);
  *step->mutable_replacement() = target;
  return *step;
}

pb::InodeStep& OperationPlan::ChangeInode(InodeId inode_id, int32_t link_delta,
                                          InodeId new_parent) {
  auto& steps = *GetSteps(GetShard(inode_id)).mutable_inodes();
  const auto step = std::ranges::find(steps, ToInteger(inode_id), &pb::InodeStep::inode);
  CHECK(step != steps.end(), "inode={} was not read", inode_id);
  step->set_is_change(true);
  step->set_link_delta(link_delta);
  step->set_new_parent(ToInteger(new_parent));
  return *step;
}

void OperationPlan::CreateInode(ShardId shard_id, pb::StoredInode inode) {
  const uint32_t mode = inode.attributes().mode();
  local_steps_.mutable_entries()->rbegin()->mutable_replacement()->set_file_type(mode & S_IFMT);
  if (shard_id == shard_id_) {
    const InodeId inode_id = InodeTable::AllocateId(transaction_, shard_id, mode);
    inode.mutable_attributes()->set_inode(ToInteger(inode_id));
    SetNewInodeId(inode_id);
  }
  *GetSteps(shard_id).mutable_new_inode() = std::move(inode);
}

void OperationPlan::CreatePartition(ShardId shard_id, pb::StoredInode partition) {
  *remote_steps_[shard_id].mutable_new_inode() = std::move(partition);
}

void OperationPlan::SetNewInodeId(InodeId inode_id) {
  if (!local_steps_.entries().empty())
    local_steps_.mutable_entries()->rbegin()->mutable_replacement()->set_inode(ToInteger(inode_id));
  record_.set_inode(ToInteger(inode_id));
}

pb::ShardSteps& OperationPlan::GetSteps(ShardId shard_id) {
  return shard_id == shard_id_ ? local_steps_ : remote_steps_[shard_id];
}

}  // namespace epochfs
