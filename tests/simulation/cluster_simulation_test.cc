// Runs every workload on a whole cluster under faults, then checks liveness, fsck and the feeds.
#include "simulation/fault_injector.h"
#include "simulation/workloads.h"
#include "support/assertions.h"
#include "support/test_seeds.h"
#include "unit/namespace/namespace_fixture.h"

namespace epochfs {
namespace {

constexpr size_t kClientCount = 3;
constexpr int kTasksPerClient = 3;
constexpr int kRoundCount = 4;
constexpr int kStepsPerTask = 12;

class ClusterSimulation {
 public:
  explicit ClusterSimulation(uint64_t seed)
      : fixture_(/*shard_count=*/static_cast<uint32_t>(1 + (seed % 3)), seed, kClientCount) {
    simulator_.AddAuditObserver([](const SimulatedProcess& process, const AuditEvent& event) {
      if (event.type != AuditEventType::kGrantUsed) return;
      EXPECT_GE(event.epoch, event.barrier_epoch) << "process=" << process.name();
    });
  }

  // Returns how often each trace point was reached.
  Simulator::TracePointCounts RunScenario() {
    for (const auto& workload : workloads_) {
      EXPECT_OK(simulator_.Run(workload->CreateFiles(fixture_.DrawClient())));
    }
    for (int round = 0; round < kRoundCount; ++round) simulator_.Run(RunRound());
    EXPECT_TRUE(fixture_.cluster().RunUntilHealthy());
    EXPECT_TRUE(simulator_.Run(fixture_.cluster().WaitUntilShardsServe()));
    for (Client* client : fixture_.clients()) {
      for (const auto& workload : workloads_) {
        simulator_.Run(CheckOutcome(workload->VerifyState(*client)));
      }
    }
    fixture_.ExpectConsistency();
    ExpectSpaceReclamation();
    return simulator_.trace_point_counts();
  }

 private:
  void ExpectSpaceReclamation() {
    for (const auto& [path, attributes] : fixture_.TakeSnapshot()) {
      if (S_ISREG(attributes.mode())) fixture_.ExpectSuccess({UnlinkPath(path)});
    }
    SCOPED_TRACE("waiting for used_bytes=0 in the data pool");
    simulator_.Run([&]() -> Task<> {
      while (true) {
        CO_ASSERT_OK_AND_ASSIGN(const auto usage,
                                co_await fixture_.cluster().client().Call(kGetSpaceUsage, {}));
        if (usage.used_bytes() == 0) co_return;
        co_await simulator_.driver().Sleep(1s);
      }
    });
  }

  Task<> RunRound() {
    TaskScope tasks;
    for (Client* client : fixture_.clients()) {
      for (int index = 0; index < kTasksPerClient; ++index) tasks.Spawn(RunSteps(*client));
    }
    if (random_.DrawInteger(6) == 0) {
      tasks.Spawn(faults_.InjectDiskLoss());
    } else if (random_.DrawInteger(12) == 0) {
      tasks.Spawn(faults_.ReplaceStorageNode());
    } else {
      for (uint64_t fault_count = 1 + random_.DrawInteger(3); fault_count > 0; --fault_count) {
        co_await simulator_.driver().Sleep(std::chrono::microseconds(random_.DrawInteger(20'000)));
        tasks.Spawn(faults_.InjectTransientFault());
      }
    }
    co_await tasks.Join();
  }

  Task<> RunSteps(Client& client) {
    for (int step = 0; step < kStepsPerTask; ++step) {
      Workload& workload = *workloads_[random_.DrawInteger(workloads_.size())];
      co_await CheckOutcome(workload.RunStep(client));
      // Spreads the steps over the recovery as well as the start of a fault.
      if (random_.DrawInteger(8) == 0) {
        co_await simulator_.driver().Sleep(std::chrono::milliseconds(random_.DrawInteger(2'000)));
      }
    }
  }

  // Permits kIo if a client was evicted during `operation`, and kNoSpace after a space fault.
  Task<> CheckOutcome(Task<Status> operation) {
    const uint64_t eviction_count = simulator_.GetTracePointCount("client.evicted");
    const Status status = co_await operation;
    const bool has_eviction = simulator_.GetTracePointCount("client.evicted") > eviction_count;
    if (has_eviction && HasErrorCode(status, ErrorCode::kIo)) co_return;
    if (faults_.has_limited_space() && HasErrorCode(status, ErrorCode::kNoSpace)) co_return;
    EXPECT_OK(status);
  }

  NamespaceFixture fixture_;
  Simulator& simulator_ = fixture_.simulator();
  RandomSource& random_ = simulator_.random();
  FaultInjector faults_{fixture_.cluster(), fixture_.clients()};
  std::vector<std::unique_ptr<Workload>> workloads_ = CreateWorkloads(simulator_);
};

TEST(ClusterSimulationTest, InvariantsHoldUnderRandomFaults) {
  for (const uint64_t seed : GetTestSeeds(50)) ClusterSimulation(seed).RunScenario();
}

TEST(ClusterSimulationTest, SeedDeterminesTracePointCounts) {
  const Simulator::TracePointCounts expected = ClusterSimulation(1).RunScenario();
  EXPECT_EQ(ClusterSimulation(1).RunScenario(), expected);
}

TEST(ClusterSimulationTest, FaultsReachRecoveryPaths) {
  Simulator::TracePointCounts totals;
  for (uint64_t seed = 1; seed <= 30; ++seed) {
    for (const auto& [name, count] : ClusterSimulation(seed).RunScenario()) totals[name] += count;
  }
  for (const auto& [name, count] : totals) RecordProperty(name, std::to_string(count));
  for (const char* name :
       {"capability.shared_write_granted", "client.evicted", "request.replayed",
        "stream.segment_abandoned", "client.request_retried", "map.shard_failover",
        "storage.group_caught_up", "transaction.decided"}) {
    EXPECT_GT(totals[name], 0) << "trace_point=" << name;
  }
}

}  // namespace
}  // namespace epochfs
