#include "inspection/inode_source.h"

#include "map/shard_call.h"
#include "protocol/directory_partition.h"
#include "protocol/inspection_methods.h"

namespace epochfs {
namespace {

constexpr Duration kTimeout = 60s;
constexpr ShardCallOptions kCallOptions{.timeout = kTimeout};

}  // namespace

uint32_t ClusterInodeSource::GetShardCount() const { return map_follower_.map().shard_count(); }

Task<Result<pb::ListInodesResponse>> ClusterInodeSource::ListInodes(ShardId shard_id,
                                                                    uint64_t begin_inode) {
  pb::ListInodesRequest request;
  request.set_shard(ToInteger(shard_id));
  request.set_begin_inode(begin_inode);
  co_return co_await CallShard(rpc_, map_follower_, shard_id, kListInodes, request, kCallOptions);
}

Task<Result<pb::InodeDump>> ClusterInodeSource::DumpInode(InodeId inode_id, uint64_t cursor) {
  return DumpPartition(MakeRootSplit(inode_id), cursor);
}

Task<Result<pb::InodeDump>> ClusterInodeSource::DumpPartition(pb::DirectorySplit split,
                                                              uint64_t cursor) {
  const InodeId inode_id{split.partition()};
  const ShardId shard_id = GetShard(inode_id);
  if (ToInteger(shard_id) >= GetShardCount()) {
    co_return MakeError(ErrorCode::kStale, "inode={} belongs to no shard", inode_id);
  }
  pb::DumpInodeRequest request;
  request.set_shard(ToInteger(shard_id));
  request.set_inode(ToInteger(inode_id));
  request.set_cursor(cursor);
  request.set_min_received_cookie(split.moved_cookie());
  auto dump = co_await CallShard(rpc_, map_follower_, shard_id, kDumpInode, request, kCallOptions);
  if (dump && !dump->extents().empty()) {
    CO_RETURN_IF_ERROR(co_await map_follower_.WaitForEpoch(Epoch{dump->epoch()}, kTimeout));
  }
  co_return dump;
}

}  // namespace epochfs
