#pragma once

#include <absl/container/btree_map.h>

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/ids.h"
#include "base/units.h"

namespace epochfs {

struct HeartbeatTiming {
  Duration interval;
  Duration timeout;
};

// A shard waits for its server to be replaced. Writers avoid a storage node without the map.
inline constexpr HeartbeatTiming kMetadataHeartbeatTiming{.interval = 250ms, .timeout = 1500ms};
inline constexpr HeartbeatTiming kStorageHeartbeatTiming{.interval = 1s, .timeout = 6s};

inline constexpr Duration kDiskHangTimeout = 10s;

enum class Liveness : uint8_t { kUnknown, kAlive, kFailed };

// Decides which server instances have failed. Performs no I/O.
// Its timers use the time that it has observed: a gap between ticks counts as one tick, so a pause
// or an overload of the leader itself makes no server fail.
//
// The storage nodes of a failure domain that is silent as a whole fail as early as its metadata
// servers. Writers avoid single nodes by themselves, but need one timeout for each.
class FailureDetector {
 public:
  static constexpr Duration kTickInterval = 100ms;

  // Call it each time that a sleep of kTickInterval ends, with its actual duration. After a long
  // one, the servers may have been paused too, and get time to resume.
  void Tick(Duration sleep_duration);
  Duration observed_time() const { return observed_time_; }

  // Starts or stops the monitoring of an instance. The other methods require a monitored instance.
  void Add(InstanceId instance_id, HeartbeatTiming timing, const std::string& failure_domain);
  void Remove(InstanceId instance_id) { servers_.erase(instance_id); }

  void RecordHeartbeat(InstanceId instance_id, Duration disk_stall_duration = {});
  // The instance started before this leader did, so its first heartbeat shows no recovery.
  void MarkInherited(InstanceId instance_id) { servers_.at(instance_id).is_inherited = true; }
  // Until its first heartbeat, an instance has extra time to find this leader. That time is not for
  // one that has answered no ping for `duration`, which may include the election.
  void RecordUnansweredPings(InstanceId instance_id, Duration duration);
  void RecordRefusedConnection(InstanceId instance_id);
  // Another server cannot reach the instance either. Applies until its next heartbeat.
  void ConfirmSilence(InstanceId instance_id);
  void RecordPeerTimeout(InstanceId instance_id, const std::string& reporter_failure_domain);
  // Ends a check of the instance's address. Heartbeats do not prove that it accepts connections.
  void RecordAddressCheck(InstanceId instance_id, bool has_answered);

  // kFailed after a refused connection, after the heartbeat timeout, with a hung disk, while
  // IsUnreachable, or while peers in two failure domains have been reporting timeouts for several
  // seconds. Without ConfirmSilence the heartbeat timeout is much longer, because the leader's own
  // network may be at fault. kUnknown while a heartbeat is late.
  Liveness GetLiveness(InstanceId instance_id) const;
  bool IsHeartbeatRecent(InstanceId instance_id) const {
    return IsHeartbeatRecent(servers_.at(instance_id));
  }
  // Returns the time since the instance's next heartbeat was due, or 0 before its first one.
  Duration GetHeartbeatDelay(InstanceId instance_id) const;
  // True if the instance sends heartbeats, but one of its disk operations does not end.
  bool IsDiskHung(InstanceId instance_id) const;
  // True if the instance sends heartbeats, but its address does not answer while others do.
  bool IsUnreachable(InstanceId instance_id) const;
  // True if its address has stopped answering and no heartbeat has followed, as after a crash.
  bool MayHaveExited(InstanceId instance_id) const;
  // True from the start of the first check of the instance's address until an answer.
  bool IsAddressUnverified(InstanceId instance_id) const;
  // True if the instance's address is verified, and it has been sending heartbeats for long enough
  // that any other server which became reachable with it has been heard too.
  bool IsStable(InstanceId instance_id) const;
  // Returns the instances whose heartbeat is late, each at most once per heartbeat interval.
  std::vector<InstanceId> TakeInstancesToProbe();
  // Returns the instances that send heartbeats and whose address is due for a check. Each must get
  // a RecordAddressCheck.
  std::vector<InstanceId> TakeAddressesToCheck();

 private:
  struct PeerReports {
    Duration first_time;
    Duration last_time;
  };
  struct Domain {
    std::optional<Duration> heartbeat_time;  // The latest of any server.
    Duration next_probe_time{};              // For all of its nodes together.
    // At the last tick.
    size_t node_count = 0;
    size_t silent_node_count = 0;
  };
  struct Server {
    bool is_storage_node() const { return timing.timeout == kStorageHeartbeatTiming.timeout; }

    HeartbeatTiming timing;
    Domain* domain = nullptr;
    Duration failure_time{};
    Duration next_probe_time{};
    Duration stable_time{};
    std::optional<Duration> heartbeat_time;
    bool is_inherited = false;
    bool was_probed = false;
    bool is_silence_confirmed = false;
    Duration disk_stall_duration{};
    Duration next_address_check_time{};  // Duration::max() during a check.
    bool has_ever_answered = false;
    bool is_address_silent = false;
    bool was_address_silent_at_heartbeat = false;  // At the last one.
    absl::btree_map<std::string, PeerReports> reports_by_domain;
  };

  void FailNodesOfSilentDomains();
  // Makes the nodes of `domain` due for a probe if it has several, and none sends heartbeats.
  void ScheduleDomainProbe(Domain& domain);
  bool IsDomainSilent(const Domain& domain, Duration min_duration) const;
  bool HasTimedOut(const Server& server) const;
  bool IsHeartbeatRecent(const Server& server) const;

  Duration observed_time_{};
  std::optional<Duration> last_answer_time_;  // Of any address.
  absl::btree_map<InstanceId, Server> servers_;
  std::map<std::string, Domain> domains_;  // By name. Never removed.
};

}  // namespace epochfs
