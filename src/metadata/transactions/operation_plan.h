#pragma once

#include <map>

#include "metadata/tables/inode_table.h"
#include "metadata/transactions/remote_state.h"
#include "proto/cross_shard.pb.h"

namespace epochfs {

// Returns kNotFound, the error of a name operation on an inode that no longer exists.
std::unexpected<Error> MakeRemovedInodeError(InodeId inode_id);

// Turns what an operation reads and changes, on any shards, into steps. Each read becomes a
// requirement, so an outcome that was based on stale state is never used.
// Reads fail with kRetry as those of a Transaction do, and do not see the plan's changes.
class OperationPlan {
 public:
  using RemoteSteps = std::map<ShardId, pb::ShardSteps>;
  // Each directory becomes a step, which one transaction reads and locks.
  static constexpr size_t kMaxAncestorWalkLength = 100'000;

  OperationPlan(Transaction& transaction, ShardId shard_id, InodeTable& inodes,
                RemoteState& remote_state)
      : transaction_(transaction),
        shard_id_(shard_id),
        inodes_(inodes),
        remote_state_(remote_state) {}

  // Fails with kNotFound if the inode does not exist. `next_name` saves ReadEntry a round trip.
  Result<pb::StoredInode> ReadInode(InodeId inode_id, std::string_view next_name = {});
  // The same, but returns nullopt, and the plan then requires that the inode does not exist.
  Result<std::optional<pb::StoredInode>> FindInode(InodeId inode_id,
                                                   std::string_view next_name = {});
  // ReadInode for a walk toward the root that has read `visited_count` directories. Each retry
  // repeats the plan, so it at least doubles the progress of a long walk. Fails with kNameTooLong
  // after kMaxAncestorWalkLength directories.
  Result<pb::StoredInode> ReadAncestor(InodeId directory, size_t visited_count);
  // `directory` is a result of ReadInode. Fails with kMoved if it has given `name` away.
  Result<pb::EntryTarget> ReadEntry(const pb::StoredInode& directory, std::string_view name);
  // Reads the other partitions of `directory`, and passes each with its split to `visitor`.
  Status ReadPartitions(
      const pb::StoredInode& directory,
      absl::FunctionRef<Status(const pb::DirectorySplit&, const pb::StoredInode&)> visitor);

  // The entry or inode must have been read. An empty `target` removes the entry.
  pb::EntryStep& ChangeEntry(InodeId parent, std::string_view name, const pb::EntryTarget& target);
  pb::InodeStep& ChangeInode(InodeId inode_id, int32_t link_delta, InodeId new_parent = {});
  // Creates `inode` on `shard_id`, as the target of the local entry that was read last.
  void CreateInode(ShardId shard_id, pb::StoredInode inode);
  // Creates `partition` on another shard. Its id becomes the inode of the record.
  void CreatePartition(ShardId shard_id, pb::StoredInode partition);
  // Completes a creation on another shard with the id that it assigned.
  void SetNewInodeId(InodeId inode_id);

  // For changes of local rows that need no lock. They commit with the operation.
  Transaction& transaction() { return transaction_; }
  pb::ShardSteps& local_steps() { return local_steps_; }
  const RemoteSteps& remote_steps() const { return remote_steps_; }
  // The operation's type, inode and names. Applying the steps adds the rest.
  pb::FeedRecord& record() { return record_; }

 private:
  pb::ShardSteps& GetSteps(ShardId shard_id);

  Transaction& transaction_;
  const ShardId shard_id_;
  InodeTable& inodes_;
  RemoteState& remote_state_;
  pb::ShardSteps local_steps_;
  RemoteSteps remote_steps_;
  pb::FeedRecord record_;
};

}  // namespace epochfs
