// Encodes, validates and applies the deltas of ClusterMap.
#include <algorithm>

#include "map/cluster_map.h"

namespace epochfs {
namespace {

// Requires that `info` has passed ValidateDelta.
ReplicaGroup DecodeGroup(const pb::GroupInfo& info) {
  ReplicaGroup group{.group_id = GroupId{info.group_id()},
                     .version = info.version(),
                     .is_retired = info.is_retired()};
  for (int index = 0; index < info.node_ids_size(); ++index) {
    group.node_ids[index] = NodeId{info.node_ids(index)};
    group.former_node_ids[index] = NodeId{info.former_node_ids(index)};
    group.member_states[index] = static_cast<MemberState>(info.member_states(index));
  }
  return group;
}

bool IsGroupValid(const pb::GroupInfo& info, absl::FunctionRef<bool(uint32_t)> is_known_node) {
  return info.node_ids_size() == kReplicaCount && info.member_states_size() == kReplicaCount &&
         info.former_node_ids_size() == kReplicaCount &&
         std::ranges::all_of(info.node_ids(), is_known_node) &&
         std::ranges::all_of(
             info.former_node_ids(),
             [&](uint32_t node_id) { return node_id == 0 || is_known_node(node_id); }) &&
         std::ranges::max(info.member_states()) <= ToInteger(MemberState::kIncomplete);
}

Status ValidateBlocklist(const pb::MapDelta& delta) {
  const auto& bounds = delta.blocklisted_ranges();
  for (int index = 0; index < bounds.size(); index += 2) {
    if (index + 1 == bounds.size() || bounds[index] > bounds[index + 1]) {
      return MakeError(ErrorCode::kCorrupt,
                       "map delta has an invalid blocklist range from instance_id={}",
                       bounds[index]);
    }
  }
  return {};
}

void DecodeBlocklist(const pb::MapDelta& delta, InstanceSet& instance_ids) {
  const auto& bounds = delta.blocklisted_ranges();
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
    if (base_group == nullptr || *base_group != group) *delta.add_groups() = EncodeGroup(group);
  });
  base.ForEachGroup([&](const ReplicaGroup& group) {
    if (map.FindGroup(group.group_id) == nullptr)
      delta.add_removed_group_ids(ToInteger(group.group_id));
  });
}

}  // namespace

pb::GroupInfo EncodeGroup(const ReplicaGroup& group) {
  pb::GroupInfo info;
  info.set_group_id(ToInteger(group.group_id));
  info.set_version(group.version);
  info.set_is_retired(group.is_retired);
  for (size_t index = 0; index < kReplicaCount; ++index) {
    info.add_node_ids(ToInteger(group.node_ids[index]));
    info.add_former_node_ids(ToInteger(group.former_node_ids[index]));
    info.add_member_states(ToInteger(group.member_states[index]));
  }
  return info;
}

void EncodeBlocklist(const InstanceSet& instance_ids, pb::MapDelta& delta) {
  for (const auto& [first, last] : instance_ids.ranges()) {
    delta.add_blocklisted_ranges(ToInteger(first));
    delta.add_blocklisted_ranges(ToInteger(last));
  }
}

void AccumulateChange(const pb::MapDelta& delta, MapChange& change) {
  DecodeBlocklist(delta, change.blocklisted);
  for (const auto& node : delta.nodes()) change.node_ids.push_back(NodeId{node.node_id()});
  for (const uint32_t id : delta.removed_node_ids()) change.node_ids.push_back(NodeId{id});
  for (const auto& group : delta.groups()) change.group_ids.push_back(GroupId{group.group_id()});
  for (const uint32_t id : delta.removed_group_ids()) change.group_ids.push_back(GroupId{id});
  for (const auto& pool : delta.pools()) change.pool_ids.push_back(kAllPools[pool.pool_id()]);
  for (const auto& shard : delta.shards()) change.shard_ids.push_back(ShardId{shard.shard_id()});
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
  delta.set_format_version(kMapFormatVersion);
  delta.set_epoch(ToInteger(epoch_));
  AddNodeDifferences(base, *this, delta);
  AddGroupDifferences(base, *this, delta);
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
  EncodeBlocklist(blocklist_.ComputeDifference(base.blocklist_), delta);
  return delta;
}

Status ClusterMap::ValidateDelta(const pb::MapDelta& delta) const {
  if (delta.format_version() != kMapFormatVersion || Epoch{delta.epoch()} <= epoch_) {
    return MakeError(
        ErrorCode::kCorrupt,
        "map delta has format_version={} and epoch={}; expected {} and an epoch after {}",
        delta.format_version(), delta.epoch(), kMapFormatVersion, epoch_);
  }
  const auto is_known_node = [&](uint32_t node_id) {
    return nodes_.contains(NodeId{node_id}) ||
           std::ranges::binary_search(delta.nodes(), node_id, {}, &pb::NodeInfo::node_id);
  };
  for (const pb::GroupInfo& group : delta.groups()) {
    if (!IsGroupValid(group, is_known_node)) {
      return MakeError(ErrorCode::kCorrupt, "map delta has invalid members for group_id={}",
                       group.group_id());
    }
  }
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
  return ValidateBlocklist(delta);
}

Status ClusterMap::ApplyDelta(const pb::MapDelta& delta) {
  RETURN_IF_ERROR(ValidateDelta(delta));
  epoch_ = Epoch{delta.epoch()};
  for (const pb::NodeInfo& node : delta.nodes()) nodes_[NodeId{node.node_id()}] = node;
  for (const uint32_t node_id : delta.removed_node_ids()) nodes_.erase(NodeId{node_id});
  for (const pb::PoolInfo& pool : delta.pools()) pools_[pool.pool_id()] = pool;
  for (const pb::GroupInfo& group : delta.groups()) PutGroup(DecodeGroup(group));
  for (const uint32_t group_id : delta.removed_group_ids()) RemoveGroup(GroupId{group_id});
  for (const auto& server : delta.metadata_servers()) metadata_servers_[server.name()] = server;
  for (const std::string& name : delta.removed_metadata_servers()) metadata_servers_.erase(name);
  for (const pb::ShardAssignment& shard : delta.shards()) {
    if (shard.shard_id() >= shards_.size()) shards_.resize(shard.shard_id() + 1);
    shards_[shard.shard_id()] = shard;
  }
  DecodeBlocklist(delta, blocklist_);
  return {};
}

void ClusterMap::PutGroup(const ReplicaGroup& group) {
  std::vector<ReplicaGroup>& pool_groups = groups_[ToInteger(GetPool(group.group_id))];
  const auto position =
      std::ranges::lower_bound(pool_groups, group.group_id, {}, &ReplicaGroup::group_id);
  if (position != pool_groups.end() && position->group_id == group.group_id) {
    *position = group;
  } else {
    pool_groups.insert(position, group);
  }
}

void ClusterMap::RemoveGroup(GroupId group_id) {
  std::erase_if(groups_[ToInteger(GetPool(group_id))],
                [&](const ReplicaGroup& group) { return group.group_id == group_id; });
}

}  // namespace epochfs
