#pragma once

#include "map/server/failure_detector.h"
#include "map/server/map_editor.h"
#include "map/server/slowness_detector.h"
#include "runtime/runtime.h"

namespace epochfs {

// Assigns each shard to an active metadata server and a standby on another one. A shard fails over
// when its server fails or its journal stalls, and moves to a less loaded server once a standby
// there has caught up. A slow server counts as having one more shard, and no shard moves to it.
// Performs no I/O.
class ShardAssigner {
 public:
  using ShardReports = google::protobuf::RepeatedPtrField<pb::ShardReport>;

  ShardAssigner(Runtime& runtime, MapEditor& editor, const FailureDetector& detector,
                const SlownessDetector& slow_servers)
      : runtime_(runtime), editor_(editor), detector_(detector), slow_servers_(slow_servers) {}

  // Makes `instance_id` the server's instance, and gives each of its shards a new writer.
  Status StartServer(const pb::StartMetadataServerRequest& request, InstanceId instance_id);
  // Refuses a server that is up or still has a shard.
  Status RemoveServer(const std::string& name);
  // Gives each shard that has a running server a new writer there.
  void RestartWriters(std::string_view reason);
  void RecordReports(InstanceId instance_id, const ShardReports& reports) {
    reports_[instance_id] = reports;
  }
  // Call it after each tick of the detector.
  void Reconcile();

  // Returns the latest report of the shard's current writer, or nullptr.
  const pb::ShardReport* FindActiveReport(const pb::ShardAssignment& shard) const;
  // True if the shard's standby is up, but could not take over without a delay.
  bool IsStandbyCatchingUp(const pb::ShardAssignment& shard) const;

 private:
  using Server = pb::MetadataServerInfo;
  struct ServerLoad {
    int active_count = 0;
    int standby_count = 0;
  };
  // The cost of giving a server a role of a shard. The fields are in the order of their priority.
  struct Cost {
    bool leaves_load_unbalanced = false;
    bool shares_failure_domain = false;  // With the active server.
    int active_count = 0;                // Counted only if the shard needs an active server.
    int role_count = 0;
    auto operator<=>(const Cost&) const = default;
  };

  const pb::ShardReport* FindReport(uint64_t server_instance_id, uint32_t shard_id,
                                    uint64_t writer_instance_id) const;
  const Server* FindUpServer(const pb::ShardAssignment::Server& role) const;
  const Server* FindReadyStandby(const pb::ShardAssignment& shard) const;
  // Returns the least loaded live server other than the shard's active one, or nullptr.
  const Server* ChooseServer(const pb::ShardAssignment& shard);
  bool IsStable(const Server* server) const;
  bool IsSlow(uint64_t server_instance_id) const;
  bool IsServerAtFaultForStall(const pb::ShardAssignment& shard) const;
  Cost GetCost(const pb::ShardAssignment& shard, const Server& server);
  bool WouldBalanceLoad(const pb::ShardAssignment& shard, const Server& server);

  void UpdateLiveness();
  void CountLoads();
  void ReconcileActive(const pb::ShardAssignment& shard);
  void ReconcileStandby(const pb::ShardAssignment& shard);
  void SetActive(const pb::ShardAssignment& shard, const Server& server, std::string_view reason);
  void SetStandby(const pb::ShardAssignment& shard, const Server* server);

  Runtime& runtime_;
  MapEditor& editor_;
  const FailureDetector& detector_;
  const SlownessDetector& slow_servers_;
  absl::btree_map<InstanceId, ShardReports> reports_;
  absl::btree_map<std::string, ServerLoad> loads_;  // By server name.
  // By server name: until when no shard moves to it, because a journal stalled there.
  absl::btree_map<std::string, Duration> stalls_;
  // By shard id: until when it does not leave a slow server again. Its own load may be the cause.
  absl::btree_map<uint32_t, Duration> next_slow_move_times_;
  Duration sharing_time_ = Duration::max();  // From then on, unassigned shards share servers.
};

}  // namespace epochfs
