#pragma once

#include <absl/container/btree_map.h>
#include <absl/functional/function_ref.h>

#include <span>
#include <string>
#include <vector>

#include "base/feature_level.h"
#include "base/ids.h"
#include "base/result.h"
#include "map/instance_set.h"
#include "map/replica_group.h"
#include "proto/map.pb.h"

namespace epochfs {

class Runtime;

// Version 2 adds keys, whose revocations a reader of version 1 would ignore.
inline constexpr FormatVersions kMapFormats{.at_level_1 = 2};
inline constexpr uint32_t kMapFormatVersion = kMapFormats.GetHighestVersion();

// What differs between two maps: entries that were added, modified or removed. The maps may be any
// number of epochs apart. The id lists are sorted and have no duplicates.
struct MapChange {
  InstanceSet blocklisted;
  std::vector<NodeId> node_ids;
  std::vector<GroupId> group_ids;
  std::vector<PoolId> pool_ids;
  std::vector<ShardId> shard_ids;
  bool has_key_changes = false;
};

// Which of the otherwise equal groups ChooseWritableGroups returns.
struct GroupPreferences {
  // Unless it is 0, equal seeds give the same groups, and the next seed mostly starts with the
  // second of them.
  uint64_t affinity_seed = 0;
  std::span<const NodeId> slow_node_ids;  // Sorted.
};

// The cluster map at one epoch: a copyable value of about 100 bytes per group.
// Applying a delta invalidates pointers into it, so do not keep one across a suspension.
// Invariant: every member and former member of a group is a node of the map.
class ClusterMap {
 public:
  using Nodes = absl::btree_map<NodeId, pb::NodeInfo>;
  using MetadataServers = absl::btree_map<std::string, pb::MetadataServerInfo>;
  using Keys = absl::btree_map<std::string, pb::KeyInfo>;

  ClusterMap();  // The empty map, at epoch 0.
  static Result<ClusterMap> ParseSnapshot(std::string_view snapshot);
  std::string SerializeSnapshot() const;

  // Advances to delta.epoch() in O(delta). A malformed delta is kCorrupt and changes nothing.
  Status ApplyDelta(const pb::MapDelta& delta);
  // Returns the delta that turns `base`, an earlier map, into this one. O(map).
  pb::MapDelta ComputeDeltaFrom(const ClusterMap& base) const;

  Epoch epoch() const { return epoch_; }
  // Every live process supports this level, and none may use a higher one. A shard must use
  // ShardContext::feature_level instead.
  FeatureLevel feature_level() const { return feature_level_; }

  // Random, and set in epoch 1, so it differs after etcd has started empty. A restore keeps it.
  // It is 0 if a release before 0.2.0 created the cluster.
  uint64_t history_id() const { return history_id_; }
  // Increases whenever an operator accepts that shards may have lost the ends of their journals.
  uint64_t rollback_count() const { return rollback_count_; }
  // Oldest first.
  std::span<const pb::RestoreInfo> restores() const { return restores_; }
  // False until enough storage nodes have joined to hold data.
  bool HasGroups() const { return !groups(PoolId::kMetadata).empty(); }

  const InstanceSet& blocklist() const { return blocklist_; }
  bool IsBlocklisted(InstanceId instance_id) const { return blocklist_.Contains(instance_id); }
  // True if the instance was blocklisted when the feature level was raised, so that the upgrade did
  // not check its release.
  bool IsOutdatedInstance(InstanceId instance_id) const {
    return outdated_instances_.Contains(instance_id);
  }

  // The Find methods return nullptr for an unknown id or name.
  const Nodes& nodes() const { return nodes_; }
  const pb::NodeInfo* FindNode(NodeId node_id) const;
  const pb::NodeInfo* FindNodeByName(std::string_view name) const;  // O(nodes).

  const pb::PoolInfo& pool(PoolId pool_id) const { return pools_[ToInteger(pool_id)]; }
  // Returns the nodes, in any state, whose device class the pool uses. The metadata and feed pools
  // use only SSDs if those span five failure domains, of which three are up, and unless the
  // metadata pool has exceeds_ssd_space.
  std::vector<const pb::NodeInfo*> ListPoolNodes(PoolId pool_id) const;
  // The logical bytes that those nodes can hold, or the pool's quota if that is less. O(nodes).
  uint64_t ComputePoolCapacity(PoolId pool_id) const;

  // In ascending order of id, without the coded groups.
  std::span<const ReplicaGroup> groups(PoolId pool_id) const { return groups_[ToInteger(pool_id)]; }
  std::span<const ReplicaGroup> coded_groups() const { return groups_.back(); }
  // Includes the coded groups, like the methods below that take no pool.
  void ForEachGroup(std::invocable<const ReplicaGroup&> auto visit) const {
    for (const auto& pool_groups : groups_) std::ranges::for_each(pool_groups, visit);
  }
  // A group that has left the map held no record, so all of its segments have length 0.
  // `group_id` may be any storage id of a coded group.
  const ReplicaGroup* FindGroup(GroupId group_id) const;
  // Returns the groups that have `node_id` as a member. O(groups).
  std::vector<GroupId> ListGroupsOfNode(NodeId node_id) const;
  // Counts the groups that have `node_id` as a member or a former member. O(groups).
  size_t CountGroupsNeedingNode(NodeId node_id) const;

