#pragma once

#include "map/server/committer.h"
#include "map/server/instance_registry.h"
#include "map/server/peer_monitor.h"
#include "map/server/server_monitor.h"

namespace epochfs {

// The leader's status, quota, shard, backup and restore methods. See map_methods.h for the
// contracts.
class AdminService {
 public:
  AdminService(RpcClient rpc, std::string leader_name, Committer& committer, ServerMonitor& monitor,
               const InstanceRegistry& registry, const MapServerOptions& options)
      : rpc_(std::move(rpc)),
        leader_name_(std::move(leader_name)),
        committer_(committer),
        monitor_(monitor),
        registry_(registry),
        layout_(options.layout),
        peers_(rpc_, options.peers, options.reconcile_etcd_members) {}

  // Updates the cluster's gauges until it is cancelled.
  Task<> ExportMetrics();

  Task<Result<pb::ClusterStatus>> GetStatus(const CallContext& context,
                                            const pb::GetClusterStatusRequest& request);
  Task<Result<pb::SpaceUsage>> GetSpaceUsage(const CallContext& context,
                                             const pb::GetSpaceUsageRequest& request);
  Task<Result<pb::EpochResponse>> SetPoolQuota(const CallContext& context,
                                               const pb::SetPoolQuotaRequest& request);
  Task<Result<pb::SetPoolCodingResponse>> SetPoolCoding(const CallContext& context,
                                                        const pb::SetPoolCodingRequest& request);
  Task<Result<pb::AddShardsResponse>> AddShards(const CallContext& context,
                                                const pb::AddShardsRequest& request);
  Task<Result<pb::BackupRecords>> GetBackup(const CallContext& context,
                                            const pb::GetBackupRecordsRequest& request);
  Task<Result<pb::RestoreResponse>> RestoreState(const CallContext& context,
                                                 const pb::RestoreRequest& request);

 private:
  // One probe of all servers, and its result. It serves the requests that arrived before it began.
  struct StatusBatch {
    Event finished;
    Status commit_status;
    pb::ClusterStatus status;  // Without problems.
    std::vector<pb::HealthProblem> problems;
    std::vector<pb::HealthProblem> strict_problems;  // For should_require_answers.
  };

  Task<> RunStatusBatches();
  Task<Status> CollectStatus(StatusBatch& batch);
  std::vector<pb::HealthProblem> FindProblems(std::vector<pb::HealthProblem> peer_problems);

  RpcClient rpc_;
  std::string leader_name_;
  Committer& committer_;
  ServerMonitor& monitor_;
  const InstanceRegistry& registry_;
  DomainLayout layout_;
  PeerMonitor peers_;
  std::shared_ptr<StatusBatch> next_status_batch_;
  TaskScope status_task_;
};

}  // namespace epochfs
