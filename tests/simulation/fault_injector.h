// Faults that the seed chooses, within what the cluster must tolerate.
#pragma once

#include <vector>

#include "support/simulated_cluster.h"

namespace epochfs {

// Each method injects one fault, waits for a random duration and ends the fault.
class FaultInjector {
 public:
  FaultInjector(SimulatedCluster& cluster, const std::vector<Client*>& clients);

  // A fault that destroys no synced data of a storage node. Calls may overlap.
  Task<> InjectTransientFault();
  // Corrupts, erases or rolls back the disks of one or two storage nodes of a healthy cluster, and
  // waits for the repair. Must not overlap with another fault.
  Task<> InjectDiskLoss();

  // Adds a storage node, then drains and removes another. Must not overlap with another fault.
  Task<> ReplaceStorageNode();

  // True once a pool or a disk has been full.
  bool has_limited_space() const { return has_limited_space_; }

 private:
  Task<> EvictClient(const Client& client);
  Task<> SetDataQuota(uint64_t quota_bytes);
  SimulatedProcess& DrawProcess(const std::vector<SimulatedProcess*>& candidates);
  Task<> SleepRandomDuration();
  Task<> RestartServersAfterDelay();

  SimulatedCluster& cluster_;
  Simulator& simulator_;
  bool has_limited_space_ = false;
  std::vector<Client*> clients_;
  std::vector<SimulatedProcess*> nodes_;
  std::vector<SimulatedProcess*> servers_;
  std::vector<SimulatedProcess*> processes_;  // Servers and clients.
  std::string_view crash_point_;              // The next server to reach this trace point crashes.
};

}  // namespace epochfs
