#include "shard/shard_router.h"

#include "shard/journal/journal_writer.h"

namespace epochfs {
namespace {

// Longer than the takeover by a standby, and shorter than the timeouts of callers.
constexpr Duration kMaxParkingDuration = 1500ms;
// Callers repeat a request every few seconds, and each copy waits in memory for the journal.
constexpr Duration kMaxAcceptedStall = 15s;

}  // namespace

ShardRouter::Target::Target(ShardRouter& router, ShardId shard_id, ShardServices& services,
                            const JournalWriter& journal)
    : router_(router), shard_id_(shard_id), services_(services), journal_(journal) {
  CHECK(router_.targets_.emplace(shard_id, this).second, "shard={}", shard_id);
  router_.target_added_.NotifyAll();
}

ShardRouter::Target::~Target() {
  router_.targets_.erase(shard_id_);
  while (!handlers_.empty())
    handlers_.pop_back_and_dispose(std::mem_fn(&RunningHandler::CancelTask));
  cancelled_.NotifyAll();
}

bool ShardRouter::Target::IsAcceptingRequests() const {
  return journal_.GetPendingDuration() < kMaxAcceptedStall;
}

bool ShardRouter::IsAcceptingRequests(ShardId shard_id) const {
  const auto entry = targets_.find(shard_id);
  return entry != targets_.end() && entry->second->IsAcceptingRequests();
}

std::unexpected<Error> ShardRouter::MakeInactiveError(ShardId shard_id) {
  return MakeError(ErrorCode::kWrongServer, "this server is not active for shard={}", shard_id);
}

Task<Status> ShardRouter::WaitForTarget(ShardId shard_id) {
  Runtime& runtime = map_follower_.runtime();
  const ClusterMap& map = map_follower_.map();
  const TimePoint deadline = runtime.GetDeadline(kMaxParkingDuration);
  while (!IsAcceptingRequests(shard_id)) {
    const pb::ShardAssignment* assignment = map.FindShard(shard_id);
    if (assignment == nullptr || assignment->active().name() != server_name_ ||
        !co_await runtime.WaitUntil(target_added_, deadline)) {
      co_return MakeInactiveError(shard_id);
    }
  }
  co_return {};
}

}  // namespace epochfs
