#pragma once

#include "metadata/files/lock_table.h"
#include "metadata/files/stream_reclaimer.h"
#include "metadata/sessions/session_table.h"

namespace epochfs {

// Ends the session of each blocklisted instance, whoever blocklisted it: stops renewing its lease,
// waits until the lease is over or the client has confirmed the eviction, recovers its streams, and
// then removes its locks. The blocklist and the journaled sessions are its only state, so a
// takeover resumes every eviction.
class Evictor {
 public:
  Evictor(const ShardContext& shard, SessionTable& sessions, StreamReclaimer& reclaimer,
          LockTable& locks)
      : shard_(shard), sessions_(sessions), reclaimer_(reclaimer), locks_(locks) {}

  // Call it once the sessions, streams and locks are loaded.
  void Start();
  // Adds a warning if an eviction has waited for storage for long.
  void AddProblems(pb::ShardReport& report) const;

 private:
  void StartEvictions(const InstanceSet& blocklisted);
  Task<> EvictSession(SessionPointer session, Epoch blocklist_epoch);
  Task<Status> RemoveSessionState(Session& session, Epoch blocklist_epoch);

  const ShardContext& shard_;
  SessionTable& sessions_;
  StreamReclaimer& reclaimer_;
  LockTable& locks_;
  absl::btree_map<InstanceId, TimePoint> start_times_;  // Of the evictions in progress.
  MapFollower::Subscription subscription_;
  TaskScope evictions_;
};

}  // namespace epochfs
