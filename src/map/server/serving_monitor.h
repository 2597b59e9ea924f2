#pragma once

#include <absl/container/btree_map.h>

#include "map/cluster_map.h"
#include "map/server/serving_rule.h"
#include "map/server/symptom_tracker.h"
#include "proto/map_service.pb.h"

namespace epochfs {

inline constexpr std::string_view kCheckNetworkAdvice =
    "check the network and the firewalls between these hosts";

// The time until which something must not recur. It doubles if it does recur soon after.
class HoldDown {
 public:
  HoldDown(Duration min_duration, Duration max_duration)
      : min_duration_(min_duration), max_duration_(max_duration) {}

  // Starts the hold-down at `now`, or extends a running one.
  void Restart(Duration now);
  bool IsRunning(Duration now) const { return end_time_ && now < *end_time_; }

 private:
  Duration min_duration_;
  Duration max_duration_;
  Duration duration_{};
  std::optional<Duration> end_time_;
};

// How fit a server is for a role of a shard, best first.
enum class Fitness : uint8_t { kHealthy, kRecentlyFaulty, kSuspect, kFaulty };

// Keeps the metadata servers' latest reports, applies JudgeServers to them, and adds hysteresis:
// a fault counts once it has lasted for a while, and is remembered after its end.
// Performs no I/O. All times are FailureDetector::observed_time().
class ServingMonitor {
 public:
  void RecordHeartbeat(InstanceId instance_id, const pb::HeartbeatRequest& heartbeat, Duration now);
  void RemoveInstance(InstanceId instance_id) { heartbeats_.erase(instance_id); }
  // Judges the servers that are up in `map`. Stalled shards count only if `is_storage_writable`.
  void Update(const ClusterMap& map, bool is_storage_writable, Duration now);

  // Returns the latest report of that role of the shard, or nullptr. A standby's
  // `writer_instance_id` is 0.
  const pb::ShardReport* FindReport(uint64_t server_instance_id, uint32_t shard_id,
                                    uint64_t writer_instance_id) const;
  // The same for the shard's current writer.
  const pb::ShardReport* FindActiveReport(const pb::ShardAssignment& shard) const;

  // The remaining methods describe the latest Update.
  // False while a server that is up has sent no heartbeat, which may have evidence against another.
  bool has_all_reports() const { return has_all_reports_; }
  Fitness GetFitness(const std::string& server_name) const;
  // Returns nullopt unless the server's fitness is kFaulty.
  std::optional<Symptom> FindFault(const std::string& server_name) const;
  // Completes "because ..." in the log of a failover, for the result of FindFault. It names the
  // other ends of the bad links.
  std::string DescribeFault(const std::string& server_name, Symptom symptom) const;
  // Returns the problems for `epochfs status`.
  std::vector<pb::HealthProblem> ListProblems() const;

 private:
  struct Heartbeat {
    pb::HeartbeatRequest request;
    Duration time{};
  };
  struct ServerState {
    Verdict verdict;
    std::string cause_description;  // Of verdict.cause, or empty.
    std::optional<Duration> fault_start_time;
    HoldDown exclusion{/*min_duration=*/2min, /*max_duration=*/1h};
    absl::btree_map<Symptom, SymptomTracker> symptoms;
    uint64_t down_instance_id = 0;        // 0 while it is up.
    std::optional<Duration> return_time;  // When an instance that was down last came up again.
  };
  struct Evidence {
    std::vector<std::string> names;  // Ascending.
    std::vector<ServerEvidence> servers;
    absl::btree_map<std::string, std::vector<ClientEvidence>> clients_by_node;  // By its name.
    bool has_one_client_host = true;
  };

  Evidence CollectEvidence(const ClusterMap& map, bool is_storage_writable) const;
  void UpdateLiveness(const pb::MetadataServerInfo& server);
  void TrackNodes(const ClusterMap& map, const Evidence& evidence);
  void ApplyVerdict(const Evidence& evidence, size_t index, Verdict verdict);

  Duration now_{};
  bool has_all_reports_ = false;
  absl::btree_map<InstanceId, Heartbeat> heartbeats_;
  absl::btree_map<std::string, ServerState> states_;  // By server name.
  // The storage nodes that clients cannot reach, by name. Their complaints only name a node.
  absl::btree_map<std::string, SymptomTracker> silent_nodes_;
};

// Returns for how long the shard's changes have waited for its journal or its checkpoint.
inline Duration GetShardStall(const pb::ShardReport& report) {
  return std::max(report.journal_stall_ms(), report.checkpoint_stall_ms()) * 1ms;
}

}  // namespace epochfs
