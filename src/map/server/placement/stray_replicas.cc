#include "map/server/placement/stray_replicas.h"

#include <absl/container/flat_hash_set.h>

#include <ranges>

#include "base/log.h"
#include "map/forced_restore.h"
#include "map/server/placement/placement_rules.h"

namespace epochfs {
namespace {

struct StrayReplica {
  uint64_t stored_bytes = 0;
  GroupId group_id{};
  NodeId holder_id{};
};

void AddStrayReplicas(const UsageTracker& usage, NodeId node_id,
                      std::vector<StrayReplica>& replicas) {
  for (const pb::StrayFragments& stray : usage.GetReport(node_id).stray_fragments()) {
    const GroupId group_id{stray.storage_id()};
    if (stray.data_count() == 0)
      replicas.push_back({usage.GetStoredBytes(node_id, group_id), group_id, node_id});
  }
}

// Repair corrects the failure domains of the two members that it adds.
void RecreateGroup(MapEditor& editor, const StrayReplica& replica) {
  ReplicaGroup group{
      .group_id = replica.group_id, .is_retired = true, .version = editor.next_epoch()};
  group.node_ids[0] = replica.holder_id;
  group.member_states = {MemberState::kRestarted, MemberState::kIncomplete,
                         MemberState::kIncomplete};
  for (const auto& [node_id, node] : editor.map().nodes()) {
    const std::optional<size_t> index = group.FindMemberIndex(NodeId{});
    if (index && node.is_up() && !group.HasMember(node_id)) group.node_ids[*index] = node_id;
  }
  if (group.HasMember(NodeId{})) return;
  editor.ReserveStorageIds(group.group_id);
  editor.PutGroup(group);
}

// The holder takes the index with the least data. It becomes the member if it has more than that.
void AddHolder(MapEditor& editor, const UsageTracker& usage, ReplicaGroup group,
               const StrayReplica& replica) {
  const auto get_stored_bytes = [&](size_t index) {
    return std::pair(usage.GetStoredBytes(group.former_node_ids[index], group.group_id),
                     usage.GetStoredBytes(group.node_ids[index], group.group_id));
  };
  const size_t index =
      std::ranges::min(std::views::iota(size_t{0}, kReplicaCount), {}, get_stored_bytes);
  const auto [former_bytes, member_bytes] = get_stored_bytes(index);
  if (former_bytes >= replica.stored_bytes) return;
  // A member with a trusted source would not catch up from the holder.
  std::ranges::replace(group.member_states, MemberState::kTrusted, MemberState::kRestarted);
  group.former_node_ids[index] = replica.holder_id;
  group.former_trust_flags = {};
  group.version = editor.next_epoch();
  editor.PutGroup(group);
  if (member_bytes < replica.stored_bytes) ReplaceMember(editor, group, index, replica.holder_id);
}

void AdoptStrayReplica(MapEditor& editor, const UsageTracker& usage, const StrayReplica& replica) {
  const ClusterMap& map = editor.map();
  const ReplicaGroup* group = map.FindGroup(replica.group_id);
  if (group != nullptr) {
    // The catch-up needs every member, so it must not interrupt a degraded group.
    const size_t available_count = map.CountAvailableReplicas(*group);
    if (group->is_coded() || group->HasMember(replica.holder_id) ||
        group->HasFormerMember(replica.holder_id) ||
        (available_count != 0 && available_count != kReplicaCount)) {
      return;
    }
    AddHolder(editor, usage, *group, replica);
  } else {
    RecreateGroup(editor, replica);
  }
}

}  // namespace

std::vector<std::string> ListAbsentHolders(const ClusterMap& map) {
  if (!IsWaitingForHolders(map)) return {};
  absl::flat_hash_set<std::string_view> up_names;
  for (const auto& [node_id, node] : map.nodes()) {
    if (node.is_up()) up_names.insert(node.name());
  }
  std::vector<std::string> names;
  std::ranges::copy_if(map.restores().back().awaited_node_names(), std::back_inserter(names),
                       [&](const std::string& name) { return !up_names.contains(name); });
  return names;
}

bool StopWaitingForHolder(MapEditor& editor, std::string_view name) {
  if (!IsWaitingForHolders(editor.map())) return false;
  const auto& awaited_names = editor.map().restores().back().awaited_node_names();
  std::vector<std::string> names(awaited_names.begin(), awaited_names.end());
  if (std::erase(names, name) == 0) return false;
  editor.SetAwaitedNodeNames(names);
  return true;
}

void TryEndWaitForHolders(MapEditor& editor, const UsageTracker& usage) {
  const ClusterMap& map = editor.map();
  if (!IsWaitingForHolders(map) || !ListAbsentHolders(map).empty() || !usage.HasAllReports(map)) {
    return;
  }
  std::vector<StrayReplica> replicas;
  for (const auto& [node_id, node] : map.nodes()) {
    if (!node.is_up()) continue;
    if (usage.GetReport(node_id).is_searching_strays()) return;
    AddStrayReplicas(usage, node_id, replicas);
  }
  LOG(kInfo, "the storage nodes have reported {} stray replicas after the forced restore",
      replicas.size());
  // A group has no index for some holders if a copy was in progress.
  std::ranges::sort(replicas, std::greater(), &StrayReplica::stored_bytes);
  for (const StrayReplica& replica : replicas) AdoptStrayReplica(editor, usage, replica);
  editor.SetAwaitedNodeNames({});
}

void AdoptLateStrayReplicas(MapEditor& editor, const UsageTracker& usage, NodeId node_id) {
  if (IsWaitingForHolders(editor.map())) return;
  std::vector<StrayReplica> replicas;
  AddStrayReplicas(usage, node_id, replicas);
  for (const StrayReplica& replica : replicas) AdoptStrayReplica(editor, usage, replica);
}

}  // namespace epochfs
