#include "map/server/placement/group_creation.h"

#include <absl/container/flat_hash_set.h>

#include "map/server/placement/group_targets.h"

namespace epochfs {
namespace {

constexpr double kExcessFactor = 1.5;
constexpr size_t kMinUsableGroupCount = 4;
// Indexed by PoolId. Rebalancing moves whole groups, so it could not spread a single one.
constexpr std::array<size_t, kPoolCount> kMinActiveGroupCount = {4, 1, 1};

// Up to 16 candidates, the search for two partners is exhaustive.
constexpr size_t kMaxPairAttemptCount = 256;
constexpr size_t kPairStride = 1'000'003;  // A prime above the node limit: it visits every pair.

GroupMembers SortMembers(GroupMembers node_ids) {
  std::ranges::sort(node_ids);
  return node_ids;
}

// One pass over one pool. It does not edit nodes, so pointers to them stay valid.
class PoolPlanner {
 public:
  PoolPlanner(Runtime& runtime, MapEditor& editor, PoolId pool_id, const NodeList& eligible_nodes)
      : runtime_(runtime),
        editor_(editor),
        pool_id_(pool_id),
        eligible_nodes_(eligible_nodes),
        loads_(ComputeGroupTargets(pool_id, eligible_nodes)),
        active_group_count_(
            std::ranges::count(editor.map().groups(pool_id), false, &ReplicaGroup::is_retired)) {}

  void CountGroupsAndRetireDuplicates() {
    for (const ReplicaGroup& group : editor_.map().groups(pool_id_)) {
      if (group.is_retired) continue;
      const bool is_duplicate = active_group_count_ > kMinActiveGroupCount[ToInteger(pool_id_)] &&
                                AreEligible(group.node_ids) &&
                                member_sets_.contains(SortMembers(group.node_ids));
      if (group.AreAllMembersTrusted() && (is_duplicate || HasOtherDeviceClass(group))) {
        RetireGroup(group);
      } else {
        CountGroup(group.node_ids);
      }
    }
  }

  void RetireExcessGroups() {
    const std::span<const ReplicaGroup> groups = editor_.map().groups(pool_id_);
    // The newest groups hold the least data.
    for (size_t index = groups.size();
         index-- > 0 && usable_group_count_ > 2 * kMinUsableGroupCount;) {
      const ReplicaGroup& group = groups[index];
      const bool is_excess = std::ranges::all_of(group.node_ids, [&](NodeId node_id) {
        return loads_.contains(node_id) && GetLoadRatio(node_id) > kExcessFactor;
      });
      if (group.is_retired || !is_excess || !group.AreAllMembersTrusted()) continue;
      for (const NodeId node_id : group.node_ids) --loads_.at(node_id).group_count;
      --usable_group_count_;
      RetireGroup(group);
    }
  }

  // A retired group that serves instead of a new one keeps the map from growing.
  void ReactivateGroups() {
    const auto needs_group = [&](NodeId node_id) {
      return usable_group_count_ < kMinUsableGroupCount || GetLoadRatio(node_id) < 1;
    };
    for (ReplicaGroup group : editor_.map().groups(pool_id_)) {
      if (!group.is_retired || !group.AreAllMembersTrusted() || !AreEligible(group.node_ids) ||
          std::ranges::none_of(group.node_ids, needs_group) ||
          member_sets_.contains(SortMembers(group.node_ids))) {
        continue;
      }
      runtime_.ReachTracePoint("map.group_reactivated");
      group.is_retired = false;
      editor_.PutGroup(group);
      CountGroup(group.node_ids);
      ++active_group_count_;
    }
  }

  void CreateGroups() {
    NodeList open_nodes = eligible_nodes_;
    // Each round adds at most one group per node, which spreads the partners evenly.
    for (bool has_progress = true; has_progress;) {
      std::erase_if(open_nodes,
                    [&](const auto* node) { return GetLoadRatio(NodeId{node->node_id()}) >= 1; });
      has_progress = false;
      for (const pb::NodeInfo* node : open_nodes) {
        const double load_ratio = GetLoadRatio(NodeId{node->node_id()});
        if (load_ratio >= 1) continue;
        // A node that joins a settled cluster has to take partners that are at their target.
        has_progress |= CreateGroupWith(*node, open_nodes) ||
                        (load_ratio < 0.5 && CreateGroupWith(*node, eligible_nodes_));
      }
    }
    for (const pb::NodeInfo* node : eligible_nodes_) {
      if (usable_group_count_ < kMinUsableGroupCount) CreateGroupWith(*node, eligible_nodes_);
    }
  }

