// Requests for advisory locks. The shard holds their state; Client has the contracts.
//
// Invariant: HeldLocks::Owner::handle changes when a request is queued, before any suspension, and
// an inode's requests run in queue order. An unlock or a close therefore follows every earlier
// request of its owner, whether or not that request's caller still waits. The queue outlives an
// eviction, because an unlock can end the fence of the next instance.
#pragma once

#include <memory>
#include <optional>

#include "client/files/held_locks.h"
#include "client/files/open_file.h"

namespace epochfs {

class ClientInstance;
class InstanceSupervisor;

// Only the end of the client may cancel the task. An unlock also accepts the `handle` of an evicted
// instance.
Task<Status> SetFileLock(InstanceSupervisor& supervisor, FileHandle handle, pb::FileLock lock);

// Sends one SetLock request, and records nothing.
Task<Status> SendLockChange(ShardSessions& sessions, const HeldLocks::Owner& owner,
                            const pb::FileLock& lock);

// Returns a conflict that its holder has confirmed or, with `should_wait`, waits for its end.
// pb::LockRequest describes `wait_id`.
Task<Result<std::optional<pb::FileLock>>> FindLockConflict(ShardSessions& sessions,
                                                           std::shared_ptr<OpenFile> file,
                                                           pb::FileLock lock, bool should_wait,
                                                           uint64_t wait_id = 0);

// FindLockConflict with `should_wait`.
Task<Status> WaitForLockRelease(ClientInstance& instance, std::shared_ptr<OpenFile> file,
                                pb::FileLock lock, uint64_t wait_id);

// Waits until the shard has applied the unlocks of all earlier closes.
Task<> WaitForUnlocks(Runtime& runtime, const ClientOptions& options, const HeldLocks& locks,
                      InodeId inode_id);

}  // namespace epochfs
