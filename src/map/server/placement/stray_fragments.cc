#include "map/server/placement/stray_fragments.h"

#include "base/log.h"

namespace epochfs {
namespace {

void AddFormerMember(MapEditor& editor, const UsageTracker& usage, ReplicaGroup group,
                     GroupId storage_id, NodeId node_id) {
  const size_t index = GetFragmentIndex(storage_id);
  const pb::NodeInfo* former = editor.map().FindNode(group.former_node_ids[index]);
  if (group.node_ids[index] == node_id || group.former_node_ids[index] == node_id ||
      (former != nullptr && former->is_up() &&
       usage.GetStoredBytes(NodeId{former->node_id()}, storage_id) > 0)) {
    return;
  }
  LOG(kWarning, "storage node {} has fragments of group_id={} that its member lacks",
      editor.map().FindNode(node_id)->name(), group.group_id);
  group.former_node_ids[index] = node_id;
  group.former_trust_flags[index] = false;
  if (group.member_states[index] == MemberState::kTrusted)
    group.member_states[index] = MemberState::kRestarted;
  group.version = editor.next_epoch();
  editor.PutGroup(group);
}

// Repair corrects the failure domains of the members that it adds for unreported indexes.
void RecreateGroup(MapEditor& editor, const UsageTracker& usage, GroupId group_id,
                   StripeCode code) {
  ReplicaGroup group{.group_id = group_id,
                     .code = code,
                     .is_retired = true,
                     .node_ids = GroupMembers(code.fragment_count()),
                     .version = editor.next_epoch()};
  std::ranges::fill(group.member_states, MemberState::kIncomplete);
  for (const auto& [node_id, node] : editor.map().nodes()) {
    for (const pb::StrayFragments& stray : usage.GetReport(node_id).stray_fragments()) {
      const size_t index = GetFragmentIndex(GroupId{stray.storage_id()});
      if (GetCodedGroupId(GroupId{stray.storage_id()}) != group_id ||
          index >= group.member_count() || group.HasMember(node_id)) {
        continue;
      }
      group.node_ids[index] = node_id;
      group.member_states[index] = MemberState::kRestarted;
    }
  }
  if (std::ranges::count(group.node_ids, NodeId{}) > code.parity_count) return;
  for (const auto& [node_id, node] : editor.map().nodes()) {
    const std::optional<size_t> index = group.FindMemberIndex(NodeId{});
    if (index && !group.HasMember(node_id)) group.node_ids[*index] = node_id;
  }
  if (group.HasMember(NodeId{})) return;
  LOG(kWarning, "recreating the coded group_id={} from the reports of its holders", group_id);
  editor.ReserveStorageIds(group_id);
  editor.PutGroup(group);
}

}  // namespace

void AdoptStrayFragments(MapEditor& editor, const UsageTracker& usage, NodeId node_id) {
  const ClusterMap& map = editor.map();
  for (const pb::StrayFragments& stray : usage.GetReport(node_id).stray_fragments()) {
    const GroupId storage_id{stray.storage_id()};
    const auto code = StripeCode::Create(stray.data_count(), stray.parity_count());
    if (!code || GetPool(storage_id) != PoolId::kData ||
        GetFragmentIndex(storage_id) >= code->fragment_count() ||
        map.feature_level() < FeatureLevel::kLevel2) {
      continue;
    }
    if (const ReplicaGroup* group = map.FindGroup(GetCodedGroupId(storage_id)); group == nullptr) {
      RecreateGroup(editor, usage, GetCodedGroupId(storage_id), *code);
    } else if (group->code == *code) {
      AddFormerMember(editor, usage, *group, storage_id, node_id);
    }
  }
}

}  // namespace epochfs
