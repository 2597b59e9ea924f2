// The part of `epochfs status` about snapshots.
#pragma once

#include <nlohmann/json.hpp>

#include "map/cluster_map.h"
#include "proto/snapshot_check.pb.h"
#include "rpc/rpc_client.h"

namespace epochfs {

// Returns nullopt unless the authority answers at once: the status must not wait for a shard.
Task<std::optional<pb::SnapshotTotals>> FetchSnapshotTotals(RpcClient rpc, const ClusterMap& map);

nlohmann::ordered_json DescribeSnapshotTotals(const std::optional<pb::SnapshotTotals>& totals);
// Prints nothing if there is no snapshot.
void PrintSnapshotTotals(const std::optional<pb::SnapshotTotals>& totals);

}  // namespace epochfs
