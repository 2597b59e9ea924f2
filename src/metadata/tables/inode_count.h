// The number of one shard's inodes, without the partitions of directories, in total and by quota.
// It changes in the same transaction as they do. It exists from feature level 2 on, because 0.2.0
// would not update it.
#pragma once

#include "proto/stored_inode.pb.h"
#include "shard/shard_context.h"

namespace epochfs {

// Call with 1 for a new inode, with -1 for a deleted one, and with both around a change of its
// quota. It returns no kRetry, because a body that missed the cache runs again in any case.
void ChangeInodeCount(Transaction& transaction, const pb::StoredInode& inode, int64_t delta);
// Returns nullopt until CountExistingInodes has ended.
Result<std::optional<uint64_t>> LoadInodeCount(Transaction& transaction);
// Waits for the feature level, and adds the inodes from before it. It resumes after a failover.
Task<> CountExistingInodes(const ShardContext& shard);

}  // namespace epochfs
