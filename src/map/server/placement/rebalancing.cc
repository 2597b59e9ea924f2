#include "map/server/placement/rebalancing.h"

#include <absl/container/flat_hash_set.h>

#include <ranges>

#include "base/metrics.h"
#include "map/server/placement/group_targets.h"

namespace epochfs {
namespace {

constexpr double kMinUtilizationGap = 0.2;
// Coded data is cold, so no deletion or new write narrows a gap.
constexpr double kMinCodedUtilizationGap = 0.05;
// A node gets groups while its count, relative to its target, is below this fraction of the mean.
constexpr double kMinRelativeLoad = 0.9;
// Bounds the time of a round: a node for which no move exists costs a scan of the pool.
constexpr int kMaxUnservedNodeCount = 2;

const Counter kMoveCount("epochfs_map_rebalancing_moves_total",
                         "Group members moved to a node with fewer bytes or groups.");

// One round in one pool. A node is the source of at most one move.
class PoolBalancer {
 public:
  PoolBalancer(Runtime& runtime, MapEditor& editor, const UsageTracker& usage, PoolId pool_id)
      : runtime_(runtime), editor_(editor), usage_(usage), pool_id_(pool_id) {
    NodeList pool_nodes = editor.map().ListPoolNodes(pool_id);
    std::erase_if(pool_nodes, [](const pb::NodeInfo* node) {
      return !node->is_up() || node->membership() != pb::NodeInfo::IN || node->quota_bytes() == 0;
    });
    const auto loads = ComputeGroupTargets(pool_id, pool_nodes);
    for (const pb::NodeInfo* info : pool_nodes) {
      const NodeId node_id{info->node_id()};
      indexes_[node_id] = nodes_.size();
      nodes_.push_back({.node_id = node_id,
                        .info = info,
                        .used_bytes = static_cast<double>(usage.GetNodePoolBytes(node_id, pool_id)),
                        .load = loads.at(node_id)});
      nodes_.back().groups.reserve(static_cast<size_t>(2 * nodes_.back().load.target));
    }
    for (const ReplicaGroup& group : editor.map().groups(pool_id)) AddGroup(group);
    if (pool_id != PoolId::kData) return;
    for (const ReplicaGroup& group : editor.map().coded_groups()) AddGroup(group);
  }

  // Returns whether it has moved a group.
  bool BalanceBytes() {
    const std::vector<Node*> nodes =
        SortNodes([](const Node& node) { return node.GetUtilization(); });
    bool has_moved = false;
    for (size_t index = 0; index < nodes.size() / 2; ++index) {
      Node& source = *nodes[nodes.size() - 1 - index];
      Node& destination = *nodes[index];
      const double gap = source.GetUtilization() - destination.GetUtilization();
      if (gap <= kMinCodedUtilizationGap) break;
      const ReplicaGroup* group = ChooseGroup(source, destination, [&](const auto& candidate) {
        return (candidate.is_coded() || gap > kMinUtilizationGap) &&
               GetGroupBytes(source, candidate) > 0;
      });
      if (group == nullptr) continue;
      MoveGroup(*group, source, destination);
      has_moved = true;
    }
    return has_moved;
  }

  void BalanceCounts() {
    const std::vector<Node*> nodes =
        SortNodes([](const Node& node) { return node.load.GetRatio(); });
    GroupLoad total;
    for (const Node* node : nodes) {
      total.target += node->load.target;
      total.group_count += node->load.group_count;
    }
    const double min_ratio = kMinRelativeLoad * total.GetRatio();
    int unserved_count = 0;
    for (Node* node : nodes) {
      if (node->load.GetRatio() >= min_ratio || !IsNodeWritable(*node->info, pool_id_)) continue;
      if (!MoveGroupsTo(*node, min_ratio, nodes) && ++unserved_count == kMaxUnservedNodeCount)
        break;
    }
  }

 private:
  struct Node {
    NodeId node_id;
    const pb::NodeInfo* info;
    double used_bytes;
    GroupLoad load;
    std::vector<const ReplicaGroup*> groups;  // They refer into the map, so they show each edit.
    bool is_source = false;

    double GetUtilization(double added_bytes = 0) const {
      return (used_bytes + added_bytes) / static_cast<double>(info->quota_bytes());
    }
  };

  void AddGroup(const ReplicaGroup& group) {
    for (const NodeId node_id : group.node_ids) {
      const auto index = indexes_.find(node_id);
      if (index == indexes_.end()) continue;
      nodes_[index->second].groups.push_back(&group);
      if (!group.is_retired && !group.is_coded()) ++nodes_[index->second].load.group_count;
    }
  }

  // Requires that `node` is a member.
  double GetGroupBytes(const Node& node, const ReplicaGroup& group) const {
    const GroupId storage_id = group.GetStorageId(group.FindMemberIndex(node.node_id).value_or(0));
    return static_cast<double>(usage_.GetStoredBytes(node.node_id, storage_id));
  }

  std::vector<Node*> SortNodes(absl::FunctionRef<double(const Node&)> get_key) {
    std::vector<Node*> nodes;
    nodes.reserve(nodes_.size());
    for (Node& node : nodes_) nodes.push_back(&node);
    std::ranges::sort(nodes, {},
                      [&](const Node* node) { return std::pair(get_key(*node), node->node_id); });
    return nodes;
  }

