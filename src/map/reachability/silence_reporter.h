#pragma once

#include <map>

#include "map/map_follower.h"

namespace epochfs {

// A client's evidence against metadata servers. It probes a server whose answer is late. For as
// long as that server is up in the map but silent, it tells another metadata server every second,
// whose ComplaintCollector passes a summary to the map leader. One client cannot move a shard, so
// meanwhile its calls use a tunnel through another metadata server, if that reaches the silent one.
class SilenceReporter {
 public:
  SilenceReporter(RpcClient rpc, const MapFollower& map_follower)
      : rpc_(std::move(rpc)), map_(map_follower.map()) {}

  // Call it when the active server of `shard_id` is late or has failed a call. Calls are coalesced.
  void CheckShard(ShardId shard_id);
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

  Task<> RunCheck(std::string server_name, Check& check);
  // Returns once the server is down.
  Task<> SendReports(std::string server_name, Check& check);
  // Keeps a tunnel to `address` in use until it is cancelled.
  Task<> RelayCalls(std::string server_name, Address address);

  RpcClient rpc_;
  const ClusterMap& map_;
  std::map<std::string, Check> checks_;  // By server name.
};

}  // namespace epochfs
