#include "map/server/admin_service.h"

#include <absl/cleanup/cleanup.h>

#include "map/map_summary.h"
#include "map/server/cluster_metrics.h"
#include "map/server/coding_policy.h"
#include "map/server/health.h"
#include "map/server/placement/coded_group_creation.h"

namespace epochfs {
namespace {

constexpr Duration kMetricsInterval = 2s;
// The pause between status batches. It bounds their share of the leader's time.
constexpr Duration kStatusPausePerNode = 1ms;
constexpr Duration kMinStatusPause = 10ms;
constexpr Duration kMaxStatusPause = 500ms;

Status CheckShardLimit(const ClusterMap& map, uint64_t added_count) {
  const uint64_t server_count = map.metadata_servers().size();
  if (map.shard_count() + added_count <=
      std::min<uint64_t>(kMaxShardCount, kMaxShardsPerServer * server_count)) {
    return {};
  }
  return MakeError(ErrorCode::kTooLarge,
                   "cannot add count={} to shard_count={}: the limit is {} for each of the {} "
                   "metadata servers, and {} in all",
                   added_count, map.shard_count(), kMaxShardsPerServer, server_count,
                   kMaxShardCount);
}

pb::RestoreResponse DescribeLastRestore(const ClusterMap& map) {
  pb::RestoreResponse response;
  response.set_epoch(ToInteger(map.epoch()));
  if (map.restores().empty()) return response;
  response.set_revoked_key_count(std::ranges::count_if(map.keys(), [&](const auto& entry) {
    return entry.second.revocation_epoch() == map.restores().back().epoch();
  }));
  return response;
}

}  // namespace

Task<> AdminService::ExportMetrics() {
  const absl::Cleanup reset_gauges = [] { ExportClusterMetrics({}, {}, {}); };
  TaskScope probes;
  probes.Spawn(peers_.Run());
  while (true) {
    ExportClusterMetrics(committer_.committed_map(), monitor_.usage(),
                         FindProblems(peers_.FindProblems()));
    co_await rpc_.runtime().Sleep(kMetricsInterval);
  }
}

Task<Result<pb::ClusterStatus>> AdminService::GetStatus(
    const CallContext& context, const pb::GetClusterStatusRequest& request) {
  if (next_status_batch_ == nullptr) next_status_batch_ = std::make_shared<StatusBatch>();
  const std::shared_ptr<StatusBatch> batch = next_status_batch_;
  if (status_task_.empty()) status_task_.Spawn(RunStatusBatches());
  co_await batch->finished.Wait();
  CO_RETURN_IF_ERROR(batch->commit_status);
  pb::ClusterStatus status;
  if (context.is_cancelled) co_return status;
  if (request.is_brief()) {
    *status.mutable_up_server_names() = batch->status.up_server_names();
  } else {
    status = batch->status;
  }
  const auto& problems =
      request.should_require_answers() ? batch->strict_problems : batch->problems;
  status.mutable_problems()->Add(problems.begin(), problems.end());
  co_return status;
}

Task<> AdminService::RunStatusBatches() {
  while (const std::shared_ptr<StatusBatch> batch = std::exchange(next_status_batch_, nullptr)) {
    batch->commit_status = co_await CollectStatus(*batch);
    batch->finished.Set();
    co_await rpc_.runtime().Sleep(
        std::clamp(kStatusPausePerNode * std::ssize(committer_.committed_map().nodes()),
                   kMinStatusPause, kMaxStatusPause));
  }
}

Task<Status> AdminService::CollectStatus(StatusBatch& batch) {
  TaskScope probes;
  std::vector<pb::HealthProblem> silences;
  probes.Spawn([&]() -> Task<> { silences = co_await monitor_.ProbeAllServers(); });
  std::vector<pb::HealthProblem> peer_problems = co_await peers_.ProbeAllPeers();
  co_await probes.Join();
  CO_RETURN_IF_ERROR(co_await committer_.Commit());
  const ClusterMap& map = committer_.committed_map();
  const UsageTracker& usage = monitor_.usage();
  pb::ClusterStatus& status = batch.status;
  status.set_map_snapshot(map.SerializeSnapshot());
  status.set_leader_name(leader_name_);
  for (const PoolId pool_id : kAllPools) {
    status.add_pool_used_bytes(usage.GetPoolBytes(pool_id));
    status.add_pool_raw_bytes(usage.GetRawBytes(pool_id));
  }
  status.set_coded_bytes(usage.coded_bytes());
  for (const auto& [node_id, node] : map.nodes()) {
    (*status.mutable_node_used_bytes())[ToInteger(node_id)] = usage.GetReport(node_id).used_bytes();
    if (node.is_up()) status.add_up_server_names(node.name());
  }
  for (const auto& [name, server] : map.metadata_servers()) {
    if (server.is_up()) status.add_up_server_names(name);
  }
  batch.problems = FindProblems(peers_.FindProblems());
  batch.strict_problems = FindProblems(std::move(peer_problems));
  std::ranges::move(silences, std::back_inserter(batch.strict_problems));
  for (const pb::Eviction& eviction : registry_.recent_evictions()) {
    if (Epoch{eviction.epoch()} <= map.epoch()) *status.add_recent_evictions() = eviction;
  }
  co_return {};
}

Task<Result<pb::SpaceUsage>> AdminService::GetSpaceUsage(
    const CallContext& /*context*/, const pb::GetSpaceUsageRequest& /*request*/) {
  if (!monitor_.usage().HasAllReports(committer_.committed_map())) {
    co_return MakeError(ErrorCode::kUnavailable, "not every storage node has reported its usage");
  }
  co_return monitor_.usage().GetSpaceUsage(committer_.committed_map());
}

Task<Result<pb::EpochResponse>> AdminService::SetPoolQuota(const CallContext& /*context*/,
                                                           const pb::SetPoolQuotaRequest& request) {
  if (request.pool_id() >= kPoolCount || kAllPools[request.pool_id()] == PoolId::kMetadata) {
    co_return MakeError(
        ErrorCode::kInvalidArgument,
        "only the pools data and feed can have a quota: freeing space needs the metadata pool");
  }
  monitor_.usage().SetQuota(committer_.editor(), kAllPools[request.pool_id()],
                            request.quota_bytes());
  co_return co_await committer_.CommitAndGetEpoch();
}

Task<Result<pb::SetPoolCodingResponse>> AdminService::SetPoolCoding(
    const CallContext& /*context*/, const pb::SetPoolCodingRequest& request) {
  CO_RETURN_IF_ERROR(SetCodingPolicy(committer_.editor(), request));
  const ClusterMap& map = committer_.editor().map();
  pb::SetPoolCodingResponse response;
  *response.mutable_policy() = map.pool(PoolId::kData).coding();
  const StripeCode code = ChooseStripeCode(map).value_or(StripeCode());
  response.set_data_count(code.data_count);
  response.set_parity_count(code.parity_count);
  CO_ASSIGN_OR_RETURN(const pb::EpochResponse committed, co_await committer_.CommitAndGetEpoch());
  response.set_epoch(committed.epoch());
  co_return response;
}

Task<Result<pb::AddShardsResponse>> AdminService::AddShards(const CallContext& /*context*/,
                                                            const pb::AddShardsRequest& request) {
  if (request.count() == 0 || request.request_id() == 0) {
    co_return MakeError(ErrorCode::kInvalidArgument, "count={} and request_id={} must not be 0",
                        request.count(), request.request_id());
  }
  MapEditor& editor = committer_.editor();
  const auto shards = editor.map().shards();
  pb::AddShardsResponse response;
  response.set_first_shard_id(
      std::ranges::find(shards, request.request_id(), &pb::ShardAssignment::creation_request_id) -
      shards.begin());
  if (response.first_shard_id() == shards.size()) {
    CO_RETURN_IF_ERROR(CheckShardLimit(editor.map(), request.count()));
    for (uint32_t index = 0; index < request.count(); ++index) {
      const ShardId shard_id{response.first_shard_id() + index};
      editor.AddShard();
      editor.EditShard(shard_id).set_creation_epoch(editor.next_epoch());
      editor.EditShard(shard_id).set_creation_request_id(request.request_id());
      // A restore may have discarded a shard with this id, whose manifest etcd or a mirror still
      // has. That restore has raised the epoch above the manifest's change_count.
      pb::ShardManifest& manifest = committer_.EditManifest(shard_id);
      const uint64_t change_count = std::max(manifest.change_count(), editor.next_epoch());
      manifest.Clear();
      manifest.set_change_count(change_count);
    }
    rpc_.runtime().ReachTracePoint("shard_addition.requested");
  }
  CO_RETURN_IF_ERROR(co_await committer_.Commit());
  rpc_.runtime().ReachTracePoint("shard_addition.map_committed");
  co_return response;
}

Task<Result<pb::BackupRecords>> AdminService::GetBackup(
    const CallContext& /*context*/, const pb::GetBackupRecordsRequest& /*request*/) {
  if (!committer_.committed_map().HasGroups()) {
    co_return MakeError(ErrorCode::kBusy,
                        "the map has no replica groups, so there is nothing to back up; start the "
                        "storage nodes, and if etcd has lost its data, run `epochfs map restore`");
  }
  CO_RETURN_IF_ERROR(co_await committer_.WaitForVerification());
  CO_RETURN_IF_ERROR(co_await committer_.Commit());
  co_return committer_.backup().ToMessage();
}

Task<Result<pb::RestoreResponse>> AdminService::RestoreState(const CallContext& /*context*/,
                                                             const pb::RestoreRequest& request) {
  if (committer_.HasAppliedRequest(request.request_id())) {
    CO_RETURN_IF_ERROR(co_await committer_.Commit());
    co_return DescribeLastRestore(committer_.committed_map());
  }
  CO_ASSIGN_OR_RETURN(MapServiceState state,
                      co_await RebuildState(rpc_, request, committer_.state().lineage,
                                            SummarizeMap(committer_.state().map)));
  const ClusterMap& map = committer_.state().map;
  const size_t up_count =
      std::ranges::count_if(map.nodes(), [](const auto& entry) { return entry.second.is_up(); });
  // Most mirrors have another history if the servers once started without etcd's data and without
  // their disks. The map that formed then cannot work without its own disks.
  const bool is_superseded = state.map.history_id() != map.history_id() && up_count < kReplicaCount;
  if (committer_.CheckNotHalted() && !map.nodes().empty() && !is_superseded) {
    co_return MakeError(ErrorCode::kBusy,
                        "etcd holds a working cluster at epoch={}; there is nothing to restore",
                        committer_.committed_map().epoch());
  }
  const pb::RestoreResponse response = DescribeLastRestore(state.map);
  if (request.request_id() != 0) state.applied_request_ids = {request.request_id()};
  committer_.ReplaceState(std::move(state));
  CO_RETURN_IF_ERROR(co_await committer_.Commit());
  co_return response;
}

std::vector<pb::HealthProblem> AdminService::FindProblems(
    std::vector<pb::HealthProblem> peer_problems) {
  auto problems =
      FindHealthProblems(committer_.committed_map(), committer_.state().halt_reason, monitor_);
  std::ranges::move(committer_.FindMirrorProblems(), std::back_inserter(problems));
  std::ranges::move(peer_problems, std::back_inserter(problems));
  layout_.metadata_domains.clear();
  for (const auto& [name, server] : committer_.committed_map().metadata_servers())
    layout_.metadata_domains.push_back(server.failure_domain());
  std::ranges::move(FindSinglePointsOfFailure(layout_), std::back_inserter(problems));
  return problems;
}

}  // namespace epochfs
