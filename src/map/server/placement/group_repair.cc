#include "map/server/placement/group_repair.h"

#include <absl/container/flat_hash_map.h>

#include "base/metrics.h"
#include "map/accepted_loss.h"

namespace epochfs {
namespace {

const Counter kRepairCount("epochfs_map_member_replacements_total",
                           "Group members replaced for repair or draining.");

// One pass over the replica groups of one pool.
class GroupRepairer {
 public:
  GroupRepairer(Runtime& runtime, MapEditor& editor, std::span<const ReplicaGroup> groups,
                const NodeList& eligible_nodes)
      : runtime_(runtime),
        editor_(editor),
        map_(editor.map()),
        groups_(groups),
        eligible_nodes_(eligible_nodes) {
    for (const auto& [node_id, node] : map_.nodes()) {
      if (node.membership() == pb::NodeInfo::IN) domains_[node_id] = node.failure_domain();
    }
    for (const ReplicaGroup& group : groups) {
      // A copy that cannot finish must not keep its node from repairing other groups.
      const bool is_blocked = group.is_coded() && !group.AreAllMembersTrusted() &&
                              map_.CountReadableFragments(group) < group.min_source_count();
      for (size_t index = 0; index < group.member_count(); ++index) {
        NodeLoad& load = loads_[group.node_ids[index]];
        ++load.group_count;
        if (group.member_states[index] == MemberState::kIncomplete && !is_blocked)
          ++load.incoming_count;
      }
    }
  }
  virtual ~GroupRepairer() = default;

  void RepairGroups() {
    for (const ReplicaGroup& group : groups_) {
      if (IsSettled(group)) continue;
      for (size_t index = 0; index < group.member_count(); ++index) RepairMember(group, index);
    }
  }

 protected:
  const ClusterMap& map() const { return map_; }

  bool HasNoSpaceForCopy(const ReplicaGroup& group, size_t index) const {
    return map_.FindNode(group.node_ids[index])->is_full() &&
           GetPool(group.group_id) == PoolId::kData &&
           group.member_states[index] == MemberState::kIncomplete;
  }

 private:
  struct NodeLoad {
    int group_count = 0;
    int incoming_count = 0;
  };

  // A quick test that no member needs a repair: all are trusted, in, and in different domains.
  bool IsSettled(const ReplicaGroup& group) const {
    absl::InlinedVector<std::string_view, kMaxMemberCount> domains;
    for (const NodeId node_id : group.node_ids) {
      const auto entry = domains_.find(node_id);
      if (entry == domains_.end() || std::ranges::count(domains, entry->second) > 0) return false;
      domains.push_back(entry->second);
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

  size_t CountOtherSources(const ReplicaGroup& group, size_t index) const {
    return map_.CountAvailableReplicas(group) - (map_.IsReplicaAvailable(group, index) ? 1 : 0);
  }

  virtual bool ShouldReinstateFormerMember(const ReplicaGroup& group, size_t index) const {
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

  virtual bool ShouldReplaceMember(const ReplicaGroup& group, size_t index) {
    const pb::NodeInfo& node = *map_.FindNode(group.node_ids[index]);
    if (node.membership() == pb::NodeInfo::IN && !HasNoSpaceForCopy(group, index)) {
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
  std::span<const ReplicaGroup> groups_;
  const NodeList& eligible_nodes_;
  absl::flat_hash_map<NodeId, NodeLoad> loads_;
  absl::flat_hash_map<NodeId, std::string_view> domains_;  // Of the nodes that are in.
};

class CodedGroupRepairer : public GroupRepairer {
 public:
  CodedGroupRepairer(Runtime& runtime, MapEditor& editor, const NodeList& eligible_nodes,
                     const UsageTracker& usage, const absl::btree_set<NodeId>& overdue_node_ids)
      : GroupRepairer(runtime, editor, editor.map().coded_groups(), eligible_nodes),
        usage_(usage),
        overdue_node_ids_(overdue_node_ids) {}

 private:
  bool IsFormerMemberUp(const ReplicaGroup& group, size_t index) const {
    const pb::NodeInfo* former = map().FindNode(group.former_node_ids[index]);
    return former != nullptr && former->is_up();
  }

  bool ShouldReinstateFormerMember(const ReplicaGroup& group, size_t index) const override {
    if (!IsFormerMemberUp(group, index) || group.member_states[index] == MemberState::kTrusted)
      return false;
    const pb::NodeInfo& former = *map().FindNode(group.former_node_ids[index]);
    return (!map().FindNode(group.node_ids[index])->is_up() || HasNoSpaceForCopy(group, index)) &&
           former.membership() == pb::NodeInfo::IN && CanReplaceMember(map(), group, index, former);
  }

  bool ShouldReplaceMember(const ReplicaGroup& group, size_t index) override {
    const NodeId node_id = group.node_ids[index];
    const pb::NodeInfo& node = *map().FindNode(node_id);
    const bool is_in = node.membership() == pb::NodeInfo::IN;
    // A working member leaves only a group that is otherwise complete.
    if (map().IsReplicaAvailable(group, index)) {
      return map().CountAvailableReplicas(group) == group.member_count() &&
             (!is_in || SharesFailureDomain(map(), group, index));
    }
    const size_t source_count = map().CountReadableFragments(group);
    const bool is_empty = has_all_reports_ && map().CountAvailableReplicas(group) > 0 &&
                          usage_.GetCodedBytes(group.group_id) == 0;
    if (source_count < group.min_source_count() && !is_empty && !IsFormerMemberUp(group, index))
      return node.is_lost() && source_count > 0 && MayHaveLostStripes(map(), group.group_id, 0);
    if (is_in) return HasNoSpaceForCopy(group, index) || IsExcessDecode(group, index);
    const bool may_return = node.membership() == pb::NodeInfo::OUT && !node.is_lost() &&
                            group.HasIntactMember(node_id) && !overdue_node_ids_.contains(node_id);
    return !may_return || is_empty || source_count + 1 < group.member_count();
  }

  // The node decodes its groups in the order of this pass.
  bool IsExcessDecode(const ReplicaGroup& group, size_t index) {
    const NodeId node_id = group.node_ids[index];
    const uint64_t stored_bytes = usage_.GetStoredBytes(node_id, group.GetStorageId(index));
    return group.member_states[index] == MemberState::kIncomplete &&
           map().FindNode(node_id)->is_up() && !IsFormerMemberUp(group, index) &&
           2 * stored_bytes * group.code.data_count < usage_.GetCodedBytes(group.group_id) &&
           ++decode_counts_[node_id] > kMaxIncomingGroupCount;
  }

  const UsageTracker& usage_;
  const absl::btree_set<NodeId>& overdue_node_ids_;
  bool has_all_reports_ = usage_.HasAllReports(map());
  absl::flat_hash_map<NodeId, int> decode_counts_;
};

}  // namespace

void RepairGroups(Runtime& runtime, MapEditor& editor, PoolId pool_id,
                  const NodeList& eligible_nodes) {
  GroupRepairer(runtime, editor, editor.map().groups(pool_id), eligible_nodes).RepairGroups();
}

void RepairCodedGroups(Runtime& runtime, MapEditor& editor, const NodeList& eligible_nodes,
                       const UsageTracker& usage, const absl::btree_set<NodeId>& overdue_node_ids) {
  CodedGroupRepairer(runtime, editor, eligible_nodes, usage, overdue_node_ids).RepairGroups();
}

}  // namespace epochfs
