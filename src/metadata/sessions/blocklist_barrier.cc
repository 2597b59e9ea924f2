#include "metadata/sessions/blocklist_barrier.h"

#include "metadata/peers/cross_shard_methods.h"
#include "protocol/lock_methods.h"
#include "runtime/for_each.h"

namespace epochfs {
namespace {

constexpr Duration kEpochTimeout = 2s;  // The caller then repeats its request.

}  // namespace

void BlocklistBarrier::RegisterMethods(const ShardRoutes<BlocklistBarrier>& routes) {
  routes.Add(lock_methods::kConfirmEpoch, &BlocklistBarrier::ConfirmEpoch);
}

Task<Status> BlocklistBarrier::WaitForAllShards(Epoch epoch) {
  const Semaphore::Permit permit = co_await mutex_.Acquire();
  if (confirmed_epoch_ >= epoch) co_return {};
  const Epoch current_epoch = shard_.map().epoch();
  std::vector<Task<Status>> waits;
  for (const pb::ShardAssignment& assignment : shard_.map().shards()) {
    const ShardId shard_id{assignment.shard_id()};
    if (shard_id != shard_.shard_id) waits.push_back(WaitForShard(shard_id, current_epoch));
  }
  CO_RETURN_IF_ERROR(co_await WaitForAllToSucceed(std::move(waits)));
  confirmed_epoch_ = current_epoch;
  co_return {};
}

std::optional<ShardId> BlocklistBarrier::FindAwaitedShard() const {
  if (awaited_shard_ids_.empty()) return std::nullopt;
  return *awaited_shard_ids_.begin();
}

Task<Result<pb::ConfirmEpochResponse>> BlocklistBarrier::ConfirmEpoch(
    CallContext& /*call*/, const pb::ConfirmEpochRequest& request) {
  CO_RETURN_IF_ERROR(
      co_await shard_.map_follower.WaitForEpoch(Epoch{request.epoch()}, kEpochTimeout));
  co_return pb::ConfirmEpochResponse();
}

Task<Status> BlocklistBarrier::WaitForShard(ShardId shard_id, Epoch epoch) {
  pb::ConfirmEpochRequest request;
  request.set_epoch(ToInteger(epoch));
  awaited_shard_ids_.insert(shard_id);
  const auto response =
      co_await CallPeerShard(shard_, shard_id, lock_methods::kConfirmEpoch, request);
  awaited_shard_ids_.erase(shard_id);
  // A server of 0.2.0 lacks the method.
  if (response || response.error().code == ErrorCode::kUnsupported) co_return {};
  co_return std::unexpected(response.error());
}

}  // namespace epochfs
