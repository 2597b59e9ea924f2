#include "client/sessions/shard_sessions.h"

namespace epochfs {
namespace {

// Most responses repeat a confirmation, which is then not worth a visit of every session.
constexpr Duration kMinConfirmationGain = 100ms;

}  // namespace

ShardSessions::ShardSessions(InstanceContext& context, SessionObserver& observer)
    : context_(context),
      observer_(observer),
      subscription_(context.map_follower.Subscribe(
          [this](const MapChange& change) { HandleMapChange(change); })) {}

ShardSession& ShardSessions::GetSession(InodeId inode_id) {
  std::unique_ptr<ShardSession>& session = sessions_[GetShard(inode_id)];
  if (!session)
    session = std::make_unique<ShardSession>(context_, *this, GetShard(inode_id), observer_);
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

ShardSession* ShardSessions::FindLowestRank(
    absl::FunctionRef<bool(const ShardSession&)> is_eligible) const {
  ShardSession* best_session = nullptr;
  for (const auto& [shard_id, session] : sessions_) {
    const auto rank = session->GetHomeRank();
    if (rank && (best_session == nullptr || rank < best_session->GetHomeRank()) &&
        is_eligible(*session)) {
      best_session = session.get();
    }
  }
  return best_session;
}

const ShardSession* ShardSessions::FindHomeSession() const {
  return FindLowestRank([](const ShardSession&) { return true; });
}

ShardSession* ShardSessions::FindProxySession(const std::string& server_name) const {
  return FindLowestRank([&](const ShardSession& session) { return session.CanProxy(server_name); });
}

void ShardSessions::AddRenewals(const ShardSession& home_session, pb::PollSessionRequest& poll) {
  for (const auto& [shard_id, session] : sessions_) {
    if (session.get() != &home_session) session->AddRenewal(poll);
  }
}

void ShardSessions::ApplyRenewals(const pb::PollSessionResponse& response) {
  for (const pb::LeaseRenewal& renewal : response.renewals()) {
    if (const auto iterator = sessions_.find(ShardId{renewal.shard()}); iterator != sessions_.end())
      iterator->second->ApplyRenewal(renewal);
  }
}

void ShardSessions::ApplyConfirmationOfAllWriters(TimePoint confirmed_time,
                                                  uint64_t last_takeover_epoch) {
  if (confirmed_time < all_writers_confirmed_time_ + kMinConfirmationGain) return;
  all_writers_confirmed_time_ = confirmed_time;
  for (const auto& [shard_id, session] : sessions_)
    session->ApplyConfirmationOfAllWriters(confirmed_time, last_takeover_epoch);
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