  void CreateDuplicateGroups() {
    while (usable_group_count_ > 0 &&
           active_group_count_ < kMinActiveGroupCount[ToInteger(pool_id_)]) {
      AddGroup(usable_members_);
    }
  }

 private:
  double GetLoadRatio(NodeId node_id) const { return loads_.at(node_id).GetRatio(); }

  // The limit yields if few groups are usable, as after nodes were added to a full cluster.
  bool MayAddGroup() const {
    return editor_.map().groups(pool_id_).size() < GetGroupLimit(editor_.map(), pool_id_) ||
           usable_group_count_ < (eligible_nodes_.size() - 1) / 2;
  }

  bool AreEligible(const GroupMembers& node_ids) const {
    return std::ranges::all_of(node_ids, [&](NodeId id) { return loads_.contains(id); });
  }

  // Only its device class makes a node ineligible that is in and writable.
  bool HasOtherDeviceClass(const ReplicaGroup& group) const {
    return std::ranges::any_of(group.node_ids, [&](NodeId node_id) {
      if (loads_.contains(node_id)) return false;
      const pb::NodeInfo& node = *editor_.map().FindNode(node_id);
      return node.membership() == pb::NodeInfo::IN && IsNodeWritable(node, pool_id_);
    });
  }

  void CountGroup(const GroupMembers& node_ids) {
    member_sets_.insert(SortMembers(node_ids));
    if (AreEligible(node_ids)) {
      ++usable_group_count_;
      usable_members_ = node_ids;
    }
    for (const NodeId node_id : node_ids) {
      if (const auto load = loads_.find(node_id); load != loads_.end()) ++load->second.group_count;
    }
  }

  void AddGroup(GroupMembers node_ids) {
    editor_.AddGroup(pool_id_, node_ids);
    CountGroup(node_ids);
    ++active_group_count_;
  }

  void RetireGroup(ReplicaGroup group) {
    --active_group_count_;
    runtime_.ReachTracePoint("map.group_retired");
    group.is_retired = true;
    group.version = editor_.next_epoch();
    editor_.PutGroup(group);
  }

  bool CreateGroupWith(const pb::NodeInfo& first, const NodeList& candidates) {
    if (!MayAddGroup()) return false;
    const size_t pair_count = candidates.size() * candidates.size();
    size_t pair_index = runtime_.GetRandom(pair_count);
    for (size_t attempt = 0; attempt < std::min(pair_count, kMaxPairAttemptCount); ++attempt) {
      pair_index = (pair_index + kPairStride) % pair_count;
      const pb::NodeInfo& second = *candidates[pair_index / candidates.size()];
      const pb::NodeInfo& third = *candidates[pair_index % candidates.size()];
      const GroupMembers node_ids = {NodeId{first.node_id()}, NodeId{second.node_id()},
                                     NodeId{third.node_id()}};
      if (first.failure_domain() != second.failure_domain() &&
          first.failure_domain() != third.failure_domain() &&
          second.failure_domain() != third.failure_domain() &&
          !member_sets_.contains(SortMembers(node_ids))) {
        AddGroup(node_ids);
        return true;
      }
    }
    return false;
  }

  Runtime& runtime_;
  MapEditor& editor_;
  PoolId pool_id_;
  const NodeList& eligible_nodes_;
  absl::flat_hash_map<NodeId, GroupLoad> loads_;   // Of eligible nodes.
  absl::flat_hash_set<GroupMembers> member_sets_;  // Of active groups, each sorted.
  size_t usable_group_count_ = 0;                  // Active groups of eligible nodes only.
  GroupMembers usable_members_{};                  // Of one of those groups.
  size_t active_group_count_;
};

}  // namespace

void CreateAndRetireGroups(Runtime& runtime, MapEditor& editor, PoolId pool_id,
                           const NodeList& eligible_nodes) {
  PoolPlanner planner(runtime, editor, pool_id, eligible_nodes);
  planner.CountGroupsAndRetireDuplicates();
  planner.RetireExcessGroups();
  planner.ReactivateGroups();
  planner.CreateGroups();
  planner.CreateDuplicateGroups();
}

}  // namespace epochfs
