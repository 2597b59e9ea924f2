#pragma once

#include <map>

#include "simulation/fault_injector.h"
#include "simulation/replica_auditor.h"
#include "simulation/snapshot_workload.h"

namespace epochfs {

// Runs every workload on a whole cluster under faults, then checks liveness, fsck and the feeds.
// The seed also selects the shard count, the cache sizes and the checkpoint interval.
class ClusterSimulation {
 public:
  explicit ClusterSimulation(
      uint64_t seed, const DirectorySplitOptions& split = {},
      size_t storage_node_count = SimulatedClusterOptions().storage_node_count);

  // Returns how often each trace point was reached.
  Simulator::TracePointCounts RunScenario();
  // Like RunScenario, but each round has only the fault `inject_fault`, and rounds are repeated
  // until `trace_point` is reached.
  Simulator::TracePointCounts RunDirectedScenario(Task<> (FaultInjector::*inject_fault)(),
                                                  std::string_view trace_point);
  // Makes each round add shards.
  void EnableShardAdditions() { should_add_shards_ = true; }
  // Makes each round change the storage nodes, instead of a storage loss.
  void EnableMembershipChanges() { should_change_membership_ = true; }
  // Adds files whose segments are coded at once.
  void EnableCoding();
  // Makes about half of the steps clone files.
  void EnableClones() { AddCloneWorkloads({simulator_, feed_}, workloads_); }
  // Adds the SnapshotWorkload, and a fault at one of its steps to each round.
  void EnableSnapshots();

 private:
  void CheckAuditEvent(const SimulatedProcess& process, const AuditEvent& event);
  void CreateFiles();
  void SpawnSteps(TaskScope& tasks);
  Task<> RunRound(Client& crashing_client);
  Task<> RunSteps(Client& client);

  Task<> RunStepsUntilCrash(Client& client);
  Task<> CheckOutcome(Client& client, Task<Status> operation);

  Simulator::TracePointCounts VerifyFinalState();
  void ExpectLiveness();
  void ExpectSpaceReclamation();

  ClientOptions client_options_;
  NamespaceFixture fixture_;
  Simulator& simulator_ = fixture_.simulator();
  SimulatedCluster& cluster_ = fixture_.cluster();
  RandomSource& random_ = simulator_.random();
  ReplicaAuditor replica_auditor_{cluster_};
  FeedVerifier feed_{fixture_};
  FaultInjector faults_{cluster_, fixture_.clients(), feed_.process()};
  Workloads workloads_;
  SnapshotWorkload* snapshots_ = nullptr;  // One of workloads_.
  bool should_add_shards_ = false;
  bool should_change_membership_ = false;
  bool should_code_ = false;
  bool is_healed_ = false;
  std::map<const SimulatedProcess*, uint64_t> eviction_counts_;
  std::map<uint64_t, Epoch> barrier_epochs_;  // The highest that was granted, by inode.
};

}  // namespace epochfs
