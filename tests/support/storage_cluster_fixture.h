#pragma once

#include "storage/storage_node.h"
#include "support/map_service_fixture.h"

namespace epochfs {

// The production map service and the storage nodes "storage-1" to "storage-<node_count>".
class StorageClusterFixture : public MapServiceFixture {
 public:
  // Advances virtual time until every group is healthy.
  StorageClusterFixture(Simulator& simulator, size_t node_count,
                        const StorageNodeOptions& node_options = {},
                        const MapServerOptions& map_options = {});

  SimulatedProcess& AddNode(const StorageNodeOptions& options = {});
  // Advances virtual time until every node is up and trusted. Returns false after a timeout.
  [[nodiscard]] bool RunUntilHealthy();

  Simulator& simulator() const { return simulator_; }
  const std::vector<SimulatedProcess*>& nodes() const { return nodes_; }
  SimulatedProcess& GetProcess(NodeId node_id) const;
  std::array<SimulatedProcess*, kReplicaCount> GetMembers(GroupId group_id) const;

 private:
  Simulator& simulator_;
  std::vector<SimulatedProcess*> nodes_;
};

}  // namespace epochfs
