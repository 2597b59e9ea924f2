#include "feed/server/clock_exchange.h"

#include "feed/feed_methods.h"
#include "feed/server/feed_tables.h"
#include "map/shard_call.h"
#include "runtime/for_each.h"

namespace epochfs {
namespace {

Task<Status> ExchangeWithShard(const ShardContext& shard, ShardId peer_id, int64_t clock_ns) {
  pb::ExchangeClockRequest request;
  request.set_shard_id(ToInteger(peer_id));
  request.set_clock_ns(clock_ns);
  CO_ASSIGN_OR_RETURN(const auto response, co_await CallShard(shard.rpc, shard.map_follower,
                                                              peer_id, kExchangeClock, request));
  shard.clock.ObserveTimestamp(response.clock_ns());
  co_return {};
}

Task<Status> ExchangeWithEveryShard(const ShardContext& shard, int64_t clock_ns) {
  bool has_consumers = false;
  CO_RETURN_IF_ERROR(co_await shard.store.Execute([&](Transaction& transaction) -> Status {
    ASSIGN_OR_RETURN(const auto cursors, FeedCursorTable(transaction).ListCursors());
    has_consumers = !cursors.empty();
    return {};
  }));
  if (!has_consumers) co_return {};
  for (uint32_t index = 0; index < shard.map().shard_count();) {  // A response may add shards.
    std::vector<Task<Status>> calls;
    for (; index < shard.map().shard_count(); ++index) {
      if (ShardId{index} != shard.shard_id)
        calls.push_back(ExchangeWithShard(shard, ShardId{index}, clock_ns));
    }
    CO_RETURN_IF_ERROR(co_await WaitForAllToSucceed(std::move(calls)));
  }
  co_return {};
}

}  // namespace

Task<Status> CollectClocks(const ShardContext& shard) {
  return ExchangeWithEveryShard(shard, /*clock_ns=*/0);
}

Task<Status> PublishClock(const ShardContext& shard) {
  return ExchangeWithEveryShard(shard, shard.clock.latest_ns());
}

Task<> CollectClocksForTakeover(const ShardContext& shard) {
  TaskScope calls;
  for (uint32_t index = 0; index < shard.map().shard_count(); ++index) {
    if (ShardId{index} == shard.shard_id) continue;
    calls.Spawn([&shard, index]() -> Task<> {
      std::ignore = co_await ExchangeWithShard(shard, ShardId{index}, /*clock_ns=*/0);
    });
  }
  co_await calls.Join();
}

Task<Result<pb::ExchangeClockResponse>> AnswerClockExchange(
    const ShardContext& shard, const pb::ExchangeClockRequest& request) {
  shard.clock.ObserveTimestamp(request.clock_ns());
  CO_RETURN_IF_ERROR(co_await shard.store.Execute([&](Transaction& transaction) -> Status {
    if (request.clock_ns() == 0) return {};  // Still proves that no successor has taken over.
    RETURN_IF_ERROR(transaction.ReserveOverwriteSpace());
    transaction.AllocateId();  // Every journal batch has the clock.
    return {};
  }));
  pb::ExchangeClockResponse response;
  response.set_clock_ns(shard.clock.latest_ns());
  response.set_shard_epoch(shard.map().shard_epoch());
  co_return response;
}

}  // namespace epochfs
