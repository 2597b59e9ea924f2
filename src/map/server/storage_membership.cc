#include "map/server/storage_membership.h"

#include "base/log.h"
#include "map/forced_restore.h"
#include "map/server/placement/placement_rules.h"

namespace epochfs {
namespace {

constexpr int kMaxStartCount = 32;  // Of each node in the map.

void RecordStart(const pb::StartStorageNodeRequest& request, pb::NodeInfo& node) {
  auto& starts = *node.mutable_starts();
  if (!starts.empty() && starts.rbegin()->start_id() == request.start_id()) return;  // A retry.
  while (starts.size() >= kMaxStartCount) starts.erase(starts.begin());
  pb::NodeStart& start = *starts.Add();
  start.set_boot_count(request.boot_count());
  start.set_start_id(request.start_id());
}

// Stops trusting the copies that the node kept of groups in which it was replaced. Unless
// `is_disk_intact`, the node is no longer their former member.
void RevokeFormerTrust(MapEditor& editor, NodeId node_id, bool is_disk_intact) {
  editor.map().ForEachGroup([&](const ReplicaGroup& current) {
    ReplicaGroup group = current;
    for (size_t index = 0; index < group.member_count(); ++index) {
      if (group.former_node_ids[index] != node_id) continue;
      group.former_trust_flags[index] = false;
      if (!is_disk_intact) group.former_node_ids[index] = NodeId{};
    }
    if (group != current) editor.PutGroup(group);
  });
}

// `disk_state` is the state that the disk check gives to a trusted member.
void RevokeTrust(MapEditor& editor, NodeId node_id, MemberState disk_state) {
  editor.map().ForEachGroup([&](ReplicaGroup group) {
    const std::optional<size_t> index = group.FindMemberIndex(node_id);
    if (!index) return;
    if (group.HasIntactMember(node_id) || disk_state == MemberState::kIncomplete) {
      group.member_states[*index] = disk_state;
    }
    group.version = editor.next_epoch();
    editor.PutGroup(group);
  });
  RevokeFormerTrust(editor, node_id, /*is_disk_intact=*/disk_state == MemberState::kRestarted);
}

// While a full node is down, a recovery may keep an unacknowledged write that only the two other
// members have (stream_recovery.h). If neither is available, the node stays trusted, and the new
// version makes it compare its replica with theirs.
void RequireDataCatchUp(MapEditor& editor, NodeId node_id) {
  const ClusterMap& map = editor.map();
  for (ReplicaGroup group : map.groups(PoolId::kData)) {
    const std::optional<size_t> index = group.FindMemberIndex(node_id);
    if (!index || !group.HasTrustedMember(node_id)) continue;
    if (map.CountAvailableReplicas(group) > 1)
      group.member_states[*index] = MemberState::kRestarted;
    group.version = editor.next_epoch();
    editor.PutGroup(group);
  }
  RevokeFormerTrust(editor, node_id, /*is_disk_intact=*/true);
}

// The node may have checked its disk against an outdated map.
MemberState GetDiskState(const pb::StartStorageNodeRequest& request, const pb::NodeInfo& node) {
  if (request.boot_count() < node.boot_count()) return MemberState::kIncomplete;
  if (request.is_reindexed()) return MemberState::kReindexed;
  const bool is_intact = request.is_disk_intact() && request.disk_id() == node.disk_id();
  return is_intact ? MemberState::kRestarted : MemberState::kIncomplete;
}

// Empty coded groups do not count, because they are retired when the cluster gets too small.
size_t GetMaxMemberCount(const ClusterMap& map, const UsageTracker& usage) {
  const bool is_usage_known = usage.HasAllReports(map);
  size_t member_count = kReplicaCount;
  for (const ReplicaGroup& group : map.coded_groups()) {
    if (!is_usage_known || usage.GetCodedBytes(group.group_id) > 0)
      member_count = std::max(member_count, group.member_count());
  }
  return member_count;
}

Status DrainNode(MapEditor& editor, const UsageTracker& usage, const pb::NodeInfo& node) {
  const size_t domain_count = CountFailureDomains(editor.map(), [&](const pb::NodeInfo& other) {
    return other.node_id() != node.node_id() && other.membership() == pb::NodeInfo::IN;
  });
  if (const size_t member_count = GetMaxMemberCount(editor.map(), usage);
      domain_count < member_count) {
    return MakeError(ErrorCode::kBusy, "draining {} would leave {} failure domains; {} are needed",
                     node.name(), domain_count, member_count);
  }
  editor.EditNode(NodeId{node.node_id()}).set_membership(pb::NodeInfo::DRAINING);
  return {};
}

Status RemoveNode(MapEditor& editor, const pb::NodeInfo& node) {
  const NodeId node_id{node.node_id()};
  if (const size_t group_count = editor.map().CountGroupsNeedingNode(node_id); group_count > 0) {
    return MakeError(ErrorCode::kBusy,
                     "{0} still holds {1} replica groups; run `epochfs node drain {0}` first",
                     node.name(), group_count);
  }
  editor.Blocklist(InstanceId{node.instance_id()});
  editor.RemoveNode(node_id);
  return {};
}

Status DeclareNodeLost(MapEditor& editor, const pb::NodeInfo& node) {
  if (node.is_up()) {
    return MakeError(ErrorCode::kBusy, "{} is up; only a node that is down can be declared lost",
                     node.name());
  }
  pb::NodeInfo& edited = editor.EditNode(NodeId{node.node_id()});
  edited.set_is_lost(true);
  if (edited.membership() == pb::NodeInfo::IN) edited.set_membership(pb::NodeInfo::OUT);
  RevokeFormerTrust(editor, NodeId{node.node_id()}, /*is_disk_intact=*/false);
  return {};
}

void RecordAcceptedLoss(MapEditor& editor, const ReplicaGroup& group) {
  pb::PoolInfo& pool = editor.EditPool(GetPool(group.group_id));
  auto& losses =
      *(group.is_coded() ? pool.mutable_accepted_stripe_losses() : pool.mutable_accepted_losses());
  const auto previous =
      std::ranges::find(losses, ToInteger(group.group_id), &pb::AcceptedLoss::group_id);
  pb::AcceptedLoss& loss = previous != losses.end() ? *previous : *losses.Add();
  loss.set_group_id(ToInteger(group.group_id));
  loss.set_group_version(group.version);
  loss.set_rollback_count(editor.map().rollback_count());
}

Status CheckMetadataServersAreUp(const ClusterMap& map) {
  for (const auto& [name, server] : map.metadata_servers()) {
    if (server.is_up()) continue;
    return MakeError(ErrorCode::kBusy,
                     "{0} is down and may have the only copy of a shard's last changes; start it, "
                     "or if its disk is gone: `epochfs node remove {0}`",
                     name);
  }
  return {};
}

// Declares that the members of the node's unrecoverable groups hold everything that is left. Each
// then copies from all the others before it is trusted. A group whose members are all lost
// restarts empty on another node, from which repair completes it.
Status AcceptLoss(MapEditor& editor, const pb::NodeInfo& node) {
  if (!node.is_up() && !node.is_lost()) {
    return MakeError(ErrorCode::kBusy, "{} is down; start it first", node.name());
  }
  const ClusterMap& map = editor.map();
  std::vector<ReplicaGroup> groups;
  map.ForEachGroup([&](const ReplicaGroup& group) {
    // A former member that is up is about to be reinstated.
    const bool has_former_copy =
        !group.is_coded() && std::ranges::any_of(group.former_node_ids, [&](NodeId node_id) {
          return map.FindNode(node_id) != nullptr && map.FindNode(node_id)->is_up();
        });
    if (group.HasMember(NodeId{node.node_id()}) && !map.IsGroupRecoverable(group) &&
        !has_former_copy)
      groups.push_back(group);
  });
  if (groups.empty()) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "every replica group of {} can recover without a loss", node.name());
  }
  for (const ReplicaGroup& group : groups) {
    if (const NodeList awaited = ListAwaitedNodes(map, group); !awaited.empty()) {
      return MakeError(ErrorCode::kBusy,
                       "{0} is down and may have the only copy of group_id={1}; start it, or if "
                       "its disk is gone: `epochfs node lost {0}`",
                       awaited.front()->name(), group.group_id);
    }
  }
  const auto replacement = std::ranges::find_if(map.nodes(), [](const auto& entry) {
    return entry.second.is_up() && entry.second.membership() == pb::NodeInfo::IN;
  });
  const auto is_lost = [&](const ReplicaGroup& group) { return AreAllMembersLost(map, group); };
  if (replacement == map.nodes().end() && std::ranges::any_of(groups, is_lost)) {
    return MakeError(ErrorCode::kBusy, "no storage node can take the groups of {}; start one first",
                     node.name());
  }
  const auto get_pool = [](const ReplicaGroup& group) { return GetPool(group.group_id); };
  if (std::ranges::count(groups, PoolId::kMetadata, get_pool) > 0) {
    RETURN_IF_ERROR(CheckMetadataServersAreUp(map));
    editor.IncrementRollbackCount();
  }
  for (ReplicaGroup& group : groups) {
    if (is_lost(group)) group.node_ids[0] = replacement->first;
    for (size_t index = 0; index < group.member_count(); ++index) {
      group.member_states[index] = map.FindNode(group.node_ids[index])->is_lost()
                                       ? MemberState::kIncomplete
                                       : MemberState::kRestarted;
    }
    group.version = editor.next_epoch();
    editor.PutGroup(group);
    RecordAcceptedLoss(editor, group);
  }
  return {};
}

}  // namespace

