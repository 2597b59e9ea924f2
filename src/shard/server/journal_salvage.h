// After `node accept-loss`, parts of a shard's checkpoint and journal may be missing.
#pragma once

#include <optional>

#include "shard/journal/journal_manifest.h"
#include "shard/replica/local_replica.h"

namespace epochfs {

// Returns nullopt if `image` is complete and `replica` is not ahead of it. Otherwise brings
// `replica` to the latest state that it and the remains of `image` yield without a gap, and returns
// a new checkpoint of that state, which must replace the image. Waits for as long as a segment has
// no trusted replica. Fails if neither the checkpoint nor `replica` reaches the journal's start.
// If another server's replica is ahead of that state, asks that server to take over, and fails.
Task<Result<std::optional<SalvagedState>>> SalvageJournal(const ShardWriter& writer, RpcClient& rpc,
                                                          LocalReplica& replica,
                                                          pb::ShardImage image);

}  // namespace epochfs
