#pragma once

#include "proto/snapshot.pb.h"
#include "shard/shard_context.h"

namespace epochfs {

// Runs the three rounds that cut every shard for the pending `snapshot`, and sets its time and
// shard_count. After an error, some shards may be frozen or have the cut, so it must be deleted.
Task<Status> RunCutRounds(const ShardContext& shard, pb::Snapshot& snapshot);

}  // namespace epochfs
