#pragma once

#include "metadata/files/stream_reclaimer.h"
#include "metadata/locks/poisoned_files.h"
#include "metadata/sessions/blocklist_barrier.h"
#include "metadata/sessions/session_table.h"

namespace epochfs {

// Ends the session of each blocklisted instance, whoever blocklisted it: stops renewing its lease,
// waits until the lease is over or the client has confirmed the eviction, poisons the files whose
// stores it may have lost under a lock, recovers its streams, and then lets its locks expire. The
// blocklist and the journaled sessions are its only state, so a takeover resumes every eviction.
class Evictor {
 public:
  Evictor(const ShardContext& shard, SessionTable& sessions, StreamReclaimer& reclaimer,
          LockTable& locks, PoisonedFiles& poisoned_files)
      : shard_(shard),
        sessions_(sessions),
        reclaimer_(reclaimer),
        locks_(locks),
        poisoned_files_(poisoned_files) {}

  static void RegisterMethods(const ShardRoutes<Evictor>& routes) {
    BlocklistBarrier::RegisterMethods(routes.Select(&Evictor::barrier_));
  }

  // Call it once the sessions, streams and locks are loaded.
  void Start();
  // Adds a warning if an eviction has waited long for storage or for another shard.
  void AddProblems(pb::ShardReport& report) const;

 private:
  void StartEvictions(const InstanceSet& blocklisted);
  Task<> EvictSession(SessionPointer session, Epoch blocklist_epoch);
  Task<Status> RemoveSessionState(Session& session, Epoch blocklist_epoch);

  const ShardContext& shard_;
  SessionTable& sessions_;
  StreamReclaimer& reclaimer_;
  LockTable& locks_;
  PoisonedFiles& poisoned_files_;
  BlocklistBarrier barrier_{shard_};
  absl::btree_map<InstanceId, TimePoint> start_times_;  // Of the evictions in progress.
  MapFollower::Subscription subscription_;
  TaskScope evictions_;
};

}  // namespace epochfs
