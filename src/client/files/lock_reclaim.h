#pragma once

#include "client/files/held_locks.h"
#include "client/sessions/shard_sessions.h"

namespace epochfs {

// Asks the shards to give the expired `locks` to `instance_id`, which owns `sessions`. Notifies
// `decided` once each is reclaimed or lost, and then logs the lost ones with their paths.
// If it is cancelled, a later instance can repeat it.
Task<> ReclaimExpiredLocks(HeldLocks& locks, ShardSessions& sessions, InstanceId instance_id,
                           Condition& decided);

}  // namespace epochfs
