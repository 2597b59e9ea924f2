// Faults that the seed chooses, within what the cluster must tolerate.
#pragma once

#include <vector>

#include "support/simulated_cluster.h"

namespace epochfs {

// Each method injects one fault, waits for a random duration and ends the fault. It reports the
// fault as the trace point "fault.<name>".
class FaultInjector {
 public:
  // `consumer` is crashed and restarted like a server. The processes of `clients` never crash.
  FaultInjector(SimulatedCluster& cluster, const std::vector<Client*>& clients,
                SimulatedProcess& consumer);

  // A fault that destroys no synced data of a storage node. Calls may overlap.
  Task<> InjectTransientFault();
  // Destroys the data of up to two storage nodes of a healthy cluster, or replaces one, and waits
  // for the repair. Must not overlap with another fault.
  Task<> InjectStorageLoss();

  // True once a pool or a disk has been full.
  bool has_limited_space() const { return has_limited_space_; }

 private:
  struct Fault {
    std::string_view trace_point;
    Task<> (FaultInjector::*inject)();
  };
  // What happens to the next server that reaches `trace_point`.
  struct Trigger {
    std::string_view trace_point;
    void (SimulatedProcess::*action)() = nullptr;
    SimulatedProcess* victim = nullptr;
  };

  Task<> InjectRandomFault(std::span<const Fault> faults);

  Task<> CrashServer();
  Task<> StopServerAtTracePoint();
  Task<> CutServerPower();
  Task<> CutClusterPower();
  Task<> EraseMetadataDisks();
  Task<> RollBackMetadataDisk();
  Task<> CorruptMetadataDisk();
  Task<> FailDiskOperations();
  Task<> SlowDisk();
  Task<> FillDisk();
  Task<> FillPool();
  Task<> PauseProcess();
  Task<> IsolateProcess();
  Task<> BlockOneDirection();
  Task<> ResetConnections();
  Task<> SlowNetwork();
  Task<> SkewClock();
  Task<> StopEtcd();
  Task<> LoseEtcdReplies();
  Task<> DelayClientMap();
  Task<> DelayServerMap();
  Task<> EvictRunningClient();
  Task<> EvictPausedClient();

  Task<> CorruptAndRollBackStorageDisks();
  Task<> EraseTwoStorageDisks();
  Task<> RepairTwoStoppedNodes();
  Task<> ReplaceStorageNode();

  Task<> EvictClient(const Client& client);
  Task<> SetDataQuota(uint64_t quota_bytes);
  template <typename Range>
  auto& DrawElement(const Range& pointers) {
    return *pointers[random_.DrawInteger(pointers.size())];
  }
  std::array<SimulatedProcess*, 2> DrawTwoNodes();
  Task<> SleepRandomDuration();
  Task<> RestartServersAfterDelay();

  SimulatedCluster& cluster_;
  Simulator& simulator_;
  RandomSource& random_ = simulator_.random();
  SimulatedNetwork& network_ = simulator_.network();
  bool has_limited_space_ = false;
  std::vector<Client*> clients_;
  std::vector<SimulatedProcess*> nodes_;
  std::vector<SimulatedProcess*> servers_;
  std::vector<SimulatedProcess*> processes_;  // Servers and clients.
  std::vector<Trigger*> triggers_;
};

}  // namespace epochfs
