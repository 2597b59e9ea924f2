// The queries of ClusterMap. Its deltas are in cluster_map_delta.cc.
#include "map/cluster_map.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <bit>

#include "base/checksum.h"
#include "runtime/runtime.h"

namespace epochfs {
namespace {

// How many random groups are tried before a scan.
constexpr int kSampleCount = 24;

// Every process computes the same value.
uint32_t HashSeed(uint64_t seed) {
  const auto bytes = std::bit_cast<std::array<char, sizeof(seed)>>(seed);
  return ComputeCrc32c(std::string_view(bytes.data(), bytes.size()));
}

const ReplicaGroup* FindGroupIn(std::span<const ReplicaGroup> groups, GroupId group_id) {
  const auto group = std::ranges::lower_bound(groups, group_id, {}, &ReplicaGroup::group_id);
  return group != groups.end() && group->group_id == group_id ? &*group : nullptr;
}

}  // namespace

ClusterMap::ClusterMap() {
  for (size_t index = 0; index < kPoolCount; ++index) pools_[index].set_pool_id(index);
}

const pb::NodeInfo* ClusterMap::FindNode(NodeId node_id) const {
  const auto entry = nodes_.find(node_id);
  return entry == nodes_.end() ? nullptr : &entry->second;
}

const pb::NodeInfo* ClusterMap::FindNodeByName(std::string_view name) const {
  for (const auto& [node_id, node] : nodes_) {
    if (node.name() == name) return &node;
  }
  return nullptr;
}

std::vector<const pb::NodeInfo*> ClusterMap::ListPoolNodes(PoolId pool_id) const {
  constexpr size_t kMinSsdDomainCount = 5;  // Three remain after two failures.
  std::vector<const pb::NodeInfo*> all_nodes;
  std::vector<const pb::NodeInfo*> ssd_nodes;
  absl::flat_hash_set<std::string_view> ssd_domains;
  absl::flat_hash_set<std::string_view> writable_domains;
  const bool prefers_ssds =
      pool_id != PoolId::kData && !pool(PoolId::kMetadata).exceeds_ssd_space();
  for (const auto& [node_id, node] : nodes_) {
    all_nodes.push_back(&node);
    if (!prefers_ssds || !IsSsdNode(node)) continue;
    ssd_nodes.push_back(&node);
    if (node.membership() != pb::NodeInfo::IN) continue;
    ssd_domains.insert(node.failure_domain());
    if (IsNodeWritable(node, pool_id)) writable_domains.insert(node.failure_domain());
  }
  return ssd_domains.size() >= kMinSsdDomainCount && writable_domains.size() >= kReplicaCount
             ? ssd_nodes
             : all_nodes;
}

uint64_t ClusterMap::ComputePoolCapacity(PoolId pool_id) const {
  uint64_t capacity = 0;
  for (const pb::NodeInfo* node : ListPoolNodes(pool_id))
    capacity += node->quota_bytes() / kReplicaCount;
  const uint64_t quota_bytes = pool(pool_id).quota_bytes();
  return quota_bytes != 0 ? std::min(quota_bytes, capacity) : capacity;
}

const ReplicaGroup* ClusterMap::FindGroup(GroupId group_id) const {
  const ReplicaGroup* group = FindGroupIn(groups(GetPool(group_id)), group_id);
  if (group != nullptr) return group;
  group = FindGroupIn(coded_groups(), GetCodedGroupId(group_id));
  return group != nullptr && GetFragmentIndex(group_id) < group->member_count() ? group : nullptr;
}

std::vector<GroupId> ClusterMap::ListGroupsOfNode(NodeId node_id) const {
  std::vector<GroupId> group_ids;
  ForEachGroup([&](const ReplicaGroup& group) {
    if (group.HasMember(node_id)) group_ids.push_back(group.group_id);
  });
  return group_ids;
}

size_t ClusterMap::CountGroupsNeedingNode(NodeId node_id) const {
  size_t group_count = 0;
  ForEachGroup([&](const ReplicaGroup& group) {
    if (group.HasMember(node_id) || group.HasFormerMember(node_id)) ++group_count;
  });
  return group_count;
}

bool ClusterMap::IsReplicaAvailable(const ReplicaGroup& group, size_t index) const {
  return group.member_states[index] == MemberState::kTrusted &&
         nodes_.at(group.node_ids[index]).is_up();
}

size_t ClusterMap::CountAvailableReplicas(const ReplicaGroup& group) const {
  size_t replica_count = 0;
  for (size_t index = 0; index < group.member_count(); ++index) {
    if (IsReplicaAvailable(group, index)) ++replica_count;
  }
  return replica_count;
}

size_t ClusterMap::CountReadableFragments(const ReplicaGroup& group) const {
  size_t fragment_count = 0;
  for (size_t index = 0; index < group.member_count(); ++index) {
    const pb::NodeInfo* former = FindNode(group.former_node_ids[index]);
    if (IsReplicaAvailable(group, index) || (former != nullptr && former->is_up()))
      ++fragment_count;
  }
  return fragment_count;
}

bool ClusterMap::IsGroupRecoverable(const ReplicaGroup& group) const {
  if (group.is_coded()) {
    size_t fragment_count = 0;
    for (size_t index = 0; index < group.member_count(); ++index) {
      const bool is_member_intact = group.member_states[index] != MemberState::kIncomplete &&
                                    !FindNode(group.node_ids[index])->is_lost();
      if (is_member_intact || group.former_node_ids[index] != NodeId{}) ++fragment_count;
    }
    return fragment_count >= group.code.data_count;
  }
  size_t reindexed_count = 0;
  for (const NodeId node_id : group.node_ids) {
    if (FindNode(node_id)->is_lost()) continue;
    if (group.HasIntactMember(node_id)) return true;
    if (group.HasMemberInState(node_id, MemberState::kReindexed)) ++reindexed_count;
  }
  return reindexed_count >= 2;
}

bool ClusterMap::IsGroupWritable(const ReplicaGroup& group) const {
  if (group.is_retired || !group.AreAllMembersTrusted()) return false;
  return std::ranges::all_of(group.node_ids, [&](NodeId node_id) {
    return IsNodeWritable(nodes_.at(node_id), GetPool(group.group_id));
  });
}

const ReplicaGroup* ClusterMap::ChooseWritableGroupIf(
    Runtime& runtime, PoolId pool_id,
    absl::FunctionRef<bool(const ReplicaGroup&)> is_acceptable) const {
  const std::span<const ReplicaGroup> candidates = groups(pool_id);
  if (candidates.empty()) return nullptr;
  size_t index = 0;
  for (size_t attempt = 0; attempt < kSampleCount + candidates.size(); ++attempt) {
    index = attempt < kSampleCount ? runtime.GetRandom(candidates.size())
                                   : (index + 1) % candidates.size();
    const ReplicaGroup& group = candidates[index];
    if (is_acceptable(group) && IsGroupWritable(group)) return &group;
  }
  return nullptr;
}

const ReplicaGroup* ClusterMap::ChooseWritableGroup(
    Runtime& runtime, PoolId pool_id, std::span<const NodeId> avoided_node_ids) const {
  for (size_t max_overlap = 0; max_overlap <= kReplicaCount; ++max_overlap) {
    const ReplicaGroup* chosen =
        ChooseWritableGroupIf(runtime, pool_id, [&](const ReplicaGroup& group) {
          return group.CountMembersIn(avoided_node_ids) <= max_overlap;
        });
    if (chosen != nullptr) return chosen;
  }
  return nullptr;
}

size_t ClusterMap::CountSharedFailureDomains(const ReplicaGroup& left,
                                             const ReplicaGroup& right) const {
  const auto get_domain = [&](NodeId node_id) -> std::string_view {
    return nodes_.at(node_id).failure_domain();
  };
  std::array<std::string_view, kReplicaCount> left_domains;
  std::ranges::transform(left.node_ids, left_domains.begin(), get_domain);
  return std::ranges::count_if(right.node_ids, [&](NodeId node_id) {
    return std::ranges::count(left_domains, get_domain(node_id)) > 0;
  });
}

const ReplicaGroup* ClusterMap::SamplePreferredGroup(Runtime& runtime, PoolId pool_id,
                                                     const ReplicaGroup* previous,
                                                     std::span<const NodeId> avoided_node_ids,
                                                     const GroupPreferences& preferences) const {
  const std::span<const ReplicaGroup> candidates = groups(pool_id);
  if (candidates.empty()) return nullptr;
  const ReplicaGroup* best = nullptr;
  size_t best_cost = SIZE_MAX;
  for (int attempt = 0; attempt < kSampleCount && best_cost > 0; ++attempt) {
    const ReplicaGroup& group =
        candidates[preferences.affinity_seed == 0
                       ? runtime.GetRandom(candidates.size())
                       : HashSeed(preferences.affinity_seed + attempt) % candidates.size()];
    if (group.CountMembersIn(avoided_node_ids) > 0 ||
        (previous != nullptr && group.CountMembersIn(previous->node_ids) > 0)) {
      continue;
    }
    size_t cost = std::ranges::count_if(group.node_ids, [&](NodeId node_id) {
      return std::ranges::binary_search(preferences.slow_node_ids, node_id);
    });
    if (previous != nullptr && cost < best_cost)
      cost += CountSharedFailureDomains(*previous, group);
    if (cost < best_cost && IsGroupWritable(group)) {
      best = &group;
      best_cost = cost;
    }
  }
  return best;
}

std::vector<const ReplicaGroup*> ClusterMap::ChooseWritableGroups(
    Runtime& runtime, PoolId pool_id, size_t count, std::span<const NodeId> avoided_node_ids,
    const GroupPreferences& preferences) const {
  std::vector<const ReplicaGroup*> chosen;
  while (chosen.size() < count) {
    const ReplicaGroup* next = SamplePreferredGroup(
        runtime, pool_id, chosen.empty() ? nullptr : chosen.back(), avoided_node_ids, preferences);
    for (size_t max_overlap = 0; !chosen.empty() && next == nullptr && max_overlap < kReplicaCount;
         ++max_overlap) {
      next = ChooseWritableGroupIf(runtime, pool_id, [&](const ReplicaGroup& group) {
        return group.CountMembersIn(chosen.back()->node_ids) <= max_overlap &&
               group.CountMembersIn(avoided_node_ids) == 0;
      });
    }
    if (next == nullptr) next = ChooseWritableGroup(runtime, pool_id, avoided_node_ids);
    if (next == nullptr) break;
    chosen.push_back(next);
  }
  return chosen;
}

std::vector<std::string> ClusterMap::ListRelayAddresses() const {
  std::vector<std::string> addresses;
  for (const auto& [name, server] : metadata_servers_) {
    if (server.is_up()) addresses.push_back(server.address());
  }
  return addresses;
}

const pb::ShardAssignment* ClusterMap::FindShard(ShardId shard_id) const {
  return ToInteger(shard_id) < shards_.size() ? &shards_[ToInteger(shard_id)] : nullptr;
}

Status ClusterMap::CheckShardExists(ShardId shard_id) const {
  if (FindShard(shard_id) != nullptr) return {};
  return MakeError(ErrorCode::kInvalidArgument, "shard={} does not exist; shard_count={}", shard_id,
                   shard_count());
}

}  // namespace epochfs
