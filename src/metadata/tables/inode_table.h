// The inodes of one shard.
#pragma once

#include <optional>

#include "metadata/tables/prepared_locks.h"
#include "metadata/tables/removal_delays.h"
#include "proto/stored_inode.pb.h"
#include "shard/shard_store.h"

namespace epochfs {

class InodeTable {
 public:
  explicit InodeTable(Runtime& runtime) : removal_delays_(runtime) {}

  // Fails with kStale if the inode does not exist, and with kRetry while a prepared cross-shard
  // transaction holds a lock that conflicts with `mode`. With the default mode, the caller may
  // expose, change and grant everything. Whatever a revocation waits for (a stream's commit or
  // recovery) must use LockMode::kNone; it may then change the content and times, but not grant.
  Result<pb::StoredInode> Load(Transaction& transaction, InodeId inode_id,
                               LockMode mode = LockMode::kExclusive);
  // The same, but returns nullopt if the inode does not exist.
  Result<std::optional<pb::StoredInode>> Find(Transaction& transaction, InodeId inode_id,
                                              LockMode mode = LockMode::kExclusive);
  // Returns the inode if it is a directory; otherwise, or to report any error, use Find. Its
  // parent, times and counts may be unacknowledged, so the reply need not wait for the latest
  // change of an entry. A change of a directory's mode, owner or ACL must call AddPeekBarrier.
  Result<std::optional<pb::StoredInode>> PeekDirectory(Transaction& transaction, InodeId inode_id);
  // Returns whether Load with the default mode would wait for a lock.
  bool IsLocked(InodeId inode_id) const { return locks_.HasConflict({.inode_id = inode_id}); }

  // Fails with kMoved if a split has moved `name` out of `directory`, and with kRetry while the
  // batch that moves it there is in transit.
  Status CheckHoldsName(Transaction& transaction, const pb::StoredInode& directory,
                        std::string_view name);
  // Fails with kRetry until a partition has received the entries up to `cookie`.
  Status CheckReceived(Transaction& transaction, const pb::StoredInode& directory, uint64_t cookie);
  void NotifyEntriesReceived();

  // Returns an unused id, and declares the partitions that an inode with `mode` owns as new.
  static InodeId AllocateId(Transaction& transaction, ShardId shard_id, uint32_t mode);
  // Increments the version of `inode`, charges its quota and writes it. That needs a feed record.
  static void Store(Transaction& transaction, pb::StoredInode& inode);
  // Writes `inode`, whose attributes must be unchanged.
  static void StoreSameVersion(Transaction& transaction, const pb::StoredInode& inode);
  // Deletes `inode` and its extended attributes, but not its content.
  static Status Delete(Transaction& transaction, const pb::StoredInode& inode);

  PreparedLocks& locks() { return locks_; }
  RemovalDelays& removal_delays() { return removal_delays_; }

  // See metadata/paths/.
  struct LinkState {
    uint64_t directory_rename_count = 0;  // Also counts attempts.
    bool is_backfilled = false;
  };
  LinkState& link_state() { return link_state_; }

 private:
  Task<> WaitForBatch(uint64_t batch_count);

  PreparedLocks locks_;
  RemovalDelays removal_delays_;
  LinkState link_state_;
  uint64_t received_batch_count_ = 0;
  Condition entries_received_;
};

// Returns the record of a change of one inode, at its ctime. Call it after InodeTable::Store.
pb::FeedRecord MakeFeedRecord(pb::FeedRecord::Type type, const pb::StoredInode& inode);

// Adds a changed inode to `record`. For a partition, it also makes `record` name the directory.
void AddChangedInode(const pb::Attributes& attributes, pb::FeedRecord& record);

}  // namespace epochfs
