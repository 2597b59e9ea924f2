#pragma once

#include "shard/shard_context.h"

namespace epochfs {

// Prepares an added shard for its first request. Has no effect on any other shard, or a second
// time.
//
// It waits until every older shard has applied the map that has this one, so no server or client
// meets one of its inodes without knowing the shard. It then copies the consumers of shard 0. A
// registration or deregistration that the copy misses gets that map's epoch in shard 0's reply, and
// FeedClient repeats it here.
Task<Status> JoinOlderShards(const ShardContext& shard);

}  // namespace epochfs