Result<NodeId> StartStorageNode(MapEditor& editor, const pb::StartStorageNodeRequest& request,
                                InstanceId instance_id) {
  const pb::NodeInfo* existing = editor.map().FindNodeByName(request.name());
  if (existing == nullptr && editor.map().nodes().size() >= kMaxNodeCount) {
    return MakeError(ErrorCode::kTooLarge, "the cluster has its limit of {} storage nodes",
                     kMaxNodeCount);
  }
  pb::NodeInfo& node = existing != nullptr ? editor.EditNode(NodeId{existing->node_id()})
                                           : editor.AddNode(request.name());
  const NodeId node_id{node.node_id()};
  const MemberState disk_state = GetDiskState(request, node);
  editor.Blocklist(InstanceId{node.instance_id()});
  node.set_address(request.address());
  node.set_software_version(request.software_version());
  node.set_failure_domain(request.failure_domain().empty() ? request.name()
                                                           : request.failure_domain());
  node.set_device_class(request.device_class());
  node.set_quota_bytes(request.quota_bytes());
  node.set_instance_id(ToInteger(instance_id));
  node.set_start_epoch(editor.next_epoch());
  node.set_disk_id(request.disk_id());
  node.set_boot_count(request.boot_count());
  node.clear_progress_mark();  // It includes the previous boot count, which may be higher.
  RecordStart(request, node);
  SetNodeUp(editor, node_id, true);
  if (existing != nullptr) RevokeTrust(editor, node_id, disk_state);
  return node_id;
}