  // Takes one group from each of the last of `nodes`: an active one that the source can spare, or a
  // retired one, which becomes active. Returns whether it found any.
  bool MoveGroupsTo(Node& destination, double min_ratio, const std::vector<Node*>& nodes) {
    const auto is_in_pool = [&](NodeId node_id) { return indexes_.contains(node_id); };
    int move_count = 0;
    for (Node* source : std::views::reverse(nodes)) {
      if (move_count == kMaxIncomingGroupCount || destination.load.GetRatio() >= min_ratio) break;
      if (source->is_source || source->load.GetRatio() <= destination.load.GetRatio()) continue;
      const bool has_surplus = source->load.GetRatio(-1) >= destination.load.GetRatio(1);
      const ReplicaGroup* chosen = ChooseGroup(*source, destination, [&](const auto& group) {
        return !group.is_coded() &&
               (group.is_retired ? std::ranges::all_of(group.node_ids, is_in_pool) : has_surplus) &&
               !WouldBeDuplicate(group, *source, destination);
      });
      if (chosen == nullptr) continue;
      ReplicaGroup group = *chosen;
      if (!std::exchange(group.is_retired, false)) --source->load.group_count;
      ++destination.load.group_count;
      destination.groups.push_back(chosen);
      MoveGroup(group, *source, destination);
      ++move_count;
    }
    return move_count > 0;
  }

  // A duplicate would be retired, and so would not raise the count of `destination`.
  static bool WouldBeDuplicate(const ReplicaGroup& group, const Node& source,
                               const Node& destination) {
    GroupMembers node_ids = group.node_ids;
    std::ranges::replace(node_ids, source.node_id, destination.node_id);
    return std::ranges::any_of(destination.groups, [&](const ReplicaGroup* other) {
      return !other->is_retired && !other->is_coded() &&
             other->CountMembersIn(node_ids) == kReplicaCount;
    });
  }

  // Returns a random acceptable group of `source` that is empty, or whose move narrows the gap in
  // utilization without reversing it. Returns nullptr if there is none.
  const ReplicaGroup* ChooseGroup(const Node& source, const Node& destination,
                                  absl::FunctionRef<bool(const ReplicaGroup&)> is_acceptable) {
    if (!IsNodeWritable(*destination.info, pool_id_) || source.groups.empty()) return nullptr;
    const size_t first_index = runtime_.GetRandom(source.groups.size());
    for (size_t offset = 0; offset < source.groups.size(); ++offset) {
      const ReplicaGroup& group = *source.groups[(first_index + offset) % source.groups.size()];
      const std::optional<size_t> index = group.FindMemberIndex(source.node_id);
      if (!index || !group.AreAllMembersTrusted() || !is_acceptable(group)) continue;
      const double group_bytes = GetGroupBytes(source, group);
      const bool would_reverse_gap = group_bytes > 0 && destination.GetUtilization(group_bytes) >
                                                            source.GetUtilization(-group_bytes);
      if (!would_reverse_gap && CanReplaceMember(editor_.map(), group, *index, *destination.info))
        return &group;
    }
    return nullptr;
  }

  void MoveGroup(const ReplicaGroup& group, Node& source, Node& destination) {
    runtime_.ReachTracePoint("map.group_rebalanced");
    kMoveCount.Increment();
    const double group_bytes = GetGroupBytes(source, group);
    source.is_source = true;
    source.used_bytes -= group_bytes;
    destination.used_bytes += group_bytes;
    const size_t index = std::ranges::find(group.node_ids, source.node_id) - group.node_ids.begin();
    ReplaceMember(editor_, group, index, destination.node_id);
  }

  Runtime& runtime_;
  MapEditor& editor_;
  const UsageTracker& usage_;
  PoolId pool_id_;
  std::vector<Node> nodes_;                      // Those of the pool that are up and in.
  absl::flat_hash_map<NodeId, size_t> indexes_;  // Into nodes_.
};

bool IsPoolDegraded(const ClusterMap& map, PoolId pool_id) {
  absl::flat_hash_set<NodeId> down_ids;
  for (const auto& [node_id, node] : map.nodes()) {
    if (!node.is_up()) down_ids.insert(node_id);
  }
  const auto is_degraded = [&](const ReplicaGroup& group) {
    return !group.AreAllMembersTrusted() ||
           std::ranges::any_of(group.node_ids, [&](NodeId id) { return down_ids.contains(id); });
  };
  return std::ranges::any_of(map.groups(pool_id), is_degraded) ||
         (pool_id == PoolId::kData && std::ranges::any_of(map.coded_groups(), is_degraded));
}

}  // namespace

void RebalanceGroups(Runtime& runtime, MapEditor& editor, const UsageTracker& usage) {
  const ClusterMap& map = editor.map();
  if (!usage.HasAllReports(map)) return;
  for (const PoolId pool_id : kAllPools) {
    const bool is_at_limit = map.groups(pool_id).size() >= GetGroupLimit(map, pool_id);
    if ((pool_id != PoolId::kData && !is_at_limit) || IsPoolDegraded(map, pool_id)) continue;
    PoolBalancer balancer(runtime, editor, usage, pool_id);
    if (pool_id == PoolId::kData && balancer.BalanceBytes()) continue;
    if (is_at_limit) balancer.BalanceCounts();
  }
}

}  // namespace epochfs
