#pragma once

#include <map>
#include <string>

#include "map/cluster_map.h"
#include "map/reachability/link_probe.h"

namespace epochfs {

// Tests whether this process reaches enough storage nodes to serve a shard. A write needs
// kReplicaCount failure domains, and a read needs any one of a group's. So it pings one node in
// each of a fixed, random sample of the failure domains.
class StorageProbe {
 public:
  StorageProbe(Runtime& runtime, const ClusterMap& map) : runtime_(runtime), map_(map) {}

  // One attempt; see ProbeSender. Each domain gets another node unless `should_keep_nodes`.
  Task<std::optional<ProbeAnswer>> PingNodes(ConnectionPool& pool, bool should_keep_nodes);

 private:
  void UpdateSample(bool should_keep_nodes);

  Runtime& runtime_;
  const ClusterMap& map_;
  std::map<std::string, NodeId> node_ids_by_domain_;
};

// Returns whether the node answers. A refusal of the method or of the key is an answer too.
Task<bool> PingStorageNode(RpcClient rpc, Address address, Duration timeout);

// Pings every member of the metadata pool's groups. Returns false if this process reaches no
// replica of a group that the map shows as readable, or no whole group although one is writable.
Task<bool> ReachesMetadataGroups(RpcClient rpc, const ClusterMap& map);

}  // namespace epochfs