void ApplyStorageReport(MapEditor& editor, NodeId node_id, const pb::StorageReport& report) {
  const pb::NodeInfo& node = *editor.map().FindNode(node_id);
  if (node.is_up() && node.is_full() != report.is_full()) {
    editor.EditNode(node_id).set_is_full(report.is_full());
  }
  for (const pb::GroupVersion& caught_up : report.caught_up_groups()) {
    const ReplicaGroup* current = editor.map().FindGroup(GroupId{caught_up.group_id()});
    if (current == nullptr || current->version != caught_up.version()) continue;
    if (!current->is_coded() && IsWaitingForHolders(editor.map())) continue;
    const std::optional<size_t> index = current->FindMemberIndex(node_id);
    if (!index || current->HasTrustedMember(node_id)) continue;
    ReplicaGroup group = *current;
    TrustMember(group, *index);
    editor.PutGroup(group);
  }
}

void SetNodeUp(MapEditor& editor, NodeId node_id, bool is_up) {
  if (editor.map().FindNode(node_id)->is_up() == is_up) return;
  pb::NodeInfo& node = editor.EditNode(node_id);
  LOG(kInfo, "storage node {} is {}", node.name(), is_up ? "up" : "down");
  node.set_is_up(is_up);
  if (!is_up) return;
  node.set_is_lost(false);
  if (node.membership() == pb::NodeInfo::OUT) node.set_membership(pb::NodeInfo::IN);
  if (node.is_full()) RequireDataCatchUp(editor, node_id);
}

Status ChangeStorageNode(MapEditor& editor, const UsageTracker& usage, NodeId node_id,
                         pb::ChangeNodeRequest::Action action) {
  const pb::NodeInfo& node = *editor.map().FindNode(node_id);
  switch (action) {
    case pb::ChangeNodeRequest::ADD:
      editor.EditNode(node_id).set_membership(node.is_up() ? pb::NodeInfo::IN : pb::NodeInfo::OUT);
      return {};
    case pb::ChangeNodeRequest::DRAIN:
      return DrainNode(editor, usage, node);
    case pb::ChangeNodeRequest::REMOVE:
      return RemoveNode(editor, node);
    case pb::ChangeNodeRequest::DECLARE_LOST:
      return DeclareNodeLost(editor, node);
    case pb::ChangeNodeRequest::ACCEPT_LOSS:
      return AcceptLoss(editor, node);
    default:
      return MakeError(ErrorCode::kInvalidArgument, "unknown action={}", static_cast<int>(action));
  }
}

}  // namespace epochfs
