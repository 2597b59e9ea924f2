// Calls the active server of a shard, through failovers.
#pragma once

#include "map/map_follower.h"
#include "rpc/rpc_client.h"

namespace epochfs {

struct ShardCallOptions {
  Duration timeout = Duration::max();  // For all attempts together.
  Duration hold_duration = 0s;         // For a long poll: how long the server may hold it.
  Lane lane = Lane::kControl;
  Bytes* response_payload = nullptr;
};

// The untyped form of CallShard.
Task<Status> CallShard(const RpcClient& rpc, MapFollower& map_follower, ShardId shard_id,
                       const MethodInfo& method, const google::protobuf::MessageLite& request,
                       google::protobuf::MessageLite& response, ShardCallOptions options);

// Repeats `request`, which must be idempotent and outlive the task, after each transient error, and
// as soon as the map reassigns the shard. Returns a transient error only after options.timeout.
// If the response has a shard_epoch, the caller's map then has every shard that the server's had.
template <typename Request, typename Response>
Task<Result<Response>> CallShard(const RpcClient& rpc, MapFollower& map_follower, ShardId shard_id,
                                 const Method<Request, Response>& method, const Request& request,
                                 ShardCallOptions options = {}) {
  Response response;
  CO_RETURN_IF_ERROR(
      co_await CallShard(rpc, map_follower, shard_id, method, request, response, options));
  if constexpr (requires { response.shard_epoch(); }) {
    CO_RETURN_IF_ERROR(
        co_await map_follower.WaitForEpoch(Epoch{response.shard_epoch()}, options.timeout));
  }
  co_return response;
}

}  // namespace epochfs
