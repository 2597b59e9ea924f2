#include "map/shard_call.h"

#include "runtime/backoff.h"
#include "runtime/wait_for_first.h"

namespace epochfs {
namespace {

constexpr Duration kAttemptTimeout = 10s;
// A silent server may also be the follower's source, so another source is asked this often.
constexpr Duration kMapRefreshInterval = 1s;
// Only a probe tells a server that holds a call for long from one that has not received it.
constexpr Duration kMaxUnprobedHold = 1s;

void ReportActiveServer(const MapFollower& map_follower, ShardId shard_id) {
  map_follower.ReportLateServer(map_follower.map().FindShard(shard_id)->active().name());
}

Task<Status> FailAfterReassignment(MapFollower& map_follower, ShardId shard_id,
                                   Duration hold_duration) {
  const auto get_writer = [&] {
    return map_follower.map().FindShard(shard_id)->writer_instance_id();
  };
  Runtime& runtime = map_follower.runtime();
  const TimePoint hold_end_time = runtime.GetDeadline(hold_duration);
  TimePoint late_time =
      runtime.GetDeadline(std::min(hold_duration, kMaxUnprobedHold) + kMapRefreshInterval);
  for (const uint64_t writer = get_writer(); get_writer() == writer;) {
    if (co_await map_follower.WaitForChange(late_time - runtime.GetTime())) continue;
    if (late_time >= hold_end_time + kMapRefreshInterval) map_follower.Refresh();
    ReportActiveServer(map_follower, shard_id);
    late_time = runtime.GetDeadline(kMapRefreshInterval);
  }
  co_return MakeError(ErrorCode::kWrongServer, "shard={} was reassigned", shard_id);
}

}  // namespace

Task<Status> CallShard(const RpcClient& rpc, MapFollower& map_follower, ShardId shard_id,
                       const MethodInfo& method, const google::protobuf::MessageLite& request,
                       google::protobuf::MessageLite& response, ShardCallOptions options) {
  Runtime& runtime = rpc.runtime();
  const ClusterMap& map = map_follower.map();
  const TimePoint deadline = runtime.GetDeadline(options.timeout);
  if (map.epoch() == Epoch{}) {
    CO_RETURN_IF_ERROR(co_await map_follower.WaitForEpoch(Epoch{1}, options.timeout));
  }
  CO_RETURN_IF_ERROR(map.CheckShardExists(shard_id));
  Backoff backoff(runtime, 10ms, 250ms);
  while (true) {
    const Epoch epoch = map.epoch();
    const Address& address = map.FindShard(shard_id)->active().address();
    Status status;
    if (address.empty()) {
      status = MakeError(ErrorCode::kUnavailable, "shard={} has no server", shard_id);
    } else {
      CallOptions attempt{.timeout = std::min(options.hold_duration + kAttemptTimeout,
                                              deadline - runtime.GetTime()),
                          .lane = options.lane,
                          .response_payload = options.response_payload};
      status = co_await WaitForFirst(
          rpc.pool().Call(rpc.identity(), method, address, request, response, std::move(attempt)),
          FailAfterReassignment(map_follower, shard_id, options.hold_duration));
    }
    if (status || !IsTransientError(status.error().code)) co_return status;
    if (map.epoch() == epoch) {
      map_follower.Refresh();
      ReportActiveServer(map_follower, shard_id);
      co_await map_follower.WaitForChange(backoff.TakeNextDelay());
    }
    if (runtime.GetTime() >= deadline) co_return status;
  }
}

}  // namespace epochfs
