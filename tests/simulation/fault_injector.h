// Faults that the seed chooses, within what the cluster must tolerate.
#pragma once

#include <vector>

#include "support/simulated_cluster.h"
#include "support/snapshot_admin.h"

namespace epochfs {

// Each method injects one fault, waits for a random duration and ends the fault. It reports the
// fault as the trace point "fault.<name>".
class FaultInjector {
 public:
  static constexpr uint64_t kFillableQuota = 64 * kMiB;  // Only such nodes are filled with data.

  // `consumer` is crashed and restarted like a server. The processes of `clients` never crash.
  FaultInjector(SimulatedCluster& cluster, const std::vector<Client*>& clients,
                SimulatedProcess& consumer);

  // A fault that destroys no synced data of a storage node. Calls may overlap.
  Task<> InjectTransientFault();
  // Destroys the data of up to two storage nodes of a healthy cluster, or replaces one, and waits
  // for the repair. Only transient faults may overlap with it.
  Task<> InjectStorageLoss();
  // Drains, replaces, adds or repairs a storage node of a healthy cluster, and makes up to two
  // nodes fail while a group moves. Only transient faults may overlap with it.
  Task<> InjectFailuresDuringMove();
  // Adds one or two shards while a pool is full, or stops a server at one step of the addition.
  Task<> AddShardsDuringFault();
  // Stops a server at one step of the coding of a segment.
  Task<> InterruptCoding();
  // Stops a server at one step of the creation or deletion of a snapshot.
  Task<> StopServerDuringSnapshot() { return StopServerAtTracePoint(kSnapshotSteps); }

  // Directed faults. Each causes a race that random faults rarely cause.
  // Makes the clients resend mutations that still wait for the journal.
  Task<> ResetClientConnectionsDuringCommit();
  // Crashes every metadata server between a transaction's decision and its delivery.
  Task<> CrashShardsAfterDecision();
  // Pauses the snapshot authority while the other shards freeze, so that their round expires.
  Task<> PauseAuthorityDuringFreeze();
  // Restarts the server of shard 0 with a database that cannot be opened.
  Task<> CorruptDatabaseManifest();
  // Commits map epochs while etcd loses replies.
  Task<> ChangeMapDuringEtcdTimeouts();

  // True once a pool or a disk has been full.
  bool has_limited_space() const { return has_limited_space_; }

 private:
  struct Fault {
    std::string_view trace_point;
    Task<> (FaultInjector::*inject)();
  };
  // What happens to `target` when a process next reaches `trace_point`. Without a `target`, it
  // happens to that process if it is a server.
  struct Trigger {
    std::string_view trace_point;
    void (SimulatedProcess::*action)() = nullptr;
    SimulatedProcess* target = nullptr;
    bool has_fired = false;
  };

  Task<> InjectRandomFault(std::span<const Fault> faults);

  Task<> CrashServer();
  Task<> StopServerAtTracePoint(std::span<const char* const> trace_points);
  Task<> StopServerOnTrigger(Trigger trigger);
  Task<> RestartServerDuringPause();
  Task<> CutServerPower();
  Task<> CutClusterPower();
  Task<> EraseMetadataDisks();
  Task<> RollBackMetadataDisk();
  Task<> CorruptMetadataDisk();
  Task<> FailDiskOperations();
  Task<> SlowDisk();
  Task<> HangDisk();
  Task<> FillDisk();
  Task<> FillPool();
  Task<> FillNodes();
  Task<> PauseProcess();
  Task<> SlowProcess();
  Task<> IsolateProcess();
  Task<> BlockOneDirection();
  Task<> BlockManyDirections();
  Task<> BlockOneRole();
  Task<> ResetConnections();
  Task<> SlowNetwork();
  Task<> SlowLink();
  Task<> LosePackets();
  Task<> SkewClock();
  Task<> StopEtcd();
  Task<> LoseEtcdReplies();
  Task<> DelayClientMap();
  Task<> DelayServerMap();
  Task<> EvictRunningClient();
  Task<> EvictPausedClient();

  Task<> CorruptAndRollBackStorageDisks();
  Task<> EraseTwoStorageDisks();
  Task<> EraseStorageDiskDuringRepair();
  Task<> RepairTwoStoppedNodes();
  Task<> ReplaceStorageNode();
  SimulatedProcess& AddStorageNode();
  Task<> RemoveDrainedNode(SimulatedProcess& node);

  // These are in membership_faults.cc.
  Task<> FailDuringDrain();
  Task<> FailDuringReplacement();
  Task<> FailDuringRebalancing();
  Task<> FailDuringRepair();
  // Runs `change`, and makes nodes fail until two have, with `failed_nodes`. Expects that every
  // group becomes available without them, and then restarts them.
  Task<> FailNodesDuring(Task<> change, std::vector<SimulatedProcess*> failed_nodes = {});
  // Returns the members and former members of a group that moves, or all nodes after a timeout.
  Task<std::vector<SimulatedProcess*>> WaitForMove();

  // Pauses `process` after a random number of its wake-ups, and resumes it at a random time during
  // `fault`. Counting wake-ups instead of time makes the pause fall into its bursts of work.
  Task<> PauseDuringFault(SimulatedProcess& process, Task<> fault);
  // Restarts `server` at once, and keeps it from registering for a random duration.
  Task<> RestartWithoutMapService(SimulatedProcess& server);
  Task<> BlockMapServiceDuring(const SimulatedProcess& receiver, Task<> task);
  Task<> DegradeLink(LinkFaults faults);
  Task<> EvictClient(const Client& client);
  Task<> SetPoolQuota(PoolId pool_id, uint64_t quota_bytes);
  Task<Status> ChangeNode(const SimulatedProcess& node, pb::ChangeNodeRequest::Action action);
  template <typename Range>
  auto& DrawElement(const Range& pointers) {
    return *pointers[random_.DrawInteger(pointers.size())];
  }
  std::array<SimulatedProcess*, 2> DrawTwoNodes();
  uint64_t GetNodeQuota() const { return cluster_.map().nodes().begin()->second.quota_bytes(); }
  void RestartUnlessRemoved(SimulatedProcess& server);
  Task<> SleepRandomDuration();
  Task<> RestartServersAfterDelay();

  SimulatedCluster& cluster_;
  Simulator& simulator_;
  RandomSource& random_ = simulator_.random();
  SimulatedNetwork& network_ = simulator_.network();
  bool has_limited_space_ = false;
  Epoch healthy_epoch_{};  // At the start of the latest InjectFailuresDuringMove.
  std::vector<Client*> clients_;
  std::vector<SimulatedProcess*> nodes_;
  std::vector<SimulatedProcess*> servers_;
  std::vector<SimulatedProcess*> processes_;  // Servers and clients.
  std::vector<Trigger*> triggers_;
};

}  // namespace epochfs
