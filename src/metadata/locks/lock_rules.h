// The rules for the advisory locks of one file. These functions do no I/O.
#pragma once

#include <optional>

#include "base/ids.h"
#include "base/result.h"
#include "proto/locks.pb.h"
#include "proto/stored_file.pb.h"

namespace epochfs {

inline constexpr int kMaxLocksPerFile = 8192;  // The expired locks have the same limit.

using HeldLock = pb::StoredLocks::HeldLock;

// Validates `lock`, and extends a flock lock to the whole file.
Result<HeldLock> MakeHeldLock(InstanceId instance_id, const pb::FileLock& lock);
// Returns a lock of another owner that conflicts with `requested`, or nullptr. Ignores expired
// ones.
const HeldLock* FindConflictingLock(const pb::StoredLocks& locks, const HeldLock& requested);
// Splits the owner's locks of another type around `requested`, and merges those of its type.
void ApplyLock(const HeldLock& requested, pb::StoredLocks& locks);

// Removes the locks of `instance_id`. With `expiry_time_ns`, they remain as expired locks, and
// displace the oldest ones beyond the limit.
void EndLocks(InstanceId instance_id, std::optional<int64_t> expiry_time_ns,
              pb::StoredLocks& locks);
// Returns whether it has removed any.
bool RemoveConflictingExpiredLocks(const HeldLock& requested, pb::StoredLocks& locks);
// Replaces expired locks as pb::ReclaimLocksRequest describes, once the evicted instances have no
// other locks.
Status ReclaimLocks(InstanceId instance_id, const pb::ReclaimLocksRequest& request,
                    pb::StoredLocks& locks);

}  // namespace epochfs
