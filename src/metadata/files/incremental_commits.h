// Applies a stream's commit that changes too many extents for one transaction.
//
// The shard journals the commit, locks the file, and inserts the extents in bounded transactions.
// The last one gives the file its new version, times and feed record, and ends the lock. A
// successor continues a journaled commit whether or not its writer is alive, and no snapshot is cut
// meanwhile. So no client sees a part of it.
#pragma once

#include <absl/container/btree_set.h>

#include "metadata/files/stream_table.h"
#include "metadata/tables/inode_table.h"
#include "metadata/versions/cut_table.h"

namespace epochfs {

class IncrementalCommits {
 public:
  IncrementalCommits(const ShardContext& shard, CutTable& cuts, InodeTable& inodes,
                     StreamTable& streams, DeletionQueue& deletions)
      : shard_(shard), cuts_(cuts), inodes_(inodes), streams_(streams), deletions_(deletions) {}

  // Continues the commits of the shard's previous instance. Call it before serving requests.
  Task<Status> Start();

  // StreamTable::CommitStream for a commit of any size, which must outlive ShardStore::Execute.
  // Fails with kRetry until its extents, and those of the file's earlier commits, are applied.
  Status CommitStream(Transaction& transaction, const pb::CommitStreamRequest& commit,
                      pb::FeedRecord::CloseReason close_reason, pb::StoredStream& stream,
                      pb::StoredInode& inode);

  // Delays new incremental commits while `snapshot_id` is pending, and waits for the others.
  Task<> DrainForSnapshot(uint64_t snapshot_id);

 private:
  // The first byte of a commit that has yet to be inserted.
  struct Position {
    int extent_index = 0;
    uint64_t offset = 0;
  };

  // Does nothing if the state has changed, which the caller's next run then finds.
  Task<> JournalCommit(const pb::CommitStreamRequest& commit, StreamId stream_id);
  void SpawnCommit(pb::StoredCommit stored);
  Task<> ApplyCommit(pb::StoredCommit stored);
  // Advances `position` by up to `page_count` pages, and only then waits until they are durable.
  Task<Status> ApplyPages(const pb::StoredCommit& stored, std::optional<Position>& position,
                          size_t page_count);
  // Returns the next position, or nullopt once the commit has ended.
  Result<std::optional<Position>> ApplyPage(Transaction& transaction,
                                            const pb::StoredCommit& stored, Position position);
  void EndCommit(Transaction& transaction, InodeId inode_id);
  Task<> WaitForCommit(InodeId inode_id);

  const ShardContext& shard_;
  CutTable& cuts_;
  InodeTable& inodes_;
  StreamTable& streams_;
  DeletionQueue& deletions_;
  absl::btree_set<InodeId> locked_ids_;
  Condition commit_ended_;
  uint64_t drained_snapshot_id_ = 0;
  TaskScope tasks_;
};

}  // namespace epochfs
