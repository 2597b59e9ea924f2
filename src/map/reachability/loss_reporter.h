#pragma once

#include <map>

#include "map/reachability/event_loop_monitor.h"
#include "map/reachability/silence_reporter.h"

namespace epochfs {

// A client's evidence of packet loss. If several calls to one metadata server have each taken as
// long as a retransmission, it probes that link. It reports a loss to another server, provided that
// the link to that one has none. Slow calls without a loss make the measurements rare.
class LossReporter {
 public:
  LossReporter(RpcClient rpc, const ClusterMap& map, SilenceReporter& silence_reporter)
      : rpc_(std::move(rpc)), map_(map), silence_reporter_(silence_reporter) {}

  // Call it when the active server of `shard_id` has answered a call.
  void RecordCall(ShardId shard_id, TimePoint start_time);

 private:
  struct Link {
    int slow_call_count = 0;                          // Of calls that do not overlap.
    TimePoint slow_call_end_time = TimePoint::min();  // Of the last of those.
    TaskScope task;
  };

  // Returns once the link has no loss.
  Task<> ReportPacketLoss(std::string server_name, Address address);
  Task<bool> HasPacketLoss(std::string server_name);
  // Probes `address` until kLateProbeCountLimit answers are late, and returns how many were. Ends
  // early if none of the first `min_probe_count` is. Returns nullopt if one is missing.
  Task<std::optional<uint32_t>> CountLateProbes(Address address, uint32_t min_probe_count);

  RpcClient rpc_;
  const ClusterMap& map_;
  SilenceReporter& silence_reporter_;
  EventLoopMonitor event_loop_{rpc_.runtime()};
  TimePoint measurement_time_ = TimePoint::min();  // The start of the last one, on any link.
  Duration measurement_interval_{};
  std::map<std::string, Link> links_;  // By server name.
};

}  // namespace epochfs
