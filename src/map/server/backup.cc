#include "map/server/backup.h"

#include <absl/container/flat_hash_set.h>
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
// These ids have 32 bits, so their offset grows only by 3.7 a second, and wraps after 52 days.
constexpr int kTopologyOffsetShift = 10;
constexpr uint64_t kTopologyOffsetModulus = uint64_t{1} << 24;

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

// Collects the answers to one method, and calls each address only once.
template <typename Request, typename Response>
class ServerQuery {
 public:
  ServerQuery(RpcClient rpc, const Method<Request, Response>& method)
      : rpc_(std::move(rpc)), method_(method) {}

  // Adds a call to `calls`, unless `address` has had one.
  void AddCall(const Address& address, std::vector<Task<>>& calls) {
    if (addresses_.insert(address).second) calls.push_back(CallServer(address));
  }
  std::vector<Response>& responses() { return responses_; }

 private:
  Task<> CallServer(Address address) {
    auto response = co_await rpc_.Call(method_, address, {}, {.timeout = 3s});
    if (response) responses_.push_back(*std::move(response));
  }

  RpcClient rpc_;
  const Method<Request, Response>& method_;
  absl::btree_set<Address> addresses_;
  std::vector<Response> responses_;
};

// Returns the nodes of `map`, and those that it lacks or has as lost although a later map of its
// history relies on them.
std::vector<pb::NodeInfo> ListKnownNodes(const ClusterMap& map,
                                         std::span<const pb::MapSummary> summaries) {
  std::vector<pb::NodeInfo> nodes;
  absl::flat_hash_set<std::string> names;
  for (const auto& [node_id, node] : map.nodes()) {
    nodes.push_back(node);
    if (!node.is_lost()) names.insert(node.name());
  }
  for (const pb::MapSummary& summary : summaries) {
    if (summary.history_id() != map.history_id() || Epoch{summary.epoch()} <= map.epoch()) continue;
    for (const pb::NodeInfo& node : summary.nodes()) {
      if (names.insert(node.name()).second) nodes.push_back(node);
    }
  }
  return nodes;
}

