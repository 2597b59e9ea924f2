#pragma once

#include <functional>
#include <string>
#include <vector>

#include "base/feature_level.h"
#include "base/units.h"
#include "map/server/domain_layout.h"
#include "rpc/rpc_client.h"

namespace epochfs {

// An etcd member or map server whose liveness is part of the cluster's health.
struct MonitoredPeer {
  static constexpr Duration kProbeTimeout = 8s;

  std::string name;
  bool is_etcd_member = false;
  std::function<Task<Status>(RpcClient)> probe;
};

// Returns the peer URLs of the etcd members that are neither configured nor running.
using EtcdMemberReconciler = std::function<Task<Result<std::vector<std::string>>>()>;

struct MapServerOptions {
  uint32_t shard_count = 1;                           // Used only to create the first map.
  FeatureLevel feature_level = kHighestFeatureLevel;  // The same.
  // How long a storage node is down before its groups are repaired on other nodes.
  Duration repair_delay = 60s;
  std::vector<MonitoredPeer> peers;
  EtcdMemberReconciler reconcile_etcd_members;  // Optional. The leader calls it periodically.
  DomainLayout layout;  // As configured. The map replaces its metadata_domains.
};

}  // namespace epochfs
