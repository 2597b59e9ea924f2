// The bytes and inodes that each user owns on one shard. A user's row changes in the same
// transaction as the inodes that it sums, so it is exact after any failover or rollback. The rows
// exist from feature level 2 on, because 0.2.0 would not update them.
//
// A count compares the rows with the inodes, beside any changes. At its start, all of a row is
// unverified. The count subtracts each inode from that, and a change of an inode that it has yet to
// read adds to it. What remains at the end is the row's error. The first count starts from empty
// rows, and repairs them.
#pragma once

#include "proto/quota.pb.h"
#include "proto/stored_inode.pb.h"
#include "shard/shard_context.h"

namespace epochfs {

enum class InodeChange : uint8_t { kCreation, kUpdate, kDeletion };

// These two return no kRetry, because a body that missed the cache runs again in any case.

// Call before the row of `inode` is written or deleted. Charges the difference to the stored row.
void ChargeOwner(Transaction& transaction, const pb::Attributes& inode, InodeChange change);
// Call with 1 when a creation is prepared, and with -1 when it is committed or aborted.
void ChargePendingCreation(Transaction& transaction, uint32_t uid, int64_t delta);

// Fails with kBusy until the first count has ended.
Result<pb::ListUserUsageResponse> ListUserUsage(Transaction& transaction, uint64_t begin_uid);

// Starts or continues a count, by one page of inodes. Unless `may_start_again`, it does nothing
// after the first count. Calls must not overlap.
Task<Result<pb::VerifyUserUsageResponse>> ContinueUserCount(const ShardContext& shard,
                                                            bool may_start_again,
                                                            bool should_repair);

}  // namespace epochfs