// A record was acknowledged by three nodes, so two may be silent. An answer from an empty, old or
// damaged disk, or from another node at the same address, says nothing about the node's records.
// The map may be outdated, so a configured node counts even if `nodes` lacks it or has it as lost.
Status CheckEnoughAnswers(const pb::RestoreRequest& request, std::span<const pb::NodeInfo> nodes,
                          std::span<const pb::BackupRecords> mirrors) {
  absl::btree_set<std::string> silent_names(request.storage_names().begin(),
                                            request.storage_names().end());
  for (const pb::NodeInfo& node : nodes) {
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

// Data of a level remains, also if the restore discards the commit that raised it.
FeatureLevel FindHighestFeatureLevel(const ClusterMap& map, const pb::RestoreRequest& request,
                                     std::span<const pb::BackupRecords> mirrors,
                                     std::span<const pb::MapSummary> summaries) {
  FeatureLevel highest = map.feature_level();
  const auto add_level = [&](uint64_t history_id, FeatureLevel level) {
    if (history_id == map.history_id()) highest = std::max(highest, level);
  };
  const auto add_records = [&](const pb::BackupRecords& records) {
    add_level(records.lineage().history_id(), kBackupFormats.GetLevel(records.format_version()));
    add_level(records.disk().history_id(), DecodeFeatureLevel(records.disk().feature_level()));
  };
  add_records(request.backup());
  std::ranges::for_each(mirrors, add_records);
  for (const pb::MapSummary& summary : summaries)
    add_level(summary.history_id(), DecodeFeatureLevel(summary.feature_level()));
  return highest;
}

Status FenceEarlierInstances(MapServiceState& state, FeatureLevel level, bool may_lack_commits,
                             bool should_revoke_keys, std::span<const std::string> awaited_names,
                             int64_t wall_time_ns) {
  for (auto& [shard_id, manifest] : state.manifests) {
    manifest.set_change_count(manifest.change_count() + kCounterMargin);
  }
  // An earlier restore may have used the same records: no mirror has its result until a storage
  // node restarts.
  const uint64_t id_offset = ComputeRollbackIdOffset(wall_time_ns);
  const uint64_t id_margin = kCounterMargin + id_offset;
  const auto topology_margin = static_cast<uint32_t>(
      kTopologyCounterMargin +
      (may_lack_commits ? (id_offset >> kTopologyOffsetShift) % kTopologyOffsetModulus : 0));
  pb::IdCounters& counters = state.counters;
  counters.set_instance_id(counters.instance_id() + id_margin);
  counters.set_segment_counter(counters.segment_counter() + id_margin);
  counters.set_node_id(counters.node_id() + topology_margin);
  counters.set_group_counter(counters.group_counter() + topology_margin);

  pb::MapDelta delta = state.map.ComputeDeltaFrom(ClusterMap());
  delta.set_format_version(kMapFormats.GetVersion(level));
  delta.set_epoch(delta.epoch() + kCounterMargin + ComputeRollbackEpochOffset(wall_time_ns));
  pb::RestoreInfo& restore = *delta.add_restores();
  restore.set_source_epoch(ToInteger(state.map.epoch()));
  restore.set_epoch(delta.epoch());
  restore.set_is_forced(may_lack_commits);
  if (may_lack_commits)
    restore.mutable_awaited_node_names()->Add(awaited_names.begin(), awaited_names.end());
  for (pb::KeyInfo& key : *delta.mutable_keys()) {
    if (should_revoke_keys && key.revocation_epoch() == 0) key.set_revocation_epoch(delta.epoch());
  }
  // A map server of 0.2.0 would never end the suspension.
  restore.set_are_shared_keys_suspended(
      should_revoke_keys && kMapFormats.GetLevel(delta.format_version()) >= FeatureLevel::kLevel2);
  if (may_lack_commits) delta.set_rollback_count(delta.rollback_count() + 1);
  for (pb::NodeInfo& node : *delta.mutable_nodes()) {
    if (!node.is_lost()) restore.add_node_names(node.name());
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

// Lists the nodes that may hold replicas which the restored map places elsewhere.
std::vector<std::string> ListPossibleHolders(const pb::RestoreRequest& request,
                                             std::span<const pb::NodeInfo> nodes) {
  absl::btree_set<std::string> names(request.storage_names().begin(),
                                     request.storage_names().end());
  for (const pb::NodeInfo& node : nodes) {
    if (!node.is_lost()) names.insert(node.name());
  }
  return {names.begin(), names.end()};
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
  records.RaiseFeatureLevel(state.map.feature_level());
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
                                           pb::Lineage etcd_lineage, pb::MapSummary etcd_summary) {
  ServerQuery mirror_query(rpc, kGetBackupRecords);
  ServerQuery summary_query(rpc, kGetMapSummary);
  std::vector<pb::BackupRecords>& mirrors = mirror_query.responses();
  std::vector<pb::MapSummary>& summaries = summary_query.responses();
  summaries.push_back(std::move(etcd_summary));
  std::vector<Task<>> calls;
  for (const Address& address : request.storage_addresses()) mirror_query.AddCall(address, calls);
  for (const Address& address : request.metadata_addresses()) summary_query.AddCall(address, calls);
  MapServiceState state;
  std::vector<pb::NodeInfo> nodes;
  // A newer map may name further nodes, which may hold a still newer one.
  do {
    TaskScope running_calls;
    for (Task<>& call : std::exchange(calls, {})) running_calls.Spawn(std::move(call));
    co_await running_calls.Join();
    std::erase_if(mirrors, [](const auto& mirror) { return !BackupRecordSet().Merge(mirror); });
    std::ranges::sort(summaries, std::greater(), &pb::MapSummary::epoch);
    CO_ASSIGN_OR_RETURN(
        const BackupRecordSet records,
        MergeRestoreSources(mirrors, request.has_backup() ? &request.backup() : nullptr,
                            etcd_lineage, request.should_force()));
    CO_ASSIGN_OR_RETURN(state, DecodeBackup(records));
    nodes = ListKnownNodes(state.map, summaries);
    for (const pb::NodeInfo& node : nodes) mirror_query.AddCall(node.address(), calls);
    for (const auto& [name, server] : state.map.metadata_servers())
      summary_query.AddCall(server.address(), calls);
  } while (!calls.empty());
  const Status answer_status = CheckEnoughAnswers(request, nodes, mirrors);
  if (!request.should_force()) CO_RETURN_IF_ERROR(answer_status);
  // Any named key may have been revoked in a commit that only the silent nodes have.
  const bool should_revoke_keys = !answer_status && !request.should_keep_keys();
  CO_RETURN_IF_ERROR(KeepRevocations(state.map, mirrors));
  state.lineage.set_cluster_id(etcd_lineage.cluster_id());
  const FeatureLevel level = FindHighestFeatureLevel(state.map, request, mirrors, summaries);
  CO_RETURN_IF_ERROR(FenceEarlierInstances(state, level,
                                           /*may_lack_commits=*/request.should_force(),
                                           should_revoke_keys, ListPossibleHolders(request, nodes),
                                           rpc.runtime().GetWallTimeNs()));
  co_return state;
}

}  // namespace epochfs
