#pragma once

#include <absl/container/btree_map.h>

#include "map/cluster_map.h"
#include "proto/map_service.pb.h"
#include "rpc/rpc_server.h"

namespace epochfs {

// Receives the reports of the clients' SilenceReporters on a metadata server, and reduces them to
// the two strongest complaints of each kind about each other server, and about a few storage nodes.
//
// A silence is measured between a client's reports. So it covers only time in which that client
// reached this server, and a client that has been cut off from all servers accuses none.
class ComplaintCollector {
 public:
  // Registers kReportSilentServer.
  ComplaintCollector(Runtime& runtime, const ClusterMap& map, RpcServer& server);

  // Fills `complaints` and `client_hosts`.
  void FillReport(pb::ReachabilityReport& report);

 private:
  struct Complaint {
    std::string host;
    TimePoint first_time;
    TimePoint last_time;
  };
  using Complaints = absl::btree_map<InstanceId, Complaint>;

  Status AdmitLossMeasurement();
  Status RecordReport(const CallContext& context, const pb::ReportSilentServerRequest& request);

  Runtime& runtime_;
  TimePoint admission_window_end_time_ = TimePoint::min();
  int admitted_measurement_count_ = 0;
  const ClusterMap& map_;
  const RpcServer& server_;
  // By the server's name, and whether they are about packet loss.
  absl::btree_map<std::pair<std::string, bool>, Complaints> complaints_;
};

}  // namespace epochfs