  // A replica is available if its member is trusted and up.
  bool IsReplicaAvailable(const ReplicaGroup& group, size_t index) const;
  size_t CountAvailableReplicas(const ReplicaGroup& group) const;
  // Counts the indexes whose member is available or whose former member is up.
  size_t CountReadableFragments(const ReplicaGroup& group) const;
  // True if the members that are not lost are known to hold every acknowledged record between them:
  // one has passed its disk checks, or two have only rebuilt their indexes. A coded group needs
  // such a member, or a former one, at as many indexes as it has data fragments.
  bool IsGroupRecoverable(const ReplicaGroup& group) const;
  // True if the group is not retired and each member is up, trusted and, in the data pool, not
  // full. Does not consider the pool's own full flag.
  bool IsGroupWritable(const ReplicaGroup& group) const;
  // Returns a random writable group for which `is_acceptable` holds, or nullptr. Takes O(1) unless
  // few groups qualify.
  const ReplicaGroup* ChooseWritableGroupIf(
      Runtime& runtime, PoolId pool_id,
      absl::FunctionRef<bool(const ReplicaGroup&)> is_acceptable) const;
  // Returns a random one of the writable groups with the fewest `avoided_node_ids`, or nullptr.
  const ReplicaGroup* ChooseWritableGroup(Runtime& runtime, PoolId pool_id,
                                          std::span<const NodeId> avoided_node_ids = {}) const;
  // Returns `count` such groups of which each shares few nodes and failure domains with the
  // previous one, or none if no group is writable. A group may repeat.
  std::vector<const ReplicaGroup*> ChooseWritableGroups(
      Runtime& runtime, PoolId pool_id, size_t count, std::span<const NodeId> avoided_node_ids = {},
      const GroupPreferences& preferences = {}) const;

  const MetadataServers& metadata_servers() const { return metadata_servers_; }
  // Returns the addresses of the metadata servers that are up.
  std::vector<std::string> ListRelayAddresses() const;
  // Indexed by ShardId. The count is fixed from epoch 1 on.
  std::span<const pb::ShardAssignment> shards() const { return shards_; }
  uint32_t shard_count() const { return shards_.size(); }
  // An epoch whose map has the same shards.
  uint64_t shard_epoch() const { return shards_.empty() ? 0 : shards_.back().creation_epoch(); }
  const pb::ShardAssignment* FindShard(ShardId shard_id) const;
  Status CheckShardExists(ShardId shard_id) const;  // Fails with kInvalidArgument.

  // The named keys and the revoked shared keys, by name. See map/key_policy.h.
  const Keys& keys() const { return keys_; }

 private:
  friend class MapEditor;

  // Returns the best of a few writable groups that have no avoided node and no member of
  // `previous`, which may be null. Returns nullptr if it finds none.
  const ReplicaGroup* SamplePreferredGroup(Runtime& runtime, PoolId pool_id,
                                           const ReplicaGroup* previous,
                                           std::span<const NodeId> avoided_node_ids,
                                           const GroupPreferences& preferences) const;
  size_t CountSharedFailureDomains(const ReplicaGroup& left, const ReplicaGroup& right) const;
  Status ValidateDelta(const pb::MapDelta& delta) const;
  void PutGroup(const ReplicaGroup& group);
  void RemoveGroup(GroupId group_id);

  Epoch epoch_{};
  FeatureLevel feature_level_ = FeatureLevel::kLevel1;
  uint64_t history_id_ = 0;
  uint64_t rollback_count_ = 0;
  std::vector<pb::RestoreInfo> restores_;
  Nodes nodes_;
  std::array<pb::PoolInfo, kPoolCount> pools_;
  std::array<std::vector<ReplicaGroup>, kPoolCount + 1> groups_;  // By pool, then the coded ones.
  MetadataServers metadata_servers_;
  std::vector<pb::ShardAssignment> shards_;
  InstanceSet blocklist_;
  InstanceSet outdated_instances_;
  Keys keys_;
};

inline bool IsSsdNode(const pb::NodeInfo& node) { return node.device_class() == "ssd"; }

inline bool IsNodeWritable(const pb::NodeInfo& node, PoolId pool_id) {
  return node.is_up() && (!node.is_full() || pool_id != PoolId::kData);
}

void EncodeGroup(const ReplicaGroup& group, pb::MapDelta& delta);
void EncodeInstanceRanges(const InstanceSet& instance_ids,
                          google::protobuf::RepeatedField<uint64_t>& bounds);
// Adds the entries that `delta` names to `change`.
void AccumulateChange(const pb::MapDelta& delta, MapChange& change);

}  // namespace epochfs
