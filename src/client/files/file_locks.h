// Advisory locks. The shard holds their state; Client has the contracts.
//
// Invariant: CachedInode::lock_owners changes when a request is queued, before any suspension, and
// the shard applies an inode's requests in queue order. An unlock or a close therefore follows
// every earlier request of its owner, whether or not that request's caller still waits.
#pragma once

#include <memory>
#include <optional>

#include "client/abandoned_mutations.h"
#include "client/files/open_file.h"

namespace epochfs {

// Only the end of the instance may cancel the task.
Task<Status> SetFileLock(ShardSessions& sessions, AbandonedMutations& abandoned_mutations,
                         std::shared_ptr<OpenFile> file, pb::FileLock lock);

// Spawns in `scope` an unlock for each owner whose latest lock request used `file`.
void StartLockRemoval(ShardSessions& sessions, AbandonedMutations& abandoned_mutations,
                      const std::shared_ptr<OpenFile>& file, TaskScope& scope);

// Returns a conflict that its holder has confirmed or, with `should_wait`, waits for its end.
// pb::LockRequest describes `wait_id`.
Task<Result<std::optional<pb::FileLock>>> FindLockConflict(ShardSessions& sessions,
                                                           std::shared_ptr<OpenFile> file,
                                                           pb::FileLock lock, bool should_wait,
                                                           uint64_t wait_id = 0);

// Waits until the shard has applied the unlocks of all earlier closes.
Task<> WaitForUnlocks(Runtime& runtime, const ClientOptions& options, InodeReference inode);

}  // namespace epochfs
