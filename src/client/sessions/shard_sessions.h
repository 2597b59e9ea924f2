#pragma once

#include <absl/container/btree_map.h>

#include <memory>
#include <vector>

#include "client/sessions/page_query_limiter.h"
#include "client/sessions/shard_session.h"

namespace epochfs {

// The sessions of one instance, created on demand.
class ShardSessions {
 public:
  ShardSessions(InstanceContext& context, SessionObserver& observer);

  // Returns the session with the shard of `inode_id`. The reference stays valid.
  ShardSession& GetSession(InodeId inode_id);
  std::vector<ShardId> ListActiveShards() const;
  Task<> CloseAll();
  PageQueryLimiter& page_queries() { return page_queries_; }

  // Returns the session whose polls renew the leases of the others, or nullptr if none is open.
  const ShardSession* FindHomeSession() const;
  // Returns the open session with the lowest home rank that can be a proxy for the shard whose
  // successor is `server_name`, or nullptr.
  ShardSession* FindProxySession(const std::string& server_name) const;
  void AddRenewals(const ShardSession& home_session, pb::PollSessionRequest& poll);
  void ApplyRenewals(const pb::PollSessionResponse& response);
  // See pb::ResponseHeader::all_writers_age_ns.
  void ApplyConfirmationOfAllWriters(TimePoint confirmed_time, uint64_t last_takeover_epoch);

 private:
  ShardSession* FindLowestRank(absl::FunctionRef<bool(const ShardSession&)> is_eligible) const;
  void HandleMapChange(const MapChange& change);

  InstanceContext& context_;
  SessionObserver& observer_;
  PageQueryLimiter page_queries_;
  absl::btree_map<ShardId, std::unique_ptr<ShardSession>> sessions_;
  TimePoint all_writers_confirmed_time_;
  MapFollower::Subscription subscription_;
};

}  // namespace epochfs
