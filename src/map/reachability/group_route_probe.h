#pragma once

#include <absl/container/btree_set.h>

#include "map/cluster_map.h"
#include "rpc/rpc_client.h"

namespace epochfs {

// Finds a replica group whose members this process cannot reach, which StorageProbe's sample may
// miss in a large cluster. It pings only the nodes whose calls were late, until they answer.
class GroupRouteProbe {
 public:
  GroupRouteProbe(Runtime& runtime, const Keyring& keyring, const ClusterMap& map)
      : runtime_(runtime), keyring_(keyring), map_(map) {}

  // Ignores a name that is no storage node's.
  void CheckNode(const std::string& name);
  // True if at least kReplicaCount nodes are silent, among them all available members of a group.
  bool HasUnreachableGroup() const;

 private:
  Task<> PingUntilAnswered(NodeId node_id, std::string name);

  Runtime& runtime_;
  const Keyring& keyring_;
  const ClusterMap& map_;
  absl::btree_set<std::string> checked_names_;
  absl::btree_set<NodeId> silent_node_ids_;
  TaskScope pings_;
};

}  // namespace epochfs
