#include "map/server/placement/placement_rules.h"

#include <absl/container/flat_hash_set.h>

namespace epochfs {

size_t CountFailureDomains(const ClusterMap& map,
                           absl::FunctionRef<bool(const pb::NodeInfo&)> predicate) {
  absl::flat_hash_set<std::string_view> domains;
  for (const auto& [node_id, node] : map.nodes()) {
    if (predicate(node)) domains.insert(node.failure_domain());
  }
  return domains.size();
}

NodeList ListEligibleNodes(const ClusterMap& map, PoolId pool_id) {
  NodeList nodes = map.ListPoolNodes(pool_id);
  std::erase_if(nodes, [&](const pb::NodeInfo* node) {
    return node->membership() != pb::NodeInfo::IN || !IsNodeWritable(*node, pool_id);
  });
  return nodes;
}

bool HasFileDataSpace(const pb::NodeInfo& node) {
  return node.membership() == pb::NodeInfo::IN && !node.is_lost() && !node.is_full();
}

bool AreRunningNodesFull(const ClusterMap& map) {
  const auto is_running = [](const pb::NodeInfo& node) {
    return node.is_up() && node.membership() == pb::NodeInfo::IN;
  };
  const auto has_space = [&](const pb::NodeInfo& node) {
    return is_running(node) && !node.is_full();
  };
  return CountFailureDomains(map, has_space) < kReplicaCount &&
         CountFailureDomains(map, is_running) >= kReplicaCount;
}

bool AreFileWritesBlocked(Runtime& runtime, const ClusterMap& map) {
  return !map.pool(PoolId::kData).is_full() &&
         map.ChooseWritableGroup(runtime, PoolId::kData) == nullptr;
}

bool CanReplaceMember(const ClusterMap& map, const ReplicaGroup& group, size_t index,
                      const pb::NodeInfo& node) {
  const NodeId node_id{node.node_id()};
  if (group.HasMember(node_id)) return false;
  for (size_t other = 0; other < group.member_count(); ++other) {
    if (other == index) continue;
    if ((group.former_node_ids[other] == node_id && !map.IsReplicaAvailable(group, other)) ||
        map.FindNode(group.node_ids[other])->failure_domain() == node.failure_domain()) {
      return false;
    }
  }
  return true;
}

bool SharesFailureDomain(const ClusterMap& map, const ReplicaGroup& group, size_t index) {
  const std::string& domain = map.FindNode(group.node_ids[index])->failure_domain();
  return std::ranges::count_if(group.node_ids, [&](NodeId node_id) {
           return map.FindNode(node_id)->failure_domain() == domain;
         }) > 1;
}

NodeList ListAwaitedNodes(const ClusterMap& map, const ReplicaGroup& group) {
  NodeList nodes;
  for (const GroupMembers& node_ids : {group.node_ids, group.former_node_ids}) {
    for (const NodeId node_id : node_ids) {
      const pb::NodeInfo* node = map.FindNode(node_id);
      if (node != nullptr && !node->is_up() && !node->is_lost()) nodes.push_back(node);
    }
  }
  return nodes;
}

bool AreAllMembersLost(const ClusterMap& map, const ReplicaGroup& group) {
  return std::ranges::all_of(group.node_ids,
                             [&](NodeId node_id) { return map.FindNode(node_id)->is_lost(); });
}

void ReplaceMember(MapEditor& editor, ReplicaGroup group, size_t index, NodeId node_id) {
  const ClusterMap& map = editor.map();
  // The former member of another index leaves that role. It keeps a replica, but no fragment.
  bool has_replica = false;
  for (size_t other = 0; other < group.member_count(); ++other) {
    if (other == index || group.former_node_ids[other] != node_id) continue;
    group.former_node_ids[other] = NodeId{};
    group.former_trust_flags[other] = false;
    has_replica = !group.is_coded();
  }
  NodeId& former_id = group.former_node_ids[index];
  auto is_former_trusted = group.former_trust_flags[index];
  const bool is_reinstated = former_id == node_id;
  const bool is_trusted = is_reinstated && is_former_trusted;
  if (is_reinstated) {
    former_id = NodeId{};
    is_former_trusted = false;
  }
  const NodeId replaced_id = group.node_ids[index];
  // An index has one former member, and an available one is worth more than a failed successor.
  const bool keeps_former_member = is_former_trusted && map.FindNode(former_id)->is_up() &&
                                   !map.IsReplicaAvailable(group, index);
  if (group.HasIntactMember(replaced_id) && !map.FindNode(replaced_id)->is_lost() &&
      !keeps_former_member) {
    former_id = replaced_id;
    // A leader of release 0.2.0 would not clear the flag at the node's next start.
    is_former_trusted =
        group.HasTrustedMember(replaced_id) && map.feature_level() >= FeatureLevel::kLevel2;
  }
  group.node_ids[index] = node_id;
  group.member_states[index] =
      is_reinstated || has_replica ? MemberState::kRestarted : MemberState::kIncomplete;
  if (is_trusted) TrustMember(group, index);
  group.version = editor.next_epoch();
  editor.PutGroup(group);
}

void TrustMember(ReplicaGroup& group, size_t index) {
  group.member_states[index] = MemberState::kTrusted;
  if (!group.AreAllMembersTrusted()) return;
  std::ranges::fill(group.former_node_ids, NodeId{});
  group.former_trust_flags = {};
}

}  // namespace epochfs
