// How many replica groups a node and a pool should have.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "map/server/placement/placement_rules.h"

namespace epochfs {

// A node's active groups in one pool.
struct GroupLoad {
  double target = 0;
  int group_count = 0;

  double GetRatio(int added_count = 0) const { return (group_count + added_count) / target; }
};

// Returns a load for each of `nodes`, with a target proportional to its quota and a count of 0.
absl::flat_hash_map<NodeId, GroupLoad> ComputeGroupTargets(PoolId pool_id, const NodeList& nodes);

// The number of groups, retired ones included, from which the pool moves its groups to the nodes
// that have too few, instead of creating more. It depends only on the count of nodes.
size_t GetGroupLimit(const ClusterMap& map, PoolId pool_id);

// The number of active coded groups for `node_count` nodes.
size_t GetCodedGroupTarget(size_t node_count, StripeCode code);

}  // namespace epochfs
