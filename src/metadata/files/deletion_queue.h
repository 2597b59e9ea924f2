#pragma once

#include "metadata/tables/inode_table.h"
#include "proto/stored_file.pb.h"
#include "shard/shard_context.h"

namespace epochfs {

// The journaled queue of unreferenced segments and extent partitions, which it deletes in batches.
class DeletionQueue {
 public:
  using GarbageHandler = std::function<void(const pb::StoredInode&)>;

  // `on_garbage` receives each truncated file whose shadowed_bytes a deletion has raised.
  DeletionQueue(const ShardContext& shard, InodeTable& inodes, GarbageHandler on_garbage)
      : shard_(shard), inodes_(inodes), on_garbage_(std::move(on_garbage)) {}

  // Ignores an empty `deletion`.
  void EnqueueDeletion(Transaction& transaction, const pb::StoredDeletion& deletion);
  // Runs until it is cancelled.
  Task<> Run();

 private:
  static constexpr Duration kMinRequestInterval = 10us;
  static constexpr Duration kMaxRequestInterval = 8ms;

  struct PartitionRow {
    uint64_t row_id;
    uint64_t extent_partition;
    InodeId truncated_inode_id;
  };
  struct Batch {
    std::vector<uint64_t> row_ids;
    pb::StoredDeletion merged;  // The segments of all rows.
    std::vector<PartitionRow> extent_partitions;
    bool is_full = false;
  };

  Result<Batch> ReadBatch(Transaction& transaction) const;
  Task<Status> ProcessBatch();
  // At the end of the queue, returns to the first row that lacked space, and fails with kNoSpace.
  Status RewindToRefusedRows();
  Task<Status> DeleteFromStorage(std::vector<SegmentLocation> segments) const;
  Task<Status> DeleteExtentPartition(uint64_t extent_partition, InodeId truncated_inode_id);
  Status AddGarbage(Transaction& transaction, InodeId inode_id, uint64_t garbage_bytes);

  const ShardContext& shard_;
  InodeTable& inodes_;
  GarbageHandler on_garbage_;
  // Skipping the processed rows keeps a scan from reading their tombstones.
  uint64_t next_row_id_ = 0;
  std::optional<uint64_t> first_refused_row_id_;
  bool may_have_rows_ = true;
  bool has_backlog_ = false;
  // Between the requests to two nodes. It bounds the request rate, so that batches grow with the
  // node count, and it shrinks only during a backlog. See journal/shard-cost.md.
  Duration request_interval_ = kMaxRequestInterval;
  Condition row_added_;
};

}  // namespace epochfs
