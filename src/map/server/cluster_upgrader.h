#pragma once

#include "map/server/committer.h"
#include "map/server/instance_registry.h"
#include "map/server/server_monitor.h"

namespace epochfs {

// Serves kUpgradeCluster.
// Invariant: every instance that is not blocklisted supports the map's feature level. So the commit
// that raises the level also blocklists the instances whose level is unknown.
// An instance's level is not stored, because a leader of the previous release would not update it.
// The leader learns it from registrations, heartbeats and the polls that the relays have seen.
class ClusterUpgrader {
 public:
  // How long a running instance has to report its level, or to end.
  static constexpr Duration kReportTimeout = 5s;

  ClusterUpgrader(RpcClient rpc, Committer& committer, InstanceRegistry& registry,
                  const ServerMonitor& monitor, std::vector<Address> map_addresses)
      : rpc_(std::move(rpc)),
        committer_(committer),
        registry_(registry),
        monitor_(monitor),
        map_addresses_(std::move(map_addresses)) {}

  Task<Result<pb::UpgradeClusterResponse>> UpgradeCluster(const CallContext& context,
                                                          const pb::UpgradeClusterRequest& request);

 private:
  struct Assessment;

  // The first two call other servers. The last two read the uncommitted map, and must be followed
  // by its edit without a suspension.
  Task<> AssessMapServers(Assessment& assessment);
  Task<> AssessRelays(Assessment& assessment);
  void AssessServers(Assessment& assessment) const;
  void AssessClients(Assessment& assessment) const;
  // Edits the uncommitted map.
  pb::UpgradeClusterResponse RaiseLevel(const Assessment& assessment);

  RpcClient rpc_;
  Committer& committer_;
  InstanceRegistry& registry_;
  const ServerMonitor& monitor_;
  std::vector<Address> map_addresses_;
};

}  // namespace epochfs
