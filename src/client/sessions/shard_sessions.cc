#include "client/sessions/shard_sessions.h"

namespace epochfs {

ShardSessions::ShardSessions(InstanceContext& context, SessionObserver& observer)
    : context_(context),
      observer_(observer),
      subscription_(context.map_follower.Subscribe(
          [this](const MapChange& change) { HandleMapChange(change); })) {}

ShardSession& ShardSessions::GetSession(InodeId inode_id) {
  std::unique_ptr<ShardSession>& session = sessions_[GetShard(inode_id)];
  if (!session) session = std::make_unique<ShardSession>(context_, GetShard(inode_id), observer_);
  return *session;
}

std::vector<ShardId> ShardSessions::ListActiveShards() const {
  std::vector<ShardId> shard_ids;
  for (const auto& [shard_id, session] : sessions_) {
    if (session->is_active()) shard_ids.push_back(shard_id);
  }
  return shard_ids;
}

Task<> ShardSessions::CloseAll() {
  TaskScope scope;
  for (const auto& [shard_id, session] : sessions_) scope.Spawn(session->Close());
  co_await scope.Join();
}

void ShardSessions::HandleMapChange(const MapChange& change) {
  if (change.blocklisted.Contains(context_.rpc.instance_id())) context_.evicted.Set();
  for (const ShardId shard_id : change.shard_ids) {
    if (const auto iterator = sessions_.find(shard_id); iterator != sessions_.end()) {
      iterator->second->HandleMapChange();
    }
  }
}

}  // namespace epochfs
