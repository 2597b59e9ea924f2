#pragma once

#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_set.h>

#include "metadata/capabilities/capability_table.h"
#include "metadata/files/deletion_queue.h"
#include "metadata/tables/inode_table.h"

namespace epochfs {

// The files without a link that a client may still have open.
class OrphanTable {
 public:
  OrphanTable(const ShardContext& shard, InodeTable& inodes, CapabilityTable& capabilities,
              DeletionQueue& deletions);

  Task<Status> LoadOrphans();
  // See FileOperations::HandleLastUnlink.
  Status HandleLastUnlink(Transaction& transaction, pb::StoredInode& inode);
  // Call after the grants of the transaction that keep the file in use.
  void StoreOrphan(Transaction& transaction, InodeId inode_id);
  void EraseOrphan(Transaction& transaction, InodeId inode_id);
  // Returns whether an orphan is kept only because a client has not reported its open files.
  bool HasDeferredDeletion();
  // Deletes each orphan once it is not in use, until it is cancelled.
  Task<> Run();

 private:
  void AddOrphan(InodeId inode_id);
  void RevokeReaders(InodeId inode_id);
  void ScheduleCheck(InodeId inode_id);
  Task<> ScheduleDeferredChecks();
  Task<Status> DeleteIfUnused(InodeId inode_id);
  Status DeleteInode(Transaction& transaction, pb::StoredInode& inode);

  const ShardContext& shard_;
  InodeTable& inodes_;
  CapabilityTable& capabilities_;
  DeletionQueue& deletions_;
  absl::flat_hash_set<InodeId> orphan_ids_;
  absl::btree_set<InodeId> unchecked_ids_;
  Condition check_scheduled_;
  absl::btree_set<InodeId> deferred_ids_;  // Checked again once all open files are known.
  Condition check_deferred_;
};

}  // namespace epochfs
