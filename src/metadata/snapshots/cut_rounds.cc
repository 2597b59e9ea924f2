#include "metadata/snapshots/cut_rounds.h"

#include "metadata/peers/cut_methods.h"

namespace epochfs {
namespace {

// The cut is taken within the freeze, but its response also waits for the journal.
constexpr Duration kCutTimeout = 10s;

// Calls each shard with the result of `make_request`. The first error ends the round at once.
template <typename Request, typename Response, typename MakeRequest>
Task<Result<std::vector<Response>>> RunRound(const ShardContext& shard, uint32_t shard_count,
                                             const Method<Request, Response>& method,
                                             Duration timeout, MakeRequest make_request) {
  std::vector<Response> responses(shard_count);
  Status status;
  Event failed;
  const auto call_shard = [&](ShardId shard_id) -> Task<> {
    Request request = make_request(shard_id);
    request.set_shard(ToInteger(shard_id));
    auto response = co_await CallShard(shard.rpc, shard.map_follower, shard_id, method, request,
                                       {.timeout = timeout, .hold_duration = timeout});
    if (response) {
      responses[ToInteger(shard_id)] = *std::move(response);
    } else if (status) {
      status = MakeError(response.error().code, "{} failed on shard={}: {}", method.name, shard_id,
                         response.error().message);
      failed.Set();
    }
  };
  TaskScope calls;
  for (uint32_t index = 0; index < shard_count; ++index) calls.Spawn(call_shard(ShardId{index}));
  co_await RunUntil(calls.Join(), failed.Wait());
  CO_RETURN_IF_ERROR(status);
  co_return responses;
}

}  // namespace

Task<Status> RunCutRounds(const ShardContext& shard, pb::Snapshot& snapshot) {
  const uint32_t shard_count = shard.map().shard_count();
  CO_RETURN_IF_ERROR(co_await RunRound(
      shard, shard_count, kSynchronizeWriters, kSynchronizationTimeout, [&](ShardId shard_id) {
        pb::SynchronizeWritersRequest request;
        request.set_snapshot_id(snapshot.id());
        request.set_writer_instance_id(shard.map().FindShard(shard_id)->writer_instance_id());
        return request;
      }));
  shard.runtime.ReachTracePoint("snapshot.all_synchronized");

  pb::SnapshotIdRequest freeze_request;
  freeze_request.set_snapshot_id(snapshot.id());
  CO_ASSIGN_OR_RETURN(const auto freezes,
                      co_await RunRound(shard, shard_count, kFreezeShard, kMaxFreezeDuration,
                                        [&](ShardId /*shard_id*/) { return freeze_request; }));
  snapshot.set_time_ns(shard.clock.GenerateTimestamp());
  snapshot.set_shard_count(shard_count);
  pb::CutShardRequest cut_request;
  pb::SnapshotCut& cut = *cut_request.mutable_cut();
  cut.set_snapshot_id(snapshot.id());
  cut.set_name(snapshot.name());
  cut.set_time_ns(snapshot.time_ns());
  for (const pb::FreezeShardResponse& freeze : freezes) {
    // That shard may refer to an inode on a shard that is not frozen.
    if (freeze.shard_count() > shard_count) {
      co_return MakeError(ErrorCode::kVersionMismatch, "shard_count={} has grown to {}",
                          shard_count, freeze.shard_count());
    }
    if (freeze.may_have_exclusions()) cut.set_may_have_exclusions(true);
  }
  shard.runtime.ReachTracePoint("snapshot.all_frozen");

  CO_RETURN_IF_ERROR(co_await RunRound(shard, shard_count, kCutShard, kCutTimeout,
                                       [&](ShardId /*shard_id*/) { return cut_request; }));
  shard.runtime.ReachTracePoint("snapshot.all_cut");
  co_return {};
}

}  // namespace epochfs
