#include "simulation/cluster_simulation.h"

namespace epochfs {
namespace {

constexpr size_t kClientCount = 3;
constexpr int kTasksPerClient = 3;
constexpr int kRoundCount = 4;
constexpr int kMaxDirectedRoundCount = 100;
constexpr int kStepsPerTask = 12;

SimulatedClusterOptions MakeClusterOptions(uint64_t seed, const DirectorySplitOptions& split,
                                           size_t storage_node_count) {
  const auto shard_count = static_cast<uint32_t>(1 + (seed % 3));
  SimulatedClusterOptions options{.shard_count = shard_count,
                                  .metadata_server_count = shard_count + 1,
                                  .storage_node_count = storage_node_count,
                                  .metadata = {.split = split}};
  if (seed % 2 == 0) options.metadata.max_checkpoint_interval_bytes = 64 * kKiB;
  if (seed % 4 == 0) options.metadata.memory_budget_bytes = 1 * kMiB;
  // A copy then fetches few records at a time, as the copy of a large group does.
  if (seed % 5 < 2) options.storage.memory_budget_bytes = 256 * kKiB;
  if (seed % 7 == 0) options.storage.quota_bytes = FaultInjector::kFillableQuota;
  return options;
}

ClientOptions MakeClientOptions(uint64_t seed) {
  if (seed % 5 != 0) return {};
  return {.data_cache_bytes = 64 * kKiB, .max_grant_count = 8};
}

}  // namespace

ClusterSimulation::ClusterSimulation(uint64_t seed, const DirectorySplitOptions& split,
                                     size_t storage_node_count)
    : client_options_(MakeClientOptions(seed)),
      fixture_(MakeClusterOptions(seed, split, storage_node_count), client_options_, seed,
               kClientCount) {
  AddContentWorkloads({simulator_, feed_}, workloads_);
  AddNamespaceWorkloads({simulator_, feed_}, workloads_);
  simulator_.AddAuditObserver(std::bind_front(&ClusterSimulation::CheckAuditEvent, this));
  simulator_.AddTracePointObserver([this](SimulatedProcess& process, std::string_view name) {
    // LockWorkload checks the cause of each fence.
    if (name == "client.evicted" || name == "client.mutation_fenced") ++eviction_counts_[&process];
  });
}

void ClusterSimulation::EnableCoding() {
  should_code_ = true;
  AddCodedFileWorkloads({simulator_, feed_}, workloads_);
  pb::SetPoolCodingRequest request;
  request.set_is_enabled(true);
  request.set_delay_seconds(0);
  request.set_min_size_bytes(4 * kKiB);
  EXPECT_OK(simulator_.Run(cluster_.client().Call(kSetPoolCoding, request)));
}

void ClusterSimulation::EnableSnapshots() {
  auto workload =
      std::make_unique<SnapshotWorkload>(Workload::Context{simulator_, feed_}, cluster_);
  snapshots_ = workload.get();
  workloads_.push_back(std::move(workload));
}

Simulator::TracePointCounts ClusterSimulation::RunScenario() {
  CreateFiles();
  for (int round = 0; round < kRoundCount; ++round) {
    simulator_.Run(RunRound(cluster_.AddClient(client_options_)));
    if (testing::Test::HasFailure()) return {};
  }
  return VerifyFinalState();
}

Simulator::TracePointCounts ClusterSimulation::RunDirectedScenario(
    Task<> (FaultInjector::*inject_fault)(), std::string_view trace_point) {
  CreateFiles();
  for (int round = 0;
       round < kMaxDirectedRoundCount && simulator_.GetTracePointCount(trace_point) == 0; ++round) {
    simulator_.Run([&]() -> Task<> {
      TaskScope tasks;
      SpawnSteps(tasks);
      co_await (faults_.*inject_fault)();
      co_await tasks.Join();
    });
    if (testing::Test::HasFailure()) return {};
  }
  return VerifyFinalState();
}

void ClusterSimulation::CreateFiles() {
  for (const auto& workload : workloads_) {
    EXPECT_OK(simulator_.Run(workload->CreateFiles(fixture_.DrawClient())));
  }
  if (should_code_) simulator_.RunFor(5s);  // The first round starts with stripes.
}

Simulator::TracePointCounts ClusterSimulation::VerifyFinalState() {
  ExpectLiveness();
  fixture_.ExpectConsistency(feed_.VerifyFeeds());
  ExpectSpaceReclamation();
  return simulator_.trace_point_counts();
}

void ClusterSimulation::CheckAuditEvent(const SimulatedProcess& process, const AuditEvent& event) {
  if (event.type == AuditEventType::kGrantUsed || event.type == AuditEventType::kStateUsed) {
    EXPECT_GE(event.epoch, event.barrier_epoch) << "process=" << process.name();
  } else if (event.type == AuditEventType::kGrantReleased) {
    EXPECT_NE(event.epoch, Epoch{}) << "instance_id=" << ToInteger(event.instance_id);
  } else if (event.type == AuditEventType::kGrantIssued) {
    Epoch& barrier_epoch = barrier_epochs_[event.object_id];
    // A server at an older epoch may have been replaced, and then never sends its grant.
    if (event.epoch < barrier_epoch) return;
    EXPECT_GE(event.barrier_epoch, barrier_epoch) << "inode=" << event.object_id;
    barrier_epoch = event.barrier_epoch;
  }
}

void ClusterSimulation::SpawnSteps(TaskScope& tasks) {
  for (Client* client : fixture_.clients()) {
    for (int index = 0; index < kTasksPerClient; ++index) tasks.Spawn(RunSteps(*client));
  }
}

Task<> ClusterSimulation::RunRound(Client& crashing_client) {
  TaskScope tasks;
  SpawnSteps(tasks);
  tasks.Spawn(RunStepsUntilCrash(crashing_client));
  if (snapshots_ != nullptr) tasks.Spawn(faults_.StopServerDuringSnapshot());
  if (should_add_shards_) tasks.Spawn(faults_.AddShardsDuringFault());
  if (should_code_ && random_.DrawInteger(2) == 0) tasks.Spawn(faults_.InterruptCoding());
  if (should_change_membership_) {
    tasks.Spawn(faults_.InjectFailuresDuringMove());
  } else if (random_.DrawInteger(4) == 0) {
    tasks.Spawn(faults_.InjectStorageLoss());
  }
  for (uint64_t fault_count = random_.DrawInteger(6); fault_count > 0; --fault_count) {
    const Duration max_delay = random_.DrawInteger(4) == 0 ? 3s : Duration(20ms);
    co_await simulator_.driver().Sleep(random_.DrawDuration({0s, max_delay}));
    tasks.Spawn(faults_.InjectTransientFault());
  }
  co_await tasks.Join();
}

Task<> ClusterSimulation::RunSteps(Client& client) {
  for (int step = 0; step < kStepsPerTask; ++step) {
    Workload& workload = *workloads_[random_.DrawInteger(workloads_.size())];
    Task<> task = CheckOutcome(client, workload.RunStep(client));
    if (!workload.is_cancellable() || random_.DrawInteger(16) != 0) {
      co_await task;
    } else if (!co_await RunUntil(std::move(task),
                                  simulator_.driver().Sleep(random_.DrawDuration({0s, 10ms})))) {
      simulator_.driver().ReachTracePoint("fault.cancellation");
    }
    // Spreads the steps over the recovery as well as the start of a fault.
    if (random_.DrawInteger(8) == 0) {
      co_await simulator_.driver().Sleep(random_.DrawDuration({0s, 2s}));
    }
  }
}

Task<> ClusterSimulation::RunStepsUntilCrash(Client& client) {
  // In the other rounds, no operation waits for the lease of a dead client.
  if (random_.DrawInteger(3) == 0) {
    TaskScope tasks;
    for (int index = 0; index < kTasksPerClient; ++index) tasks.Spawn(RunSteps(client));
    const Duration max_delay = random_.DrawInteger(4) == 0 ? 3s : Duration(50ms);
    co_await simulator_.driver().Sleep(random_.DrawDuration({0s, max_delay}));
    simulator_.driver().ReachTracePoint("fault.client_crash");
    cluster_.GetClientProcess(client).CutPower();
  }
  cluster_.CrashClient(client);
}

// Permits kIo if `client` was evicted or fenced during `operation`, and kNoSpace after a space
// fault.
Task<> ClusterSimulation::CheckOutcome(Client& client, Task<Status> operation) {
  const uint64_t& eviction_count = eviction_counts_[&cluster_.GetClientProcess(client)];
  const uint64_t initial_eviction_count = eviction_count;
  const Status status = co_await operation;
  if (eviction_count > initial_eviction_count && HasErrorCode(status, ErrorCode::kIo)) co_return;
  if (faults_.has_limited_space() && !is_healed_ && HasErrorCode(status, ErrorCode::kNoSpace)) {
    co_return;
  }
  EXPECT_OK(status);
}

void ClusterSimulation::ExpectLiveness() {
  EXPECT_TRUE(cluster_.RunUntilHealthy());
  EXPECT_TRUE(simulator_.Run(cluster_.WaitUntilShardsServe()));
  const auto has_space = [&] {
    return std::ranges::none_of(
        kAllPools, [&](PoolId pool_id) { return cluster_.map().pool(pool_id).is_full(); });
  };
  if (snapshots_ != nullptr && !simulator_.RunUntil(has_space, 1min)) {
    // They retain a file with which a fault has filled the nodes.
    simulator_.driver().ReachTracePoint("workload.snapshots_deleted_on_full_pool");
    Client& client = fixture_.DrawClient();
    EXPECT_OK(simulator_.Run(snapshots_->VerifyState(client)));
    simulator_.Run(CheckOutcome(client, snapshots_->DeleteAllSnapshots()));
  }
  EXPECT_TRUE(simulator_.RunUntil(has_space));
  simulator_.RunFor(1s);  // The shards receive that map.
  is_healed_ = true;
  for (const auto& workload : workloads_) {
    Client& writer = fixture_.DrawClient();
    simulator_.Run(CheckOutcome(writer, workload->RunStep(writer)));
    for (Client* client : fixture_.clients()) {
      simulator_.Run(CheckOutcome(*client, workload->VerifyState(*client)));
    }
  }
  // A cancelled call may still wait for a dead client's lease, and would change the snapshot.
  simulator_.RunFor(15s);
  fixture_.TakeSnapshot();  // Waits for the recovery of the files that dead clients were writing.
}

void ClusterSimulation::ExpectSpaceReclamation() {
  for (const auto& [path, attributes] : fixture_.TakeSnapshot()) {
    if (S_ISREG(attributes.mode())) fixture_.ExpectSuccess({UnlinkPath(path)});
  }
  if (snapshots_ != nullptr) {
    EXPECT_OK(simulator_.Run(snapshots_->VerifyState(*fixture_.clients().front())));
    EXPECT_OK(simulator_.Run(snapshots_->DeleteAllSnapshots()));
  }
  SCOPED_TRACE("waiting for used_bytes=0 in the data pool");
  simulator_.Run([&]() -> Task<> {
    while (true) {
      CO_ASSERT_OK_AND_ASSIGN(const auto usage,
                              co_await cluster_.client().Call(kGetSpaceUsage, {}));
      if (usage.used_bytes() == 0) co_return;
      co_await simulator_.driver().Sleep(1s);
    }
  });
}

}  // namespace epochfs
