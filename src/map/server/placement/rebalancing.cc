#include "map/server/placement/rebalancing.h"

#include <absl/container/flat_hash_map.h>

#include "base/metrics.h"

namespace epochfs {
namespace {

constexpr double kMinUtilizationGap = 0.2;

const Counter kMoveCount("epochfs_map_rebalancing_moves_total",
                         "Group members moved to a less utilized node.");

struct NodeUtilization {
  const pb::NodeInfo* node;
  double data_bytes;

  double GetUtilization(double added_bytes = 0) const {
    return (data_bytes + added_bytes) / static_cast<double>(node->quota_bytes());
  }
};

uint64_t GetGroupBytes(const pb::StorageReport& report, GroupId group_id) {
  const auto index =
      std::ranges::find(report.group_ids(), ToInteger(group_id)) - report.group_ids().begin();
  return index < report.group_bytes_size() ? report.group_bytes(static_cast<int>(index)) : 0;
}

// Each move narrows the gap between the two nodes without reversing it, so the moves end.
void MoveGroup(Runtime& runtime, MapEditor& editor, const UsageTracker& usage,
               const NodeUtilization& source, const NodeUtilization& destination) {
  const NodeId source_id{source.node->node_id()};
  std::vector<std::pair<const ReplicaGroup*, size_t>> candidates;
  for (const ReplicaGroup& group : editor.map().groups(PoolId::kData)) {
    const std::optional<size_t> index = group.FindMemberIndex(source_id);
    if (!index) continue;
    const auto group_bytes =
        static_cast<double>(GetGroupBytes(usage.GetReport(source_id), group.group_id));
    if (group_bytes > 0 &&
        destination.GetUtilization(group_bytes) <= source.GetUtilization(-group_bytes) &&
        group.AreAllMembersTrusted() &&
        CanReplaceMember(editor.map(), group, *index, *destination.node)) {
      candidates.emplace_back(&group, *index);
    }
  }
  if (candidates.empty()) return;
  const auto [group, index] = candidates[runtime.GetRandom(candidates.size())];
  runtime.ReachTracePoint("map.group_rebalanced");
  kMoveCount.Increment();
  ReplaceMember(editor, *group, index, NodeId{destination.node->node_id()});
}

}  // namespace

void RebalanceData(Runtime& runtime, MapEditor& editor, const UsageTracker& usage) {
  const ClusterMap& map = editor.map();
  const std::span<const ReplicaGroup> groups = map.groups(PoolId::kData);
  const bool is_degraded = std::ranges::any_of(groups, [&](const ReplicaGroup& group) {
    return map.CountAvailableReplicas(group) < kReplicaCount;
  });
  // In a small cluster each move retires a duplicate group; this bounds their count.
  const size_t retired_count = std::ranges::count_if(groups, &ReplicaGroup::is_retired);
  if (is_degraded || retired_count > groups.size() / 2 || !usage.HasAllReports(map)) return;

  std::vector<NodeUtilization> nodes;
  for (const auto& [node_id, node] : map.nodes()) {
    if (node.is_up() && node.membership() == pb::NodeInfo::IN && node.quota_bytes() > 0) {
      nodes.push_back(
          {.node = &node,
           .data_bytes = static_cast<double>(usage.GetNodePoolBytes(node_id, PoolId::kData))});
    }
  }
  std::ranges::sort(nodes, {}, [](const auto& entry) {
    return std::pair(entry.GetUtilization(), entry.node->node_id());
  });
  for (size_t index = 0; index < nodes.size() / 2; ++index) {
    const NodeUtilization& source = nodes[nodes.size() - 1 - index];
    const NodeUtilization& destination = nodes[index];
    if (source.GetUtilization() - destination.GetUtilization() <= kMinUtilizationGap) break;
    if (!destination.node->is_full()) MoveGroup(runtime, editor, usage, source, destination);
  }
}

}  // namespace epochfs
