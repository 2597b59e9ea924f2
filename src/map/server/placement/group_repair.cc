#include "map/server/placement/group_repair.h"

#include <absl/container/flat_hash_map.h>

#include "base/metrics.h"

namespace epochfs {
namespace {

const Counter kRepairCount("epochfs_map_member_replacements_total",
                           "Group members replaced for repair or draining.");

// One pass over one pool.
class PoolRepairer {
 public:
  PoolRepairer(Runtime& runtime, MapEditor& editor, PoolId pool_id, const NodeList& eligible_nodes)
      : runtime_(runtime), editor_(editor), map_(editor.map()), eligible_nodes_(eligible_nodes) {
    for (const auto& [node_id, node] : map_.nodes()) {
      if (node.membership() == pb::NodeInfo::IN) domains_[node_id] = node.failure_domain();
    }
    for (const ReplicaGroup& group : map_.groups(pool_id)) {
      for (size_t index = 0; index < kReplicaCount; ++index) {
        NodeLoad& load = loads_[group.node_ids[index]];
        ++load.group_count;
        if (group.member_states[index] == MemberState::kIncomplete) ++load.incoming_count;
      }
    }
  }

  // A quick test that no member needs a repair: all are trusted, in, and in different domains.
  bool IsSettled(const ReplicaGroup& group) const {
    std::array<std::string_view, kReplicaCount> domains;
    for (size_t index = 0; index < kReplicaCount; ++index) {
      const auto entry = domains_.find(group.node_ids[index]);
      if (entry == domains_.end() || std::ranges::count(domains, entry->second) > 0) return false;
      domains[index] = entry->second;
    }
    return group.AreAllMembersTrusted();
  }

  // `group` refers into the map, so it shows each edit.
  void RepairMember(const ReplicaGroup& group, size_t index) {
    if (ShouldReinstateFormerMember(group, index)) {
      runtime_.ReachTracePoint("map.former_member_reinstated");
      ReplaceMember(editor_, group, index, group.former_node_ids[index]);
    } else if (ShouldReplaceMember(group, index)) {
      const pb::NodeInfo* destination = ChooseDestination(group, index);
      if (destination == nullptr) return;
      runtime_.ReachTracePoint("map.member_replaced");
      kRepairCount.Increment();
      const NodeId node_id{destination->node_id()};
      ++loads_[node_id].group_count;
      ++loads_[node_id].incoming_count;
      ReplaceMember(editor_, group, index, node_id);
    }
  }

 private:
  struct NodeLoad {
    int group_count = 0;
    int incoming_count = 0;
  };

  size_t CountOtherSources(const ReplicaGroup& group, size_t index) const {
    return map_.CountAvailableReplicas(group) - (map_.IsReplicaAvailable(group, index) ? 1 : 0);
  }

  bool ShouldReinstateFormerMember(const ReplicaGroup& group, size_t index) const {
    const pb::NodeInfo* former = map_.FindNode(group.former_node_ids[index]);
    if (former == nullptr || !former->is_up()) return false;
    // The only intact or the only available copy returns whatever its failure domain is. A later
    // repair corrects that.
    if (!map_.IsGroupRecoverable(group) ||
        (group.former_trust_flags[index] && map_.CountAvailableReplicas(group) == 0)) {
      return true;
    }
    if (group.member_states[index] != MemberState::kIncomplete ||
        !CanReplaceMember(map_, group, index, *former))
      return false;
    const bool is_successor_stuck =
        !IsNodeWritable(*map_.FindNode(group.node_ids[index]), GetPool(group.group_id));
    return CountOtherSources(group, index) == 0 ||
           (is_successor_stuck && former->membership() == pb::NodeInfo::IN);
  }

  bool ShouldReplaceMember(const ReplicaGroup& group, size_t index) const {
    const pb::NodeInfo& node = *map_.FindNode(group.node_ids[index]);
    const bool has_no_space_for_copy = node.is_full() && GetPool(group.group_id) == PoolId::kData &&
                                       group.member_states[index] == MemberState::kIncomplete;
    if (node.membership() == pb::NodeInfo::IN && !has_no_space_for_copy) {
      return map_.CountAvailableReplicas(group) == kReplicaCount &&
             SharesFailureDomain(map_, group, index);
    }
    // A working replica leaves only a group that is otherwise complete.
    const size_t min_source_count = map_.IsReplicaAvailable(group, index) ? kReplicaCount - 1 : 1;
    return CountOtherSources(group, index) >= min_source_count;
  }

  const pb::NodeInfo* ChooseDestination(const ReplicaGroup& group, size_t index) {
    const pb::NodeInfo* best_node = nullptr;
    double best_bytes_per_group = -1;
    for (const pb::NodeInfo* node : eligible_nodes_) {
      const NodeLoad& load = loads_[NodeId{node->node_id()}];
      const double bytes_per_group =
          static_cast<double>(node->quota_bytes() + 1) / (load.group_count + 1);
      if (bytes_per_group > best_bytes_per_group && load.incoming_count < kMaxIncomingGroupCount &&
          CanReplaceMember(map_, group, index, *node)) {
        best_node = node;
        best_bytes_per_group = bytes_per_group;
      }
    }
    return best_node;
  }

  Runtime& runtime_;
  MapEditor& editor_;
  const ClusterMap& map_;
  const NodeList& eligible_nodes_;
  absl::flat_hash_map<NodeId, NodeLoad> loads_;
  absl::flat_hash_map<NodeId, std::string_view> domains_;  // Of the nodes that are in.
};

}  // namespace

void RepairGroups(Runtime& runtime, MapEditor& editor, PoolId pool_id,
                  const NodeList& eligible_nodes) {
  PoolRepairer repairer(runtime, editor, pool_id, eligible_nodes);
  for (const ReplicaGroup& group : editor.map().groups(pool_id)) {
    if (repairer.IsSettled(group)) continue;
    for (size_t index = 0; index < kReplicaCount; ++index) repairer.RepairMember(group, index);
  }
}

}  // namespace epochfs
