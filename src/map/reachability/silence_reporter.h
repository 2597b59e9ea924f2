#pragma once

#include <map>

#include "map/map_follower.h"

namespace epochfs {

// The evidence of a client, a consumer or a command against servers. It probes a server whose
// answer is late. For as long as that server is up in the map but silent, it tells a metadata
// server every second, whose ComplaintCollector passes a summary to the map leader. One client
// cannot move a shard, so meanwhile its calls to a silent metadata server use a tunnel through
// another one.
class SilenceReporter {
 public:
  // It checks the servers of MapFollower::ReportLateServer. `map_follower` must outlive it.
  SilenceReporter(RpcClient rpc, MapFollower& map_follower);
  SilenceReporter(const SilenceReporter&) = delete;
  SilenceReporter& operator=(const SilenceReporter&) = delete;
  ~SilenceReporter() { map_follower_.set_late_server_observer(nullptr); }

  // Call it when the active server of `shard_id` is late or has failed a call. Calls are coalesced.
  // A short `last_call_duration`, of its last answered call, shows that it is not generally slow.
  void CheckShard(ShardId shard_id, Duration last_call_duration = Duration::max());
  // True while a probe of the server has been unanswered for kProbeRetryInterval, or for longer if
  // the server's last answer was slow.
  bool IsSilent(const std::string& server_name) const;
  // Returns an empty address if no server but `excluded_name` may be reachable.
  Address ChooseOtherServer(const std::string& excluded_name) const;
  Task<bool> SendReport(Address collector_address, pb::ReportSilentServerRequest request);

 private:
  struct Check {
    bool is_silent = false;
    Address collector_address;  // Of the server that has the latest report, or empty.
    // Of the last check, if the shared connection carried its answer.
    TimePoint answer_time = TimePoint::min();
    Duration round_trip{};
    TaskScope task;
  };

  void CheckServer(const std::string& server_name);
  Task<> RunCheck(std::string server_name, Check& check);
  // Returns once the server is down.
  Task<> SendReports(std::string server_name, Check& check);
  // Keeps a tunnel to `address` in use until it is cancelled.
  Task<> RelayCalls(std::string server_name, Address address);
  // Probes `candidates` in a random order, without waiting for the silent ones, and removes those
  // that it has probed. Returns the first that answers, or an empty address.
  Task<Address> TakeAnsweringServer(std::vector<Address>& candidates);
  std::vector<Address> ListOtherServers(const std::string& excluded_name) const;

  RpcClient rpc_;
  MapFollower& map_follower_;
  const ClusterMap& map_ = map_follower_.map();
  int node_check_count_ = 0;             // The running checks of storage nodes.
  std::map<std::string, Check> checks_;  // By server name.
};

}  // namespace epochfs
