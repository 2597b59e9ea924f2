#pragma once

#include <absl/container/btree_set.h>

#include <optional>

#include "map/server/map_service_state.h"

namespace epochfs {

// Edits the leader's uncommitted map, and collects the edits into the next epoch's delta.
class MapEditor {
 public:
  explicit MapEditor(MapServiceState& state) : map_(state.map), counters_(state.counters) {}

  // Includes every edit so far. Its epoch() is that of the latest TakeDelta.
  const ClusterMap& map() const { return map_; }
  // The epoch that will contain an edit made now.
  uint64_t next_epoch() const { return ToInteger(map_.epoch()) + 1; }
  // Increases with every edit of a node or a group.
  uint64_t topology_edit_count() const { return topology_edit_count_; }
  bool has_edits() const { return edits_.has_value(); }

  InstanceId AllocateInstanceId();

  // An Edit method marks an entry as changed and returns it. The reference is valid until the next
  // addition or removal.
  pb::NodeInfo& AddNode(const std::string& name);
  pb::NodeInfo& EditNode(NodeId node_id);
  void RemoveNode(NodeId node_id);
  void SetProgressMark(NodeId node_id, uint64_t mark);  // It is no edit of the topology.
  pb::PoolInfo& EditPool(PoolId pool_id);
  void AddGroup(PoolId pool_id, const GroupMembers& node_ids);
  void AddCodedGroup(StripeCode code, const GroupMembers& node_ids);
  // Keeps later groups from getting one of the storage ids of the coded group `group_id`.
  void ReserveStorageIds(GroupId group_id);
  void PutGroup(const ReplicaGroup& group);
  void RemoveGroup(GroupId group_id);
  pb::MetadataServerInfo& EditMetadataServer(const std::string& name);  // Adds a missing one.
  void RemoveMetadataServer(const std::string& name);
  void AddShard();
  pb::ShardAssignment& EditShard(ShardId shard_id);
  void SetHistoryId(uint64_t history_id);
  // The instances that are blocklisted now become outdated: see ClusterMap::IsOutdatedInstance.
  void SetFeatureLevel(FeatureLevel level);
  void IncrementRollbackCount();
  void PutKey(const pb::KeyInfo& key);
  // Requires a restore.
  void EndKeySuspension();
  // Requires a restore.
  void SetAwaitedNodeNames(std::span<const std::string> names);
  // Ignores InstanceId{0} and an instance that is blocklisted already.
  void Blocklist(InstanceId instance_id);

  // Advances the epoch and returns its delta. Requires has_edits().
  pb::MapDelta TakeDelta();

 private:
  struct Edits {
    absl::btree_set<NodeId> node_ids;
    absl::btree_set<PoolId> pool_ids;
    absl::btree_set<GroupId> group_ids;
    absl::btree_set<std::string> server_names;
    absl::btree_set<ShardId> shard_ids;
    absl::btree_set<std::string> key_names;
    InstanceSet blocklisted;
    InstanceSet outdated_instances;
    bool has_restore_change;
  };
  Edits& StartEdit() { return edits_ ? *edits_ : edits_.emplace(); }

  ClusterMap& map_;
  pb::IdCounters& counters_;
  std::optional<Edits> edits_;
  uint64_t topology_edit_count_ = 0;
};

}  // namespace epochfs
