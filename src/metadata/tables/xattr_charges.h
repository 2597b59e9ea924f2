// What large extended attributes add to the quotas of their inode. The charges have rows of their
// own, because release 0.3.0 would not update them: a shard corrects them at each activation.
#pragma once

#include "proto/stored_inode.pb.h"
#include "shard/shard_context.h"

namespace epochfs {

// Of names and values. Like the inode itself, they count only against the limit of files.
inline constexpr uint64_t kUnchargedXattrBytes = 4 * kKiB;

// Charges the attributes that `inode` has now, if `admit` accepts the bytes that this adds. The
// caller then writes `inode`.
Status ChargeXattrs(Transaction& transaction, pb::StoredInode& inode,
                    absl::FunctionRef<Status(int64_t added_bytes)> admit);

// These two return no kRetry, because a body that missed the cache runs again in any case.

// Moves the charge after a change of the owner or the quota.
void MoveXattrCharge(Transaction& transaction, const pb::StoredInode& inode);
void ReleaseXattrCharge(Transaction& transaction, const pb::StoredInode& inode);

// Returns this shard's sum for the quota of a directory or a user.
Result<int64_t> LoadXattrBytes(Transaction& transaction, uint64_t quota_id);

// Compares each charge with its inode, once.
Task<> CorrectXattrCharges(const ShardContext& shard);

}  // namespace epochfs
