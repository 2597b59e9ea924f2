#pragma once

#include "metadata/tables/inode_table.h"
#include "shard/shard_context.h"

namespace epochfs {

// Queues the segments that were deregistered before the policy's scan_epoch, once for each such
// epoch. It journals its progress. Runs until it is cancelled.
Task<> RunCodingScans(const ShardContext& shard, InodeTable& inodes);

}  // namespace epochfs
