#include "map/server/placement/group_targets.h"

namespace epochfs {
namespace {

// Groups per node of mean quota, indexed by PoolId.
constexpr std::array<double, kPoolCount> kGroupsPerNode = {64, 16, 16};
// Larger clusters get fewer groups per node, which bounds the size of the map.
constexpr double kFullDensityNodeCount = 1000;
constexpr double kMinGroupsPerNode = 10;  // Every group of a six-node cluster.
// A new group copies nothing, so the first nodes that join or return use this margin.
constexpr double kLimitFactor = 1.25;

double GetTotalTarget(PoolId pool_id, size_t node_count) {
  return kGroupsPerNode[ToInteger(pool_id)] *
         std::min(static_cast<double>(node_count), kFullDensityNodeCount);
}

double GetWeight(const pb::NodeInfo& node) { return static_cast<double>(node.quota_bytes()) + 1; }

}  // namespace

absl::flat_hash_map<NodeId, GroupLoad> ComputeGroupTargets(PoolId pool_id, const NodeList& nodes) {
  double total_weight = 0;
  for (const pb::NodeInfo* node : nodes) total_weight += GetWeight(*node);
  const double total_target = GetTotalTarget(pool_id, nodes.size());
  absl::flat_hash_map<NodeId, GroupLoad> loads;
  for (const pb::NodeInfo* node : nodes) {
    loads[NodeId{node->node_id()}].target =
        std::max(kMinGroupsPerNode, total_target * GetWeight(*node) / total_weight);
  }
  return loads;
}

size_t GetCodedGroupTarget(size_t node_count, StripeCode code) {
  return static_cast<size_t>(GetTotalTarget(PoolId::kData, node_count)) / code.fragment_count();
}

size_t GetGroupLimit(const ClusterMap& map, PoolId pool_id) {
  const size_t node_count = map.nodes().size();
  const double member_count = std::max(GetTotalTarget(pool_id, node_count),
                                       kMinGroupsPerNode * static_cast<double>(node_count));
  return static_cast<size_t>(kLimitFactor * member_count / kReplicaCount);
}

}  // namespace epochfs
