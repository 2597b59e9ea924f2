#pragma once

#include "inspection/fsck_report.h"
#include "map/map_follower.h"
#include "rpc/rpc_client.h"

namespace epochfs {

// Reports each segment that one shard's clones use, but that its own shard may delete.
Task<Status> CheckSharedSegments(const RpcClient& rpc, MapFollower& map_follower,
                                 FsckReport& report);

}  // namespace epochfs
