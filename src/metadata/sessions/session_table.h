#pragma once

#include <absl/container/btree_map.h>

#include "metadata/capabilities/capability_table.h"
#include "metadata/capabilities/grant_log.h"
#include "metadata/sessions/session.h"
#include "shard/shard_context.h"

namespace epochfs {

inline constexpr Duration kSessionLease = 10s;

// The sessions of one shard. Their ids and request results are journaled.
class SessionTable {
 public:
  using Sessions = absl::btree_map<InstanceId, SessionPointer>;

  SessionTable(const ShardContext& shard, CapabilityTable& capabilities)
      : shard_(shard), capabilities_(capabilities) {}
  ~SessionTable();

  // Restores the journaled sessions, which opens the reconnect window.
  Task<Status> LoadSessions();

  const Sessions& sessions() const { return sessions_; }
  const GrantLog& grant_log() const { return grant_log_; }
  // Returns nullptr if the instance has no session.
  SessionPointer FindSession(InstanceId instance_id) const;
  Status CheckNotBlocklisted(InstanceId instance_id) const;
  // Fails with kBlocklisted, or with kNoSession unless `session` is connected as `session_id`.
  Status CheckConnected(InstanceId instance_id, const Session* session, uint64_t session_id) const;

  // Connects the instance under a new session id, unless it is connected, and renews its lease.
  // Returns the session id.
  Result<uint64_t> OpenSession(Transaction& transaction, InstanceId instance_id,
                               const pb::OpenSessionRequest& request);
  // Journals that the client knows the session, so that a missed lease evicts it after a takeover.
  static void StoreAsEstablished(Transaction& transaction, const Session& session);
  // The lease may be stated in a response once `transaction` has succeeded.
  void RenewLease(Transaction& transaction, Session& session) const;
  // Journals how long a client has been silent if it is overdue or may delay another one, so that a
  // successor does not start its lease and its eviction timer again. Does nothing without space.
  // `tick_duration` has passed, but is not yet part of the session's idle_duration.
  void StoreSilence(Transaction& transaction, Session& session, Duration tick_duration) const;
  // Ends all but the write grants. Requires that the client has stopped using them.
  void ExpireSession(Session& session);
  // The same for a client that has only missed its lease. It may still return, so no file that it
  // may have open is deleted until it opens the session again or is evicted.
  void SuspendSession(Session& session);
  // Fails with kBusy while the session has a stream or a lock.
  Status RemoveSession(Transaction& transaction, Session& session);

 private:
  Task<> NarrowReconnectWindow();
  void StartLease(Session& session, Duration silence = {}) const;
  Session& FindOrAddSession(InstanceId instance_id);
  void ConnectSession(Session& session, uint64_t session_id, std::span<const InodeId> open_inodes);

  const ShardContext& shard_;
  CapabilityTable& capabilities_;
  Sessions sessions_;
  GrantLog grant_log_{shard_};
  TaskScope reconnect_task_;
};

}  // namespace epochfs
