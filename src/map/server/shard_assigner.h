#pragma once

#include "map/server/failure_detector.h"
#include "map/server/map_editor.h"
#include "map/server/serving_monitor.h"
#include "map/server/slowness_detector.h"
#include "runtime/runtime.h"

namespace epochfs {

// Assigns each shard to an active metadata server and a standby on another one. A shard fails over
// when its server is down or faulty, and moves to a less loaded server once a standby there has
// caught up. A slow server counts as having one more shard, and no shard moves to it.
// Performs no I/O.
class ShardAssigner {
 public:
  ShardAssigner(Runtime& runtime, MapEditor& editor, const FailureDetector& detector,
                const SlownessDetector& slow_servers)
      : runtime_(runtime), editor_(editor), detector_(detector), slow_servers_(slow_servers) {}

  // Makes `instance_id` the server's instance, and gives each of its shards a new writer.
  Status StartServer(const pb::StartMetadataServerRequest& request, InstanceId instance_id);
  // Refuses a server that is up or still has a shard.
  Status RemoveServer(const std::string& name);
  // Gives each shard that has a running server a new writer there.
  void RestartWriters(std::string_view reason);
  void RecordHeartbeat(InstanceId instance_id, const pb::HeartbeatRequest& heartbeat) {
    serving_.RecordHeartbeat(instance_id, heartbeat, detector_.observed_time());
  }
  // Call it after each tick of the detector.
  void Reconcile();

  const ServingMonitor& serving() const { return serving_; }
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
    Fitness fitness = Fitness::kHealthy;
    bool needs_restore = false;           // Counted only for the active role.
    bool leaves_load_unbalanced = false;  // Counted only for the standby role.
    bool shares_failure_domain = false;   // With the current active server.
    bool is_slow = false;
    int active_count = 0;  // Counted only for the active role.
    int role_count = 0;
    auto operator<=>(const Cost&) const = default;
  };
  enum class ShardRole : uint8_t { kActive, kStandby };
  struct ShardState {
    std::optional<Duration> failure_time;  // Since when it has needed another server.
    // Until when it does not leave a slow or a lossy server again. Its own load may be the cause.
    Duration next_slow_move_time{};
    Duration next_slow_standby_time{};  // The same for its standby, whose restore is a load too.
    HoldDown lossy_move_hold_down{/*min_duration=*/15s, /*max_duration=*/10min};
  };

  const Server* FindUpServer(const pb::ShardAssignment::Server& role) const;
  const Server* FindReadyStandby(const pb::ShardAssignment& shard) const;
  // Returns the cheapest live server other than the shard's active one, or nullptr.
  const Server* ChooseServer(const pb::ShardAssignment& shard, ShardRole role,
                             bool should_be_stable = false);
  bool IsStable(const Server* server) const;
  bool IsSlow(uint64_t server_instance_id) const;
  bool SharesFailureDomain(const pb::ShardAssignment& shard, const Server& server) const;
  // Returns the fault for which the shard must leave its running server, if there is one.
  std::optional<Symptom> FindFault(const pb::ShardAssignment& shard);
  Cost GetCost(const pb::ShardAssignment& shard, const Server& server, ShardRole role);
  // Like WouldBalanceLoad, but false if the server is in the shard's failure domain and a shard
  // of another one could move there instead.
  bool IsNeededForBalance(const pb::ShardAssignment& shard, const Server& server);
  bool WouldBalanceLoad(const pb::ShardAssignment& shard, const Server& server);

  void UpdateLiveness();
  void CountLoads();
  void ReconcileActive(const pb::ShardAssignment& shard);
  // `fault` is nullopt if the shard's server is down.
  void FailOver(const pb::ShardAssignment& shard, std::optional<Symptom> fault);
  void ReconcileStandby(const pb::ShardAssignment& shard);
  void SetActive(const pb::ShardAssignment& shard, const Server& server, std::string_view reason);
  void SetStandby(const pb::ShardAssignment& shard, const Server* server);

  Runtime& runtime_;
  MapEditor& editor_;
  const FailureDetector& detector_;
  const SlownessDetector& slow_servers_;
  ServingMonitor serving_;
  absl::btree_map<std::string, ServerLoad> loads_;      // By server name.
  absl::btree_map<uint32_t, ShardState> shard_states_;  // By shard id.
  Duration sharing_time_ = Duration::max();  // From then on, unassigned shards share servers.
};

}  // namespace epochfs
