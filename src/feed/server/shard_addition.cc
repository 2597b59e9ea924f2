#include "feed/server/shard_addition.h"

#include "feed/feed_methods.h"
#include "feed/server/feed_tables.h"
#include "map/shard_call.h"

namespace epochfs {
namespace {

// Returns the status of shard 0, once each shard from before `creation_epoch` has that epoch.
Task<Result<pb::FeedStatus>> AnnounceShard(const ShardContext& shard, uint64_t creation_epoch) {
  pb::FeedStatus status;
  pb::GetFeedStatusRequest request;
  request.set_min_epoch(creation_epoch);
  for (uint32_t index = ToInteger(shard.shard_id); index-- > 0;) {
    if (shard.map().FindShard(ShardId{index})->creation_epoch() == creation_epoch) continue;
    request.set_shard_id(index);
    CO_ASSIGN_OR_RETURN(status, co_await CallShard(shard.rpc, shard.map_follower, ShardId{index},
                                                   kGetFeedStatus, request));
    shard.clock.ObserveTimestamp(status.clock_ns());  // Covers the earlier calls of PublishClock.
  }
  co_return status;
}

}  // namespace

Task<Status> JoinOlderShards(const ShardContext& shard) {
  const uint64_t creation_epoch = shard.map().FindShard(shard.shard_id)->creation_epoch();
  if (creation_epoch == 0) co_return {};
  bool has_joined = false;
  CO_RETURN_IF_ERROR(co_await shard.store.Execute([&](Transaction& transaction) -> Status {
    ASSIGN_OR_RETURN(has_joined, FeedCursorTable(transaction).HasInheritedCursors());
    return {};
  }));
  if (has_joined) co_return {};

  shard.runtime.ReachTracePoint("shard_addition.activated");
  CO_ASSIGN_OR_RETURN(const pb::FeedStatus status, co_await AnnounceShard(shard, creation_epoch));
  shard.runtime.ReachTracePoint("shard_addition.cursors_fetched");
  CO_RETURN_IF_ERROR(co_await shard.store.Execute([&](Transaction& transaction) -> Status {
    FeedCursorTable(transaction).InheritCursors(status);
    return {};
  }));
  shard.runtime.ReachTracePoint("shard_addition.cursors_stored");
  co_return {};
}

}  // namespace epochfs
