// Encodes, validates and applies the deltas of ClusterMap.
#include <absl/container/flat_hash_set.h>

#include <algorithm>

#include "map/cluster_map.h"

namespace epochfs {
namespace {

// Requires that `table` has passed ValidateGroups. `first_element` is the index of the row's first
// member in the columns that have one element per member.
ReplicaGroup DecodeGroup(const pb::GroupTable& table, int row, int first_element) {
  const StripeCode code =
      table.data_counts().empty()
          ? StripeCode()
          : StripeCode::Create(table.data_counts(row), table.parity_counts(row)).value();
  ReplicaGroup group{
      .group_id = GroupId{table.group_ids(row)},
      .code = code,
      .is_retired = table.retired_flags(row),
      .node_ids = GroupMembers(code == StripeCode() ? kReplicaCount : code.fragment_count()),
      .version = table.versions(row)};
  for (size_t index = 0; index < group.member_count(); ++index) {
    const int element = first_element + static_cast<int>(index);
    group.node_ids[index] = NodeId{table.node_ids(element)};
    group.former_node_ids[index] = NodeId{table.former_node_ids(element)};
    group.member_states[index] = static_cast<MemberState>(table.member_states(element));
    group.former_trust_flags[index] =
        std::ranges::binary_search(table.trusted_former_indexes(), static_cast<uint32_t>(element));
  }
  return group;
}

// Returns the members of all rows, or -1 if a code or the id of a coded group is invalid.
int64_t CountMembers(const pb::GroupTable& table, bool is_coded) {
  const int code_count = is_coded ? table.group_ids_size() : 0;
  if (table.data_counts_size() != code_count || table.parity_counts_size() != code_count) return -1;
  if (!is_coded) return table.group_ids_size() * int64_t{kReplicaCount};
  int64_t member_count = 0;
  for (int row = 0; row < code_count; ++row) {
    const GroupId group_id{table.group_ids(row)};
    if (!StripeCode::Create(table.data_counts(row), table.parity_counts(row)) ||
        GetPool(group_id) != PoolId::kData || GetFragmentIndex(group_id) != 0) {
      return -1;
    }
    member_count += table.data_counts(row) + table.parity_counts(row);
  }
  return member_count;
}

Status ValidateGroups(const ClusterMap& map, const pb::MapDelta& delta, bool is_coded) {
  const pb::GroupTable& table = is_coded ? delta.coded_groups() : delta.groups();
  const int row_count = table.group_ids_size();
  const int64_t member_count = CountMembers(table, is_coded);
  const auto is_valid_state = [](uint32_t state) {
    return state <= ToInteger(MemberState::kReindexed);
  };
  const auto is_former_member = [&](uint32_t element) {
    return element < member_count && table.former_node_ids(static_cast<int>(element)) != 0;
  };
  if (table.versions_size() != row_count || table.retired_flags_size() != row_count ||
      table.node_ids_size() != member_count || table.former_node_ids_size() != member_count ||
      table.member_states_size() != member_count ||
      !std::ranges::all_of(table.member_states(), is_valid_state) ||
      !std::ranges::is_sorted(table.trusted_former_indexes()) ||
      !std::ranges::all_of(table.trusted_former_indexes(), is_former_member)) {
    return MakeError(ErrorCode::kCorrupt, "map delta has a malformed table of {} groups",
                     row_count);
  }
  absl::flat_hash_set<uint32_t> node_ids;
  for (const uint32_t node_id : table.node_ids()) node_ids.insert(node_id);
  for (const uint32_t node_id : table.former_node_ids()) {
    if (node_id != 0) node_ids.insert(node_id);
  }
  for (const pb::NodeInfo& node : delta.nodes()) node_ids.erase(node.node_id());
  if (!std::ranges::all_of(node_ids,
                           [&](uint32_t id) { return map.nodes().contains(NodeId{id}); })) {
    return MakeError(ErrorCode::kCorrupt, "map delta for epoch={} has a group with an unknown node",
                     delta.epoch());
  }
  return {};
}

Status ValidateInstanceRanges(const google::protobuf::RepeatedField<uint64_t>& bounds) {
  for (int index = 0; index < bounds.size(); index += 2) {
    if (index + 1 == bounds.size() || bounds[index] > bounds[index + 1]) {
      return MakeError(ErrorCode::kCorrupt,
                       "map delta has an invalid blocklist range from instance_id={}",
                       bounds[index]);
    }
  }
  return {};
}

void DecodeInstanceRanges(const google::protobuf::RepeatedField<uint64_t>& bounds,
                          InstanceSet& instance_ids) {
  for (int index = 0; index < bounds.size(); index += 2) {
    instance_ids.InsertRange(InstanceId{bounds[index]}, InstanceId{bounds[index + 1]});
  }
}

// True if `base` is absent or differs from `message`.
bool IsModified(const google::protobuf::MessageLite& message,
                const google::protobuf::MessageLite* base) {
  return base == nullptr || message.SerializeAsString() != base->SerializeAsString();
}

template <typename Id>
void SortAndDeduplicate(std::vector<Id>& ids) {
  std::ranges::sort(ids);
  ids.erase(std::ranges::unique(ids).begin(), ids.end());
}

void AddNodeDifferences(const ClusterMap& base, const ClusterMap& map, pb::MapDelta& delta) {
  for (const auto& [node_id, node] : map.nodes()) {
    if (IsModified(node, base.FindNode(node_id))) *delta.add_nodes() = node;
  }
  for (const auto& [node_id, node] : base.nodes()) {
    if (map.FindNode(node_id) == nullptr) delta.add_removed_node_ids(ToInteger(node_id));
  }
}

void AddGroupDifferences(const ClusterMap& base, const ClusterMap& map, pb::MapDelta& delta) {
  map.ForEachGroup([&](const ReplicaGroup& group) {
    const ReplicaGroup* base_group = base.FindGroup(group.group_id);
    if (base_group == nullptr || *base_group != group) EncodeGroup(group, delta);
  });
  base.ForEachGroup([&](const ReplicaGroup& group) {
    if (map.FindGroup(group.group_id) == nullptr)
      delta.add_removed_group_ids(ToInteger(group.group_id));
  });
}

void AddKeyDifferences(const ClusterMap& base, const ClusterMap& map, pb::MapDelta& delta) {
  for (const auto& [name, key] : map.keys()) {
    const auto base_key = base.keys().find(name);
    if (IsModified(key, base_key == base.keys().end() ? nullptr : &base_key->second))
      *delta.add_keys() = key;
  }
}

}  // namespace

void EncodeGroup(const ReplicaGroup& group, pb::MapDelta& delta) {
  pb::GroupTable& table =
      *(group.is_coded() ? delta.mutable_coded_groups() : delta.mutable_groups());
  if (group.is_coded()) {
    table.add_data_counts(group.code.data_count);
    table.add_parity_counts(group.code.parity_count);
  }
  table.add_group_ids(ToInteger(group.group_id));
  table.add_versions(group.version);
  table.add_retired_flags(group.is_retired);
  for (size_t index = 0; index < group.member_count(); ++index) {
    if (group.former_trust_flags[index]) table.add_trusted_former_indexes(table.node_ids_size());
    table.add_node_ids(ToInteger(group.node_ids[index]));
    table.add_former_node_ids(ToInteger(group.former_node_ids[index]));
    table.add_member_states(ToInteger(group.member_states[index]));
  }
}

void EncodeInstanceRanges(const InstanceSet& instance_ids,
                          google::protobuf::RepeatedField<uint64_t>& bounds) {
  for (const auto& [first, last] : instance_ids.ranges()) {
    bounds.Add(ToInteger(first));
    bounds.Add(ToInteger(last));
  }
}

void AccumulateChange(const pb::MapDelta& delta, MapChange& change) {
  DecodeInstanceRanges(delta.blocklisted_ranges(), change.blocklisted);
  for (const auto& node : delta.nodes()) change.node_ids.push_back(NodeId{node.node_id()});
  for (const uint32_t id : delta.removed_node_ids()) change.node_ids.push_back(NodeId{id});
  for (const uint32_t id : delta.groups().group_ids()) change.group_ids.push_back(GroupId{id});
  for (const uint32_t id : delta.coded_groups().group_ids())
    change.group_ids.push_back(GroupId{id});
  for (const uint32_t id : delta.removed_group_ids()) change.group_ids.push_back(GroupId{id});
  for (const auto& pool : delta.pools()) change.pool_ids.push_back(kAllPools[pool.pool_id()]);
  for (const auto& shard : delta.shards()) change.shard_ids.push_back(ShardId{shard.shard_id()});
  change.has_key_changes |= !delta.keys().empty();
  SortAndDeduplicate(change.node_ids);
  SortAndDeduplicate(change.group_ids);
  SortAndDeduplicate(change.pool_ids);
  SortAndDeduplicate(change.shard_ids);
}

Result<ClusterMap> ClusterMap::ParseSnapshot(std::string_view snapshot) {
  pb::MapDelta delta;
  if (!delta.ParseFromArray(snapshot.data(), static_cast<int>(snapshot.size()))) {
    return MakeError(ErrorCode::kCorrupt, "malformed map snapshot of {} bytes", snapshot.size());
  }
  ClusterMap map;
  RETURN_IF_ERROR(map.ApplyDelta(delta));
  for (std::vector<ReplicaGroup>& pool_groups : map.groups_) pool_groups.shrink_to_fit();
  return map;
}

std::string ClusterMap::SerializeSnapshot() const {
  return ComputeDeltaFrom(ClusterMap()).SerializeAsString();
}

pb::MapDelta ClusterMap::ComputeDeltaFrom(const ClusterMap& base) const {
  pb::MapDelta delta;
  delta.set_format_version(kMapFormats.GetVersion(feature_level_));
  delta.set_epoch(ToInteger(epoch_));
  delta.set_history_id(history_id_);
  delta.set_rollback_count(rollback_count_);
  delta.mutable_restores()->Add(restores_.begin(), restores_.end());
  AddNodeDifferences(base, *this, delta);
  AddGroupDifferences(base, *this, delta);
  AddKeyDifferences(base, *this, delta);
  for (const PoolId pool_id : kAllPools) {
    if (IsModified(pool(pool_id), &base.pool(pool_id))) *delta.add_pools() = pool(pool_id);
  }
  for (const auto& [name, server] : metadata_servers_) *delta.add_metadata_servers() = server;
  for (const auto& [name, server] : base.metadata_servers_) {
    if (!metadata_servers_.contains(name)) delta.add_removed_metadata_servers(name);
  }
  for (const pb::ShardAssignment& shard : shards_) {
    if (IsModified(shard, base.FindShard(ShardId{shard.shard_id()}))) *delta.add_shards() = shard;
  }
  EncodeInstanceRanges(blocklist_.ComputeDifference(base.blocklist_),
                       *delta.mutable_blocklisted_ranges());
  EncodeInstanceRanges(outdated_instances_.ComputeDifference(base.outdated_instances_),
                       *delta.mutable_outdated_instance_ranges());
  return delta;
}

Status ClusterMap::ValidateDelta(const pb::MapDelta& delta) const {
  if (!kMapFormats.IsKnown(delta.format_version()) || Epoch{delta.epoch()} <= epoch_) {
    return MakeError(
        ErrorCode::kCorrupt,
        "map delta has format_version={} and epoch={}; expected 1 to {} and an epoch after {}",
        delta.format_version(), delta.epoch(), kMapFormatVersion, epoch_);
  }
  for (const bool is_coded : {false, true}) RETURN_IF_ERROR(ValidateGroups(*this, delta, is_coded));
  for (const pb::PoolInfo& pool : delta.pools()) {
    if (pool.pool_id() >= kPoolCount) {
      return MakeError(ErrorCode::kCorrupt, "map delta has unknown pool_id={}", pool.pool_id());
    }
  }
  for (const pb::ShardAssignment& shard : delta.shards()) {
    if (shard.shard_id() >= kMaxShardCount) {
      return MakeError(ErrorCode::kCorrupt, "map delta has invalid shard_id={}", shard.shard_id());
    }
  }
  RETURN_IF_ERROR(ValidateInstanceRanges(delta.outdated_instance_ranges()));
  return ValidateInstanceRanges(delta.blocklisted_ranges());
}

Status ClusterMap::ApplyDelta(const pb::MapDelta& delta) {
  RETURN_IF_ERROR(ValidateDelta(delta));
  epoch_ = Epoch{delta.epoch()};
  feature_level_ = kMapFormats.GetLevel(delta.format_version());
  history_id_ = delta.history_id();
  rollback_count_ = delta.rollback_count();
  if (!delta.restores().empty()) restores_.assign(delta.restores().begin(), delta.restores().end());
  for (const pb::NodeInfo& node : delta.nodes()) nodes_[NodeId{node.node_id()}] = node;
  for (const uint32_t node_id : delta.removed_node_ids()) nodes_.erase(NodeId{node_id});
  for (const pb::PoolInfo& pool : delta.pools()) pools_[pool.pool_id()] = pool;
  for (const pb::GroupTable* table : {&delta.groups(), &delta.coded_groups()}) {
    for (int row = 0, element = 0; row < table->group_ids_size(); ++row) {
      const ReplicaGroup group = DecodeGroup(*table, row, element);
      element += static_cast<int>(group.member_count());
      PutGroup(group);
    }
  }
  for (const uint32_t group_id : delta.removed_group_ids()) RemoveGroup(GroupId{group_id});
  for (const auto& server : delta.metadata_servers()) metadata_servers_[server.name()] = server;
  for (const std::string& name : delta.removed_metadata_servers()) metadata_servers_.erase(name);
  for (const pb::ShardAssignment& shard : delta.shards()) {
    if (shard.shard_id() >= shards_.size()) shards_.resize(shard.shard_id() + 1);
    shards_[shard.shard_id()] = shard;
  }
  for (const pb::KeyInfo& key : delta.keys()) keys_[key.name()] = key;
  DecodeInstanceRanges(delta.blocklisted_ranges(), blocklist_);
  DecodeInstanceRanges(delta.outdated_instance_ranges(), outdated_instances_);
  return {};
}

void ClusterMap::PutGroup(const ReplicaGroup& group) {
  std::vector<ReplicaGroup>& pool_groups =
      group.is_coded() ? groups_.back() : groups_[ToInteger(GetPool(group.group_id))];
  if (pool_groups.empty() || pool_groups.back().group_id < group.group_id) {
    pool_groups.push_back(group);
    return;
  }
  const auto position =
      std::ranges::lower_bound(pool_groups, group.group_id, {}, &ReplicaGroup::group_id);
  if (position != pool_groups.end() && position->group_id == group.group_id) {
    *position = group;
  } else {
    pool_groups.insert(position, group);
  }
}

void ClusterMap::RemoveGroup(GroupId group_id) {
  const auto has_id = [&](const ReplicaGroup& group) { return group.group_id == group_id; };
  if (std::erase_if(groups_[ToInteger(GetPool(group_id))], has_id) == 0)
    std::erase_if(groups_.back(), has_id);
}

}  // namespace epochfs
