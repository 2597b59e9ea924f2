#pragma once

#include <map>

#include "map/cluster_map.h"
#include "map/reachability/group_route_probe.h"
#include "map/reachability/link_probe.h"
#include "map/reachability/storage_loss_probe.h"
#include "map/reachability/storage_probe.h"
#include "proto/map_service.pb.h"
#include "rpc/rpc_server.h"

namespace epochfs {

// A metadata server's probes of the other metadata servers and of the storage nodes. They have
// connections of their own and bypass the request queues. A probe is late only if it took as long
// as a retransmission while both event loops ran, so load on the CPUs makes none late.
class LinkMonitor {
 public:
  // Registers kProbeLink. `server_name` is this process's name in the map.
  LinkMonitor(Runtime& runtime, const Keyring& keyring, const ClusterMap& map, RpcServer& server,
              std::string server_name);

  // Call it when a call to that server is late.
  void CheckLateServer(const std::string& name) { group_route_probe_.CheckNode(name); }
  // Fills `links`.
  void FillReport(pb::ReachabilityReport& report);

 private:
  struct Link {
    std::optional<ConnectionPool> pool;
    Duration silence{};  // Counted in ticks, so a pause of this process adds little.
    TimePoint probe_start_time = TimePoint::min();
    ProbeSamples samples;  // Empty for the storage nodes.
    TaskScope probe;
  };

  Task<> RunTicks();
  // An empty `name` stands for the storage nodes.
  void UpdateLink(const std::string& name, bool is_up);
  Task<> ProbeLink(std::string name, Link& link);
  Duration GetProbeInterval() const;

  Runtime& runtime_;
  const Keyring& keyring_;
  const ClusterMap& map_;
  std::string server_name_;
  TimePoint tick_time_;
  TimePoint fast_probe_end_time_;  // Until then, a late probe makes all probes frequent.
  StorageProbe storage_probe_{runtime_, map_};
  GroupRouteProbe group_route_probe_{runtime_, keyring_, map_};
  EventLoopMonitor event_loop_{runtime_};
  StorageLossProbe storage_loss_probe_{runtime_, keyring_, map_, event_loop_};
  std::map<std::string, Link> links_;
  TaskScope ticks_;
};

}  // namespace epochfs
