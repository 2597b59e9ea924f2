#include "map/server/admin_service.h"

#include <absl/cleanup/cleanup.h>

#include "map/server/cluster_metrics.h"
#include "map/server/health.h"

namespace epochfs {
namespace {

constexpr Duration kMetricsInterval = 2s;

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
    const CallContext& /*context*/, const pb::GetClusterStatusRequest& request) {
  TaskScope probes;
  probes.Spawn(monitor_.ProbeAllServers());
  std::vector<pb::HealthProblem> peer_problems = co_await peers_.ProbeAllPeers();
  if (!request.should_require_answers()) peer_problems = peers_.FindProblems();
  co_await probes.Join();
  CO_RETURN_IF_ERROR(co_await committer_.Commit());
  const ClusterMap& map = committer_.committed_map();
  const UsageTracker& usage = monitor_.usage();
  pb::ClusterStatus status;
  status.set_map_snapshot(map.SerializeSnapshot());
  status.set_leader_name(leader_name_);
  for (const PoolId pool_id : kAllPools) status.add_pool_used_bytes(usage.GetPoolBytes(pool_id));
  for (const auto& [node_id, node] : map.nodes()) {
    (*status.mutable_node_used_bytes())[ToInteger(node_id)] = usage.GetReport(node_id).used_bytes();
  }
  for (pb::HealthProblem& problem : FindProblems(std::move(peer_problems))) {
    *status.add_problems() = std::move(problem);
  }
  for (const pb::Eviction& eviction : registry_.recent_evictions()) {
    if (Epoch{eviction.epoch()} <= map.epoch()) *status.add_recent_evictions() = eviction;
  }
  co_return status;
}

Task<Result<pb::SpaceUsage>> AdminService::GetSpaceUsage(
    const CallContext& /*context*/, const pb::GetSpaceUsageRequest& /*request*/) {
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

Task<Result<pb::BackupRecords>> AdminService::GetBackup(
    const CallContext& /*context*/, const pb::GetBackupRecordsRequest& /*request*/) {
  committer_.RefreshMapBackup();
  CO_RETURN_IF_ERROR(co_await committer_.Commit());
  co_return committer_.backup().ToMessage();
}

Task<Result<pb::EpochResponse>> AdminService::RestoreState(const CallContext& /*context*/,
                                                           const pb::RestoreRequest& request) {
  CO_ASSIGN_OR_RETURN(MapServiceState state, co_await RebuildState(rpc_, request));
  if (committer_.CheckNotHalted() && !committer_.state().map.nodes().empty()) {
    co_return MakeError(ErrorCode::kBusy,
                        "etcd holds a working cluster at epoch={}; there is nothing to restore",
                        committer_.committed_map().epoch());
  }
  pb::EpochResponse response;
  response.set_epoch(ToInteger(state.map.epoch()));
  committer_.ReplaceState(std::move(state));
  CO_RETURN_IF_ERROR(co_await committer_.Commit());
  co_return response;
}

std::vector<pb::HealthProblem> AdminService::FindProblems(
    std::vector<pb::HealthProblem> peer_problems) {
  auto problems = FindHealthProblems(committer_.committed_map(), committer_.state().halt_reason,
                                     monitor_.usage(), monitor_.shard_assigner());
  std::ranges::move(peer_problems, std::back_inserter(problems));
  return problems;
}

}  // namespace epochfs
