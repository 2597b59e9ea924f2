#include "map/server/map_editor.h"

namespace epochfs {

InstanceId MapEditor::AllocateInstanceId() {
  counters_.set_instance_id(counters_.instance_id() + 1);
  return InstanceId{counters_.instance_id()};
}

pb::NodeInfo& MapEditor::AddNode(const std::string& name) {
  counters_.set_node_id(counters_.node_id() + 1);
  pb::NodeInfo& node = EditNode(NodeId{counters_.node_id()});
  node.set_node_id(counters_.node_id());
  node.set_name(name);
  return node;
}

pb::NodeInfo& MapEditor::EditNode(NodeId node_id) {
  ++topology_edit_count_;
  StartEdit().node_ids.insert(node_id);
  return map_.nodes_[node_id];
}

void MapEditor::RemoveNode(NodeId node_id) {
  EditNode(node_id);
  map_.nodes_.erase(node_id);
}

void MapEditor::SetProgressMark(NodeId node_id, uint64_t mark) {
  StartEdit().node_ids.insert(node_id);
  map_.nodes_.at(node_id).set_progress_mark(mark);
}

pb::PoolInfo& MapEditor::EditPool(PoolId pool_id) {
  StartEdit().pool_ids.insert(pool_id);
  return map_.pools_[ToInteger(pool_id)];
}

void MapEditor::AddGroup(PoolId pool_id, const GroupMembers& node_ids) {
  counters_.set_group_counter(counters_.group_counter() + 1);
  PutGroup({.group_id = MakeGroupId(pool_id, counters_.group_counter()),
            .node_ids = node_ids,
            .version = next_epoch()});
}

void MapEditor::AddCodedGroup(StripeCode code, const GroupMembers& node_ids) {
  const GroupId group_id =
      GetCodedGroupId(MakeGroupId(PoolId::kData, counters_.group_counter() + kMaxMemberCount));
  ReserveStorageIds(group_id);
  PutGroup({.group_id = group_id, .code = code, .node_ids = node_ids, .version = next_epoch()});
}

void MapEditor::ReserveStorageIds(GroupId group_id) {
  const uint32_t last_counter = (ToInteger(group_id) / kGroupIdStride) + kMaxMemberCount - 1;
  counters_.set_group_counter(std::max<uint32_t>(counters_.group_counter(), last_counter));
}

void MapEditor::PutGroup(const ReplicaGroup& group) {
  ++topology_edit_count_;
  StartEdit().group_ids.insert(group.group_id);
  map_.PutGroup(group);
}

void MapEditor::RemoveGroup(GroupId group_id) {
  ++topology_edit_count_;
  StartEdit().group_ids.insert(group_id);
  map_.RemoveGroup(group_id);
}

pb::MetadataServerInfo& MapEditor::EditMetadataServer(const std::string& name) {
  StartEdit().server_names.insert(name);
  pb::MetadataServerInfo& server = map_.metadata_servers_[name];
  if (server.name().empty()) server.set_name(name);
  return server;
}

void MapEditor::RemoveMetadataServer(const std::string& name) {
  StartEdit().server_names.insert(name);
  map_.metadata_servers_.erase(name);
}

void MapEditor::AddShard() {
  const uint32_t shard_id = map_.shard_count();
  map_.shards_.emplace_back();
  EditShard(ShardId{shard_id}).set_shard_id(shard_id);
}

pb::ShardAssignment& MapEditor::EditShard(ShardId shard_id) {
  StartEdit().shard_ids.insert(shard_id);
  return map_.shards_.at(ToInteger(shard_id));
}

void MapEditor::SetHistoryId(uint64_t history_id) {
  StartEdit();
  map_.history_id_ = history_id;
}

void MapEditor::SetFeatureLevel(FeatureLevel level) {
  StartEdit().outdated_instances = map_.blocklist_;
  map_.outdated_instances_ = map_.blocklist_;
  map_.feature_level_ = level;
}

void MapEditor::IncrementRollbackCount() {
  StartEdit();
  ++map_.rollback_count_;
}

void MapEditor::PutKey(const pb::KeyInfo& key) {
  StartEdit().key_names.insert(key.name());
  map_.keys_[key.name()] = key;
}

void MapEditor::EndKeySuspension() {
  StartEdit().has_restore_change = true;
  map_.restores_.back().clear_are_shared_keys_suspended();
}

void MapEditor::SetAwaitedNodeNames(std::span<const std::string> names) {
  StartEdit().has_restore_change = true;
  map_.restores_.back().mutable_awaited_node_names()->Assign(names.begin(), names.end());
}

void MapEditor::Blocklist(InstanceId instance_id) {
  if (instance_id == InstanceId{} || map_.IsBlocklisted(instance_id)) return;
  StartEdit().blocklisted.Insert(instance_id);
  map_.blocklist_.Insert(instance_id);
}

pb::MapDelta MapEditor::TakeDelta() {
  const Edits edits = std::move(StartEdit());
  edits_.reset();
  pb::MapDelta delta;
  delta.set_format_version(kMapFormats.GetVersion(map_.feature_level_));
  delta.set_epoch(next_epoch());
  delta.set_history_id(map_.history_id_);
  delta.set_rollback_count(map_.rollback_count_);
  map_.epoch_ = Epoch{delta.epoch()};
  if (edits.has_restore_change)
    delta.mutable_restores()->Add(map_.restores_.begin(), map_.restores_.end());
  for (const NodeId node_id : edits.node_ids) {
    if (const pb::NodeInfo* node = map_.FindNode(node_id)) {
      *delta.add_nodes() = *node;
    } else {
      delta.add_removed_node_ids(ToInteger(node_id));
    }
  }
  for (const GroupId group_id : edits.group_ids) {
    if (const ReplicaGroup* group = map_.FindGroup(group_id)) {
      EncodeGroup(*group, delta);
    } else {
      delta.add_removed_group_ids(ToInteger(group_id));
    }
  }
  for (const std::string& name : edits.server_names) {
    if (map_.metadata_servers_.contains(name)) {
      *delta.add_metadata_servers() = map_.metadata_servers_.at(name);
    } else {
      delta.add_removed_metadata_servers(name);
    }
  }
  for (const PoolId pool_id : edits.pool_ids) *delta.add_pools() = map_.pool(pool_id);
  for (const ShardId shard_id : edits.shard_ids) *delta.add_shards() = *map_.FindShard(shard_id);
  for (const std::string& name : edits.key_names) *delta.add_keys() = map_.keys_.at(name);
  EncodeInstanceRanges(edits.blocklisted, *delta.mutable_blocklisted_ranges());
  EncodeInstanceRanges(edits.outdated_instances, *delta.mutable_outdated_instance_ranges());
  return delta;
}

}  // namespace epochfs
