#pragma once

#include <functional>

#include "base/ids.h"
#include "base/result.h"
#include "proto/inspection.pb.h"
#include "proto/snapshot_check.pb.h"
#include "runtime/task.h"

namespace epochfs {

class MapFollower;
class RpcClient;

// The stored inodes of a file system. proto/inspection.proto has the contracts.
class InodeSource {
 public:
  virtual ~InodeSource() = default;

  virtual uint32_t GetShardCount() const = 0;
  virtual Task<Result<pb::ListInodesResponse>> ListInodes(ShardId shard_id,
                                                          uint64_t begin_inode) = 0;
  virtual Task<Result<pb::InodeDump>> DumpInode(InodeId inode_id, uint64_t cursor) = 0;
  // Dumps the partition of `split`, once it has the entries that `split` has moved.
  virtual Task<Result<pb::InodeDump>> DumpPartition(pb::DirectorySplit split, uint64_t cursor) {
    co_return co_await DumpInode(InodeId{split.partition()}, cursor);
  }
  // A source without snapshots has no such rows.
  virtual Task<Result<pb::CheckSnapshotRowsResponse>> CheckSnapshotRows(
      ShardId /*shard_id*/, pb::SnapshotRowCursor /*cursor*/) {
    co_return pb::CheckSnapshotRowsResponse();
  }
};

using InodeVisitor = std::function<Task<Status>(InodeId)>;

// Awaits `visit` for each inode that exists throughout the call, and ignores its kStale. Returns a
// time that is below the ctime of every later change.
Task<Result<int64_t>> VisitInodes(InodeSource& source, InodeVisitor visit);

// Reads from a running cluster. `map_follower` must have a map.
class ClusterInodeSource : public InodeSource {
 public:
  ClusterInodeSource(const RpcClient& rpc, MapFollower& map_follower)
      : rpc_(rpc), map_follower_(map_follower) {}

  uint32_t GetShardCount() const override;
  Task<Result<pb::ListInodesResponse>> ListInodes(ShardId shard_id, uint64_t begin_inode) override;
  Task<Result<pb::InodeDump>> DumpInode(InodeId inode_id, uint64_t cursor) override;
  Task<Result<pb::InodeDump>> DumpPartition(pb::DirectorySplit split, uint64_t cursor) override;
  Task<Result<pb::CheckSnapshotRowsResponse>> CheckSnapshotRows(
      ShardId shard_id, pb::SnapshotRowCursor cursor) override;

 private:
  const RpcClient& rpc_;
  MapFollower& map_follower_;
};

}  // namespace epochfs
