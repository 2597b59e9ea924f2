#include "map/server/backup.h"

#include <fmt/format.h>

#include "base/rollback_id_offset.h"
#include "map/map_methods.h"
#include "map/server/restore_sources.h"
#include "map/server/state_store.h"

namespace epochfs {
namespace {

// Exceeds the count of epochs, instances or segments issued since the newest record was written.
constexpr uint64_t kCounterMargin = uint64_t{1} << 32;
// The same for nodes and groups, whose creation is mirrored before it takes effect.
constexpr uint32_t kTopologyCounterMargin = 100'000;

Result<MapServiceState> DecodeBackup(const BackupRecordSet& records) {
  MapServiceState state;
  pb::MapBackup map_backup;
  for (const auto& [key, record] : records.records()) {
    const bool is_valid = key == kMapServiceAuthority
                              ? map_backup.ParseFromString(record.value())
                              : state.manifests[key].ParseFromString(record.value());
    if (!is_valid)
      return MakeError(ErrorCode::kCorrupt, "malformed backup record with key={}", key);
  }
  if (map_backup.snapshot().empty()) {
    return MakeError(ErrorCode::kNotFound,
                     "neither a backup file nor a running storage node has a copy of the map");
  }
  ASSIGN_OR_RETURN(state.map, ClusterMap::ParseSnapshot(map_backup.snapshot()));
  state.counters = map_backup.counters();
  state.lineage.set_history_id(state.map.history_id());
  // Supersedes the commits that only a silent node may have.
  state.lineage.set_base_commit_number(records.GetCommitNumber() + kCounterMargin);
  RaiseSegmentCounter(state);
  return state;
}

Task<> QueryMirrors(RpcClient rpc, std::vector<Address> addresses,
                    std::vector<pb::BackupRecords>& mirrors) {
  TaskScope queries;
  for (const Address& address : addresses) {
    queries.Spawn([&]() -> Task<> {
      auto response = co_await rpc.Call(kGetBackupRecords, address, {}, {.timeout = 3s});
      if (response && BackupRecordSet().Merge(*response)) mirrors.push_back(*std::move(response));
    });
  }
  co_await queries.Join();
}

// A record was acknowledged by three nodes, so two may be silent. An answer from an empty, old or
// damaged disk, or from another node at the same address, says nothing about the node's records.
// `map` may be outdated, so a configured node counts even if `map` lacks it or has it as lost.
Status CheckEnoughAnswers(const pb::RestoreRequest& request, const ClusterMap& map,
                          std::span<const pb::BackupRecords> mirrors) {
  absl::btree_set<std::string> silent_names(request.storage_names().begin(),
                                            request.storage_names().end());
  for (const auto& [node_id, node] : map.nodes()) {
    const bool has_answered = std::ranges::any_of(mirrors, [&](const pb::BackupRecords& mirror) {
      const pb::MirrorDisk& disk = mirror.disk();
      return disk.node_name() == node.name() && disk.disk_id() == node.disk_id() &&
             disk.boot_count() >= node.boot_count();
    });
    if (has_answered) {
      silent_names.erase(node.name());
    } else if (!node.is_lost()) {
      silent_names.insert(node.name());
    }
  }
  if (silent_names.size() < kReplicaCount) return {};
  return MakeError(
      ErrorCode::kBusy,
      "the storage nodes {} supplied no current copy of the map, so the newest state may "
      "be missing; start those that are stopped, with their latest disks, and delete retired ones "
      "from epochfs.toml. If their "
      "disks were full, damaged or lost, pass --force to accept the loss of data",
      fmt::join(silent_names, ", "));
}

// A revocation is permanent, also if it is on a branch of the history that the restore discards.
Status KeepRevocations(ClusterMap& map, std::span<const pb::BackupRecords> mirrors) {
  ClusterMap::Keys keys = map.keys();
  for (const pb::BackupRecords& mirror : mirrors) {
    if (!mirror.has_lineage() || mirror.lineage().history_id() != map.history_id()) continue;
    BackupRecordSet records;
    RETURN_IF_ERROR(records.Merge(mirror));
    const Result<MapServiceState> state = DecodeBackup(records);
    if (!state) continue;  // The mirror lacks the map's record.
    for (const auto& [name, key] : state->map.keys()) {
      // A name gets another key only after the revocation of its previous one.
      if (const auto previous = keys.find(name);
          previous != keys.end() && previous->second.revocation_epoch() == 0 &&
          previous->second.creation_epoch() < key.creation_epoch()) {
        previous->second.set_revocation_epoch(key.creation_epoch());
      }
      if (key.revocation_epoch() == 0) continue;
      pb::KeyInfo& kept = keys.try_emplace(name, key).first->second;
      if (kept.fingerprint() == key.fingerprint() && kept.revocation_epoch() == 0) kept = key;
    }
  }
  pb::MapDelta delta = map.ComputeDeltaFrom(ClusterMap());
  delta.clear_keys();
  for (const auto& [name, key] : keys) *delta.add_keys() = key;
  map = ClusterMap();
  return map.ApplyDelta(delta);
}

Status FenceEarlierInstances(MapServiceState& state, bool may_lack_commits, int64_t wall_time_ns) {
  for (auto& [shard_id, manifest] : state.manifests) {
    manifest.set_change_count(manifest.change_count() + kCounterMargin);
  }
  // The missing commits may include an earlier restore from the same records.
  const uint64_t id_margin =
      kCounterMargin + (may_lack_commits ? ComputeRollbackIdOffset(wall_time_ns) : 0);
  pb::IdCounters& counters = state.counters;
  counters.set_instance_id(counters.instance_id() + id_margin);
  counters.set_segment_counter(counters.segment_counter() + id_margin);
  counters.set_node_id(counters.node_id() + kTopologyCounterMargin);
  counters.set_group_counter(counters.group_counter() + kTopologyCounterMargin);

  pb::MapDelta delta = state.map.ComputeDeltaFrom(ClusterMap());
  delta.set_epoch(delta.epoch() + kCounterMargin);
  if (may_lack_commits) delta.set_rollback_count(delta.rollback_count() + 1);
  for (pb::NodeInfo& node : *delta.mutable_nodes()) {
    node.set_is_up(false);
    // A start does not wait for the mirrors, so the last ones may be missing.
    node.add_starts()->set_boot_count(node.boot_count() + 1);
  }
  for (pb::MetadataServerInfo& server : *delta.mutable_metadata_servers()) server.set_is_up(false);
  for (pb::ShardAssignment& shard : *delta.mutable_shards()) {
    shard.clear_active();
    shard.clear_standby();
  }
  delta.add_blocklisted_ranges(1);
  delta.add_blocklisted_ranges(counters.instance_id());
  return state.map.ApplyDelta(delta);
}

}  // namespace

BackupKeys ListBackupKeys(const MapServiceState& state) {
  BackupKeys keys = {kMapServiceAuthority};
  for (const auto& [shard_id, manifest] : state.manifests) keys.insert(shard_id);
  return keys;
}

BackupRecordSet EncodeBackup(const MapServiceState& state, const BackupKeys& keys) {
  BackupRecordSet records;
  records.set_lineage(state.lineage);
  for (const ShardId key : keys) {
    if (key == kMapServiceAuthority) {
      pb::MapBackup backup;
      backup.set_snapshot(state.map.SerializeSnapshot());
      *backup.mutable_counters() = state.counters;
      records.Add(key, ToInteger(state.map.epoch()), backup.SerializeAsString());
    } else {
      const pb::ShardManifest& manifest = state.manifests.at(key);
      records.Add(key, manifest.change_count(), manifest.SerializeAsString());
    }
  }
  return records;
}

Task<Result<MapServiceState>> RebuildState(RpcClient rpc, const pb::RestoreRequest& request,
                                           pb::Lineage etcd_lineage) {
  absl::btree_set<Address> queried(request.storage_addresses().begin(),
                                   request.storage_addresses().end());
  std::vector<Address> addresses(queried.begin(), queried.end());
  std::vector<pb::BackupRecords> mirrors;
  MapServiceState state;
  // A newer map may name further nodes, which may hold a still newer one.
  do {
    co_await QueryMirrors(rpc, std::exchange(addresses, {}), mirrors);
    CO_ASSIGN_OR_RETURN(
        const BackupRecordSet records,
        MergeRestoreSources(mirrors, request.has_backup() ? &request.backup() : nullptr,
                            etcd_lineage, request.should_force()));
    CO_ASSIGN_OR_RETURN(state, DecodeBackup(records));
    for (const auto& [node_id, node] : state.map.nodes()) {
      if (queried.insert(node.address()).second) addresses.push_back(node.address());
    }
  } while (!addresses.empty());
  if (!request.should_force()) CO_RETURN_IF_ERROR(CheckEnoughAnswers(request, state.map, mirrors));
  CO_RETURN_IF_ERROR(KeepRevocations(state.map, mirrors));
  state.lineage.set_cluster_id(etcd_lineage.cluster_id());
  CO_RETURN_IF_ERROR(FenceEarlierInstances(state, /*may_lack_commits=*/request.should_force(),
                                           rpc.runtime().GetWallTimeNs()));
  co_return state;
}

}  // namespace epochfs
