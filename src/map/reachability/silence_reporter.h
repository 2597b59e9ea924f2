#pragma once

#include <map>

#include "map/map_follower.h"

namespace epochfs {

// A client's evidence against metadata servers. It probes a server whose answer is late. For as
// long as that server is up in the map but silent, it tells another metadata server every second,
// whose ComplaintCollector passes a summary to the map leader.
class SilenceReporter {
 public:
  SilenceReporter(RpcClient rpc, const MapFollower& map_follower)
      : rpc_(std::move(rpc)), map_(map_follower.map()) {}

  // Call it when the active server of `shard_id` is late or has failed a call. Calls are coalesced.
  void CheckShard(ShardId shard_id);
  // True while a probe of the server has been unanswered for kProbeRetryInterval.
  bool IsSilent(const std::string& server_name) const;

 private:
  struct Check {
    bool is_silent = false;
    Address collector_address;  // Of the server that has the latest report, or empty.
    TaskScope task;
  };

  Task<> RunCheck(std::string server_name, Check& check);
  // Returns once the server is down.
  Task<> SendReports(std::string server_name, Check& check);
  // Returns an empty address if no other server may be reachable.
  Address ChooseCollector() const;
  Task<bool> SendReport(std::string server_name, const Check& check);

  RpcClient rpc_;
  const ClusterMap& map_;
  std::map<std::string, Check> checks_;  // By server name.
};

}  // namespace epochfs
