// Reads and verifies the shards' usage by user. All of it needs feature level 2.
#pragma once

#include <map>

#include "inspection/fsck_report.h"
#include "map/map_follower.h"
#include "proto/quota.pb.h"
#include "rpc/rpc_client.h"

namespace epochfs {

using UserTotals = std::map<uint32_t, pb::UserUsage>;  // By uid.

void AddInodeToTotals(const pb::Attributes& inode, UserTotals& totals);

// Sums all shards. Fails with kBusy while one is counting its inodes after an upgrade.
Task<Result<UserTotals>> FetchUserTotals(const RpcClient& rpc, MapFollower& map_follower);

// Has a shard compare its usage with its inodes, and returns a description of each difference.
Task<Result<std::vector<std::string>>> VerifyUserTotals(const RpcClient& rpc,
                                                        MapFollower& map_follower, ShardId shard_id,
                                                        bool should_repair);

// Reports the wrong totals. A shard whose usage equals `inode_totals`, the sums of a walk beside
// any changes, is spared the exact comparison.
Task<Status> CheckUserTotals(const RpcClient& rpc, MapFollower& map_follower,
                             std::map<ShardId, UserTotals> inode_totals, FsckReport& report);

}  // namespace epochfs
