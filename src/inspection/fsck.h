#pragma once

#include "inspection/fsck_report.h"
#include "inspection/inode_source.h"

namespace epochfs {

// Checks every inode: that entries, link counts and parents agree, that all are reachable, that
// extents are consistent, and that three replicas or a stripe with valid checksums hold each
// extent. Clients may keep running. Updates `report` as it proceeds, and fails only if it cannot
// read a shard.
Task<Status> CheckFileSystem(InodeSource& source, const RpcClient& rpc, MapFollower& map_follower,
                             FsckReport& report);

}  // namespace epochfs
