#pragma once

#include "map/server/committer.h"
#include "map/server/failure_detector.h"
#include "map/server/key_service.h"
#include "map/server/leader_watcher.h"
#include "map/server/probe.h"
#include "map/server/shard_assigner.h"
#include "map/server/slowness_detector.h"
#include "map/server/storage_controller.h"
#include "map/server/symptom_tracker.h"
#include "rpc/rpc_server.h"
#include "rpc/server_options.h"

namespace epochfs {

// The leader's contact with storage nodes and metadata servers: their starts, heartbeats, failure
// reports and membership. It drives the failure detector and the two controllers.
// Invariant: servers_ and the detector hold exactly the server instances of the uncommitted map.
class ServerMonitor {
 public:
  ServerMonitor(const RpcClient& rpc, Committer& committer, KeyService& keys,
                const ServerOptions& server_options, const MapServerOptions& options,
                const LeaderWatcher& watcher);

  // Call it once the state is loaded. It runs until it is cancelled.
  Task<> Run();
  // Marks the servers that refuse connections as down, without waiting for their heartbeats.
  // Returns a problem for each other server that answers no ping and whose heartbeat is overdue.
  Task<std::vector<pb::HealthProblem>> ProbeAllServers();
  // True if this leader has recently failed to reach servers in many failure domains that another
  // server did reach, or while it reached no server outside its own failure domain. A server that
  // answers its pings, but whose heartbeats do not arrive, counts too.
  bool HasNetworkFault() const;
  // Names the servers that are cut off from only this leader, or whose heartbeats keep pausing.
  std::vector<pb::HealthProblem> ListHeartbeatProblems() const;

  // Returns the lowest level for a server that has sent this leader no heartbeat.
  FeatureLevel GetFeatureLevel(InstanceId instance_id) const {
    return servers_.at(instance_id).feature_level;
  }

  UsageTracker& usage() { return storage_controller_.usage(); }
  const UsageTracker& usage() const { return storage_controller_.usage(); }
  const FailureDetector& detector() const { return detector_; }
  const SlownessDetector& slow_disks() const { return slow_disks_; }
  const SlownessDetector& slow_metadata_disks() const { return slow_metadata_disks_; }
  const SlownessDetector& slow_servers() const { return slow_servers_; }
  const ShardAssigner& shard_assigner() const { return shard_assigner_; }

  Task<Result<pb::StartServerResponse>> HandleStorageStart(
      const CallContext& context, const pb::StartStorageNodeRequest& request);
  Task<Result<pb::StartServerResponse>> HandleMetadataStart(
      const CallContext& context, const pb::StartMetadataServerRequest& request);
  Task<Result<pb::HeartbeatResponse>> HandleHeartbeat(const CallContext& context,
                                                      const pb::HeartbeatRequest& request);
  Task<Result<pb::EpochResponse>> HandleFailureReport(const CallContext& context,
                                                      const pb::ReportFailureRequest& request);
  Task<Result<pb::EpochResponse>> ChangeNode(const CallContext& context,
                                             const pb::ChangeNodeRequest& request);

 private:
  struct Server {
    NodeId node_id{};  // 0 for a metadata server.
    std::string name;
    Address address;
    std::string failure_domain;
    FeatureLevel feature_level = FeatureLevel::kLevel1;
    // The observed time until which it counts as evidence for HasNetworkFault.
    Duration network_fault_expiry{};
    bool is_starting = false;  // From its start request to its first heartbeat.
    // The observed time since which it has answered every probe, and sent no heartbeat. An answer
    // to another server's ping counts too.
    std::optional<Duration> first_answer_time;
    bool has_ping_timed_out = false;  // That of the latest Probe.
    SymptomTracker missing_heartbeats;
  };

  template <typename Request>
  Status ValidateStart(const Request& request, InstanceId instance_id, InstanceId previous_id);
  template <typename Info>
  void AddServer(const Info& info, NodeId node_id);
  void RemoveServer(InstanceId instance_id);
  void ProbeLateServers();
  void TrackMissingHeartbeats();
  Task<> Probe(InstanceId instance_id);
  Witnesses ChooseWitnesses(const Address& address);
  Task<> ProbeIndirectly(InstanceId instance_id);
  // Detects a partition between the server and this leader, in one direction or in both.
  void RecordAnswerWithoutHeartbeat(InstanceId instance_id);
  // True if no server outside the leader's failure domain is known to be alive.
  bool IsLeaderIsolated() const;
  Task<> CheckAddress(InstanceId instance_id);
  // Halts the service if such nodes show that etcd has lost its state.
  void RecordOtherHistory(const std::string& node_name);
  void Reconcile();

  RpcClient rpc_;
  Committer& committer_;
  KeyService& keys_;
  MapEditor& editor_;
  const ServerOptions& server_options_;
  const LeaderWatcher& watcher_;
  FailureDetector detector_;
  SlownessDetector slow_disks_{/*min_slow_latency=*/10ms};
  // No call waits for a metadata server's disk, and an active shard's compactions load it.
  SlownessDetector slow_metadata_disks_{/*min_slow_latency=*/50ms};
  SlownessDetector slow_servers_{/*min_slow_latency=*/20ms};
  StorageController storage_controller_;
  ShardAssigner shard_assigner_;
  absl::btree_map<InstanceId, Server> servers_;
  absl::btree_map<std::string, TimePoint> other_history_report_times_;  // By node name.
  TaskScope probes_;
};

}  // namespace epochfs
