#include "map/server/placement/coded_group_creation.h"

#include <absl/container/flat_hash_set.h>

#include <ranges>

#include "map/server/placement/group_targets.h"
#include "runtime/runtime.h"

namespace epochfs {
namespace {

constexpr std::array<StripeCode, 4> kStripeCodes = {{{12, 3}, {6, 3}, {4, 2}, {3, 2}}};
constexpr size_t kMinUsableGroupCount = 4;
// The groups of one code, retired ones included, stay below this multiple of the target.
constexpr size_t kLimitFactor = 2;
constexpr size_t kMaxCreationCount = 256;  // Bounds the time of one call.
constexpr uint64_t kJitterResolution = 1024;

// A node that is only down counts, so that an outage does not change the code.
bool IsLongTermMember(const pb::NodeInfo& node) {
  return node.membership() != pb::NodeInfo::DRAINING && !node.is_lost();
}

// Leaves out the nodes that are down and that no group needs. Nothing waits for those, and `status`
// does not report them.
size_t CountDomainsInUse(const ClusterMap& map) {
  absl::flat_hash_set<NodeId> replaced_ids;
  for (const auto& [node_id, node] : map.nodes()) {
    if (node.membership() == pb::NodeInfo::OUT) replaced_ids.insert(node_id);
  }
  map.ForEachGroup([&](const ReplicaGroup& group) {
    for (size_t index = 0; !replaced_ids.empty() && index < group.member_count(); ++index) {
      replaced_ids.erase(group.node_ids[index]);
      replaced_ids.erase(group.former_node_ids[index]);
    }
  });
  return CountFailureDomains(map, [&](const pb::NodeInfo& node) {
    return IsLongTermMember(node) && !replaced_ids.contains(NodeId{node.node_id()});
  });
}

class CodedGroupCreator {
 public:
  CodedGroupCreator(Runtime& runtime, MapEditor& editor, StripeCode code,
                    const NodeList& eligible_nodes)
      : runtime_(runtime),
        editor_(editor),
        code_(code),
        eligible_nodes_(eligible_nodes),
        loads_(ComputeGroupTargets(PoolId::kData, eligible_nodes)),
        target_count_(GetCodedGroupTarget(
            std::ranges::count_if(std::views::values(editor.map().nodes()), IsLongTermMember),
            code)) {
    for (const ReplicaGroup& group : editor.map().coded_groups()) {
      if (!group.is_retired) CountActiveGroup(group.node_ids);
    }
  }

  void ReactivateGroups() {
    for (ReplicaGroup group : editor_.map().coded_groups()) {
      if (!group.is_retired || group.code != code_ || !NeedsGroup()) continue;
      group.is_retired = false;
      editor_.PutGroup(group);
      CountActiveGroup(group.node_ids);
    }
  }

  void CreateGroups() {
    const size_t group_count =
        std::ranges::count(editor_.map().coded_groups(), code_, &ReplicaGroup::code);
    const size_t limit = std::min(group_count + kMaxCreationCount, kLimitFactor * target_count_);
    for (size_t count = group_count; count < limit && NeedsGroup(); ++count) {
      const GroupMembers node_ids = ChooseMembers();
      if (node_ids.size() < code_.fragment_count()) return;
      editor_.AddCodedGroup(code_, node_ids);
      CountActiveGroup(node_ids);
    }
  }

 private:
  bool NeedsGroup() const {
    return active_count_ < target_count_ || usable_count_ < kMinUsableGroupCount;
  }

  void CountActiveGroup(const GroupMembers& node_ids) {
    ++active_count_;
    const auto is_full = [&](NodeId node_id) { return editor_.map().FindNode(node_id)->is_full(); };
    if (std::ranges::none_of(node_ids, is_full)) ++usable_count_;
    for (const NodeId node_id : node_ids) {
      if (const auto load = loads_.find(node_id); load != loads_.end()) ++load->second.group_count;
    }
  }

  // Returns the least loaded node of each of the least loaded domains. Their order is random,
  // because only the first members serve healthy reads.
  GroupMembers ChooseMembers() {
    std::vector<std::pair<double, const pb::NodeInfo*>> candidates;
    for (const pb::NodeInfo* node : eligible_nodes_) {
      const GroupLoad& load = loads_.at(NodeId{node->node_id()});
      const double jitter =
          static_cast<double>(runtime_.GetRandom(kJitterResolution)) / kJitterResolution;
      candidates.emplace_back((load.group_count + jitter) / load.target, node);
    }
    std::ranges::sort(candidates, {}, [](const auto& candidate) {
      return std::pair(candidate.first, candidate.second->node_id());
    });
    GroupMembers node_ids;
    absl::flat_hash_set<std::string_view> domains;
    for (const auto& [load, node] : candidates) {
      if (node_ids.size() == code_.fragment_count()) break;
      if (!domains.insert(node->failure_domain()).second) continue;
      node_ids.push_back(NodeId{node->node_id()});
      std::swap(node_ids.back(), node_ids[runtime_.GetRandom(node_ids.size())]);
    }
    return node_ids;
  }

  Runtime& runtime_;
  MapEditor& editor_;
  StripeCode code_;
  const NodeList& eligible_nodes_;
  absl::flat_hash_map<NodeId, GroupLoad> loads_;  // Of eligible nodes.
  size_t target_count_;
  size_t active_count_ = 0;
  size_t usable_count_ = 0;  // Active groups without a full member.
};

}  // namespace

std::optional<StripeCode> ChooseStripeCode(const ClusterMap& map) {
  absl::flat_hash_map<std::string_view, uint64_t> domain_bytes;
  uint64_t total_bytes = 0;
  uint64_t max_bytes = 1;
  for (const auto& [node_id, node] : map.nodes()) {
    if (!IsLongTermMember(node)) continue;
    total_bytes += node.quota_bytes();
    max_bytes = std::max(max_bytes, domain_bytes[node.failure_domain()] += node.quota_bytes());
  }
  const size_t max_fragment_count = CountDomainsInUse(map);
  for (const StripeCode code : kStripeCodes) {
    if (code.fragment_count() < total_bytes / max_bytes &&
        code.fragment_count() <= max_fragment_count)
      return code;
  }
  return std::nullopt;
}

void CreateAndRetireCodedGroups(Runtime& runtime, MapEditor& editor,
                                const NodeList& eligible_nodes) {
  const ClusterMap& map = editor.map();
  const std::optional<StripeCode> code =
      map.pool(PoolId::kData).coding().is_enabled() ? ChooseStripeCode(map) : std::nullopt;
  const size_t domain_count = CountFailureDomains(map, IsLongTermMember);
  for (const ReplicaGroup& current : map.coded_groups()) {
    if (current.is_retired || (code && current.member_count() >= code->fragment_count() &&
                               current.member_count() < domain_count)) {
      continue;
    }
    ReplicaGroup group = current;
    group.is_retired = true;
    group.version = editor.next_epoch();
    editor.PutGroup(group);
  }
  if (!code) return;
  CodedGroupCreator creator(runtime, editor, *code, eligible_nodes);
  creator.ReactivateGroups();
  creator.CreateGroups();
}

}  // namespace epochfs
