// A pass over one shard's inodes, beside any changes, for a sum that each change also updates. Its
// position is a row of the shard, so it resumes after a failover.
#pragma once

#include "proto/stored_inode.pb.h"
#include "shard/shard_context.h"

namespace epochfs {

struct InodeScan {
  bool is_complete() const { return begin_inode >= end_inode; }
  // Returns whether the scan has yet to read `inode`. It then sees the effect of every change.
  bool IsPending(uint64_t inode) const { return inode >= begin_inode && inode < end_inode; }

  uint64_t value = 0;  // Defined by the owner of the row.
  uint64_t begin_inode = 0;
  uint64_t end_inode = 0;
  // The owner increments it for each new inode that IsPending. A prepared transaction may have
  // taken an id before the scan.
  uint64_t late_creation_count = 0;
};

Result<std::optional<InodeScan>> LoadInodeScan(Transaction& transaction, Partition partition);
void StoreInodeScan(Transaction& transaction, Partition partition, const InodeScan& scan);
// Stores a scan of the inodes that exist now.
void StartInodeScan(Transaction& transaction, Partition partition, ShardId shard_id,
                    uint64_t value);

// Runs in the transaction that advances the scan, and may change its value.
using InodeScanVisitor = void (*)(Transaction&, const pb::StoredInode&, InodeScan&);

// Visits the next page of inodes, except partitions of directories. Returns true instead if the
// scan is complete. Calls for one `partition` must not overlap.
Task<Result<bool>> ScanNextInodes(const ShardContext& shard, Partition partition,
                                  InodeScanVisitor visitor);

// Waits for feature level 2, and then repeats `count_next_page` until it returns true.
Task<> RunInitialCount(const ShardContext& shard,
                       std::function<Task<Result<bool>>()> count_next_page);

}  // namespace epochfs
