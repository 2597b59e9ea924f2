#include "inspection/inode_source.h"

#include "map/shard_call.h"
#include "protocol/directory_partition.h"
#include "protocol/inspection_methods.h"
#include "runtime/for_each.h"

namespace epochfs {
namespace {

constexpr Duration kTimeout = 60s;
constexpr ShardCallOptions kCallOptions{.timeout = kTimeout};
constexpr size_t kShardConcurrency = 32;
constexpr size_t kInodeConcurrency = 16;

// Visits the inodes before `end_inode` on its shard. The bound ends the scan of a growing shard.
Task<Status> VisitShard(InodeSource& source, InodeId end_inode, const InodeVisitor& visit) {
  const auto visit_inode = [&](uint64_t inode) -> Task<Status> {
    const Status status = co_await visit(InodeId{inode});
    co_return HasErrorCode(status, ErrorCode::kStale) ? Status() : status;
  };
  for (uint64_t begin_inode = 0; InodeId{begin_inode} < end_inode;) {
    CO_ASSIGN_OR_RETURN(const auto listing,
                        co_await source.ListInodes(GetShard(end_inode), begin_inode));
    if (listing.inodes().empty()) break;
    CO_RETURN_IF_ERROR(
        co_await ForEachConcurrently(listing.inodes(), kInodeConcurrency, visit_inode));
    begin_inode = *listing.inodes().rbegin() + 1;
  }
  co_return {};
}

}  // namespace

Task<Result<int64_t>> VisitInodes(InodeSource& source, InodeVisitor visit) {
  std::vector<InodeId> end_inodes;
  int64_t scan_start_ns = INT64_MAX;
  for (uint32_t index = 0; index < source.GetShardCount(); ++index) {
    CO_ASSIGN_OR_RETURN(const auto listing, co_await source.ListInodes(ShardId{index}, 0));
    scan_start_ns = std::min(scan_start_ns, listing.clock_ns());
    end_inodes.push_back(InodeId{listing.end_inode()});
  }
  CO_RETURN_IF_ERROR(co_await ForEachConcurrently(
      end_inodes, kShardConcurrency,
      [&](InodeId end_inode) { return VisitShard(source, end_inode, visit); }));
  co_return scan_start_ns;
}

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

Task<Result<pb::CheckSnapshotRowsResponse>> ClusterInodeSource::CheckSnapshotRows(
    ShardId shard_id, pb::SnapshotRowCursor cursor) {
  if (map_follower_.map().feature_level() < FeatureLevel::kLevel2)
    co_return pb::CheckSnapshotRowsResponse();
  pb::CheckSnapshotRowsRequest request;
  request.set_shard(ToInteger(shard_id));
  *request.mutable_cursor() = std::move(cursor);
  // A page needs up to a thousand disk reads in sequence.
  CO_ASSIGN_OR_RETURN(auto page,
                      co_await CallShard(rpc_, map_follower_, shard_id, kCheckSnapshotRows, request,
                                         {.timeout = kTimeout, .hold_duration = kTimeout}));
  CO_RETURN_IF_ERROR(co_await map_follower_.WaitForEpoch(Epoch{page.epoch()}, kTimeout));
  co_return page;
}

}  // namespace epochfs
