#pragma once

#include <map>
#include <set>
#include <vector>

#include "inspection/inode_source.h"

namespace epochfs {

// Presents a split directory as one inode, whose pages have each entry once although it moves.
// DumpInode fails with kStale for a partition, and fills in InodeDump.partition_problems.
class WholeInodeSource : public InodeSource {
 public:
  explicit WholeInodeSource(InodeSource& source) : source_(source) {}

  uint32_t GetShardCount() const override { return source_.GetShardCount(); }
  Task<Result<pb::ListInodesResponse>> ListInodes(ShardId shard_id, uint64_t begin_inode) override {
    return source_.ListInodes(shard_id, begin_inode);
  }
  Task<Result<pb::InodeDump>> DumpInode(InodeId inode_id, uint64_t cursor) override;
  Task<Result<pb::CheckSnapshotRowsResponse>> CheckSnapshotRows(
      ShardId shard_id, pb::SnapshotRowCursor cursor) override {
    return source_.CheckSnapshotRows(shard_id, std::move(cursor));
  }

  // Returns the partitions that DumpInode was asked for, and that no split refers to.
  Task<Result<std::vector<InodeId>>> ListUnreachablePartitions();

 private:
  // Returns one page of each partition, starting with `first_page` of the directory itself.
  Task<Result<std::vector<pb::InodeDump>>> DumpPartitions(pb::InodeDump first_page,
                                                          uint64_t cursor);

  InodeSource& source_;
  std::map<InodeId, std::set<InodeId>> skipped_partitions_;  // By directory.
};

}  // namespace epochfs
