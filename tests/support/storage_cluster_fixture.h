#pragma once

#include <map>
#include <vector>

#include "storage/storage_node.h"
#include "support/map_service_fixture.h"

namespace epochfs {

// The production map service and the storage nodes "storage-1" to "storage-<node_count>".
// It fails the test if a node applies an append at or after the epoch that blocklists its writer,
// or stops with any error but kIo or kNoSpace (injected faults) or kBlocklisted (a removed node).
class StorageClusterFixture : public MapServiceFixture {
 public:
  // Advances virtual time until every group is healthy.
  StorageClusterFixture(Simulator& simulator, size_t node_count,
                        const StorageNodeOptions& node_options = {},
                        const MapServerOptions& map_options = {});
  ~StorageClusterFixture() { simulator_.Shutdown(); }

  SimulatedProcess& AddNode(const StorageNodeOptions& options = {});

  Simulator& simulator() const { return simulator_; }
  const std::vector<SimulatedProcess*>& nodes() const { return nodes_; }
  SimulatedProcess& GetProcess(NodeId node_id) const;
  std::array<SimulatedProcess*, kReplicaCount> GetMembers(GroupId group_id) const;

  // True if map() shows the latest start of every running node, and IsStorageHealthy holds for
  // their count.
  bool IsHealthy() const;
  // Each returns false after a timeout. The first is for use inside a task.
  Task<bool> WaitUntilHealthy(Duration timeout = 3min);
  [[nodiscard]] bool RunUntilHealthy() { return simulator_.Run(WaitUntilHealthy()); }

 private:
  void CheckAuditEvent(const SimulatedProcess& process, const AuditEvent& event);

  Simulator& simulator_;
  std::vector<SimulatedProcess*> nodes_;
  // By process name: the first epoch that the node adopted since its latest start.
  std::map<std::string, Epoch> start_epochs_;
  std::map<InstanceId, Epoch> blocklist_epochs_;
};

}  // namespace epochfs
