#include "shard/shard_router.h"

namespace epochfs {
namespace {

// Longer than the takeover by a standby, and shorter than the timeouts of callers.
constexpr Duration kMaxParkingDuration = 1500ms;

}  // namespace

ShardRouter::Target::Target(ShardRouter& router, ShardId shard_id, ShardServices& services)
    : router_(router), shard_id_(shard_id), services_(services) {
  CHECK(router_.targets_.emplace(shard_id, this).second, "shard={}", shard_id);
  router_.target_added_.NotifyAll();
}

ShardRouter::Target::~Target() { router_.targets_.erase(shard_id_); }

std::unexpected<Error> ShardRouter::MakeInactiveError(ShardId shard_id) {
  return MakeError(ErrorCode::kWrongServer, "this server is not active for shard={}", shard_id);
}

Task<Status> ShardRouter::WaitForTarget(ShardId shard_id) {
  Runtime& runtime = map_follower_.runtime();
  const ClusterMap& map = map_follower_.map();
  const TimePoint deadline = runtime.GetDeadline(kMaxParkingDuration);
  while (!targets_.contains(shard_id)) {
    if (map.shard_count() > 0) CO_RETURN_IF_ERROR(map.CheckShardExists(shard_id));
    const pb::ShardAssignment* assignment = map.FindShard(shard_id);
    if (assignment == nullptr || assignment->active().name() != server_name_ ||
        !co_await runtime.WaitUntil(target_added_, deadline)) {
      co_return MakeInactiveError(shard_id);
    }
  }
  co_return {};
}

}  // namespace epochfs
