#include "shard/journal/batch_pacer.h"
#include "shard/server/shard_server.h"
#include "store_model.h"
#include "support/shard_cluster_fixture.h"

namespace epochfs {
namespace {

constexpr ShardId kShard{0};

// One shard under the model's workload, with budgets that force evictions and checkpoints.
class ModelCluster {
 public:
  explicit ModelCluster(uint64_t seed, size_t server_count = 3,
                        uint64_t checkpoint_interval_bytes = 128 * kKiB, size_t node_count = 6)
      : simulator(seed),
        cluster(simulator,
                {.shard_count = 1,
                 .metadata_server_count = server_count,
                 .storage_node_count = node_count,
                 .metadata = {.memory_budget_bytes = (256 * kKiB) << (seed % 3 * 2),
                              .max_checkpoint_interval_bytes = checkpoint_interval_bytes}},
                [this](Runtime& runtime, ServerOptions server, MetadataServerOptions options) {
                  return RunShardServer(runtime, std::move(server), options, MakeApplication());
                }) {
    for (SimulatedProcess* server : cluster.metadata_servers()) {
      server->SetWallClockSkew(simulator.random().DrawDuration({0s, 1h}));
    }
  }

  // Runs until new commits are exposed and every key was compared with the model.
  [[nodiscard]] bool RunUntilVerified() {
    const size_t commit_count = model.exposed_history.size() + 50;
    if (!simulator.RunUntil([&] { return model.exposed_history.size() > commit_count; }, 2min)) {
      return false;
    }
    const uint64_t check_count = model.full_check_count;
    return simulator.RunUntil([&] { return model.full_check_count > check_count; }, 2min) &&
           !testing::Test::HasFailure();
  }

  [[nodiscard]] bool RunUntilTracePoint(std::string_view name, Duration timeout = 1min) {
    const uint64_t count = simulator.GetTracePointCount(name);
    return simulator.RunUntil([&] { return simulator.GetTracePointCount(name) > count; }, timeout);
  }

  StoreModel model;
  Simulator simulator;
  ShardClusterFixture cluster;

 private:
  ShardApplication MakeApplication() {
    return {
        [](ShardRouter&) {},
        [this](ShardContext& context) { return std::make_unique<ModelServices>(context, model); }};
  }
};

TEST(ShardFaultTest, StandbyTakesOverWithinThreeSecondsOfACrash) {
  for (const uint64_t seed : GetTestSeeds(3)) {
    ModelCluster test(seed);
    ASSERT_TRUE(test.RunUntilVerified());
    test.simulator.RunFor(10s);
    test.cluster.GetActiveServer(kShard).Crash();
    ASSERT_TRUE(test.RunUntilTracePoint("shard.serving", 3s));
    ASSERT_TRUE(test.RunUntilVerified());
  }
}

TEST(ShardFaultTest, PausedServerIsReplacedWithinFiveSecondsAndAnswersNothingStale) {
  for (const uint64_t seed : GetTestSeeds(3)) {
    ModelCluster test(seed);
    test.simulator.RunFor(10s);
    SimulatedProcess& server = test.cluster.GetActiveServer(kShard);
    server.Pause();
    ASSERT_TRUE(test.RunUntilTracePoint("shard.serving", 5s));
    ASSERT_TRUE(test.RunUntilVerified());
    test.simulator.network().Isolate(server);
    server.Resume();
    ASSERT_TRUE(test.RunUntilVerified());
  }
}

// Starts a transaction between the receipt of the map that replaces the server and the end of the
// activation, as a request of the same wake-up does.
class LateTransactionServices final : public ShardServices {
 public:
  explicit LateTransactionServices(ShardContext& context) : context_(context) {}

  Task<Status> Start() override { co_return {}; }

 private:
  Task<> ExecuteIfReplaced() {
    if (Epoch{context_.map().FindShard(kShard)->takeover_epoch()} == context_.takeover_epoch)
      co_return;
    context_.runtime.ReachTracePoint("test.late_transaction_started");
    std::ignore = co_await context_.store.Execute([](Transaction&) {
      ADD_FAILURE() << "a replaced server ran a transaction";
      return Status{};
    });
  }

  ShardContext& context_;
  TaskScope tasks_;
  MapFollower::Subscription subscription_ = context_.map_follower.Subscribe(
      [this](const MapChange&) { tasks_.Spawn(ExecuteIfReplaced()); });
};

TEST(ShardFaultTest, ServerRunsNoTransactionOnceItsMapHasReplacedIt) {
  Simulator simulator;
  ShardClusterFixture cluster(
      simulator, {.shard_count = 1},
      [](Runtime& runtime, ServerOptions server, MetadataServerOptions options) {
        return RunShardServer(runtime, std::move(server), options,
                              {[](ShardRouter&) {},
                               [](ShardContext& context) {
                                 return std::make_unique<LateTransactionServices>(context);
                               }});
      });
  simulator.RunFor(10s);
  SimulatedProcess& server = cluster.GetActiveServer(kShard);
  server.Pause();
  ASSERT_TRUE(simulator.RunUntil([&] { return &cluster.GetActiveServer(kShard) != &server; }));
  server.Resume();
  simulator.RunFor(10s);
  EXPECT_GT(simulator.GetTracePointCount("test.late_transaction_started"), 0U);
}

TEST(ShardFaultTest, ServerThatCannotReachTheMapServiceIsReplaced) {
  for (const uint64_t seed : GetTestSeeds(3)) {
    ModelCluster test(seed);
    test.simulator.RunFor(10s);
    SimulatedProcess& server = test.cluster.GetActiveServer(kShard);
    test.simulator.network().Partition(server, test.cluster.GetStandbyServer(kShard));
    for (SimulatedProcess* map_server : test.cluster.processes()) {
      test.simulator.network().Partition(server, *map_server);
    }
    // The old writer must not learn of its fencing from a rejected append.
    ASSERT_TRUE(test.RunUntilTracePoint("map.shard_failover"));
    test.simulator.network().Isolate(server);
    ASSERT_TRUE(test.RunUntilVerified());
  }
}

TEST(ShardFaultTest, ServerThatCannotReachStorageIsReplaced) {
  for (const uint64_t seed : GetTestSeeds(3)) {
    ModelCluster test(seed);
    ASSERT_TRUE(test.RunUntilVerified());
    // A successor knows the lease's end only from a batch that was acknowledged after the last
    // commit of the manifest, and that a later batch reports as acknowledged.
    ASSERT_TRUE(test.RunUntilTracePoint("shard.checkpoint_committed"));
    for (size_t count = 0; count <= BatchPacer::kMaxInFlightCount; ++count)
      ASSERT_TRUE(test.RunUntilTracePoint("shard.batch_acknowledged"));
    for (SimulatedProcess* node : test.cluster.nodes()) {
      test.simulator.network().Partition(test.cluster.GetActiveServer(kShard), *node);
    }
    ASSERT_TRUE(test.RunUntilTracePoint("shard.lease_already_ended"));
    ASSERT_TRUE(test.RunUntilVerified());
  }
}

// The successor cannot know the lease's end then, so it must ask the old server.
TEST(ShardFaultTest, ServerThatLosesStorageAtACheckpointReleasesItsLease) {
  ModelCluster test(1);
  ASSERT_TRUE(test.RunUntilVerified());
  ASSERT_TRUE(test.RunUntilTracePoint("shard.checkpoint_uploaded"));
  for (SimulatedProcess* node : test.cluster.nodes()) {
    test.simulator.network().Partition(test.cluster.GetActiveServer(kShard), *node);
  }
  ASSERT_TRUE(test.RunUntilTracePoint("shard.lease_released"));
  ASSERT_TRUE(test.RunUntilVerified());
}

TEST(ShardFaultTest, SurvivesPowerLossOfAllNodesAndTheLossOfAllMetadataDisks) {
  for (const uint64_t seed : GetTestSeeds(4)) {
    ModelCluster test(seed);
    ASSERT_TRUE(test.RunUntilTracePoint("shard.checkpoint_committed"));
    test.simulator.RunFor(test.simulator.random().DrawDuration({0s, 5s}));
    std::vector<SimulatedProcess*> processes = test.cluster.metadata_servers();
    std::ranges::copy(test.cluster.nodes(), std::back_inserter(processes));
    std::ranges::copy(test.cluster.processes(), std::back_inserter(processes));
    for (SimulatedProcess* process : processes) process->CutPower();
    for (SimulatedProcess* server : test.cluster.metadata_servers()) server->disk().Erase();
    for (SimulatedProcess* process : processes) process->Restart();
    ASSERT_TRUE(test.RunUntilTracePoint("shard.checkpoint_restored"));
    ASSERT_TRUE(test.RunUntilVerified());
  }
}

TEST(ShardFaultTest, SurvivesACrashAtEachStepOfTakeoverAndCheckpoint) {
  uint64_t seed = 0;
  for (const char* step :
       {"shard.journal_recovered", "shard.takeover_committed", "shard.checkpoint_file_downloaded",
        "shard.checkpoint_restored", "shard.journal_replayed", "shard.batch_acknowledged",
        "shard.buffer_flushed", "shard.checkpoint_file_uploaded", "shard.checkpoint_uploaded",
        "shard.checkpoint_committed"}) {
    SCOPED_TRACE(step);
    ModelCluster test(++seed, /*server_count=*/1);
    ASSERT_TRUE(test.RunUntilTracePoint("shard.checkpoint_committed"));
    SimulatedProcess& server = test.cluster.GetActiveServer(kShard);
    server.Crash();
    server.disk().Erase();
    server.Restart();
    server.CrashAtTracePoint(step);
    ASSERT_TRUE(test.simulator.RunUntil([&] { return !server.is_running(); }));
    server.Restart();
    ASSERT_TRUE(test.RunUntilVerified());
  }
}

TEST(ShardFaultTest, CopiesTheJournalTailIfTwoOfItsReplicasFailWithTheServer) {
  ModelCluster test(1);
  ASSERT_TRUE(test.RunUntilTracePoint("shard.checkpoint_committed"));
  ASSERT_TRUE(test.RunUntilTracePoint("shard.batch_acknowledged"));  // Not in the manifest.
  ASSERT_OK_AND_ASSIGN(const auto image, test.simulator.Run(test.cluster.GetShardImage(kShard)));
  const auto members = test.cluster.GetMembers(GroupId{image.extents().rbegin()->group_id()});
  for (SimulatedProcess* process :
       {&test.cluster.GetActiveServer(kShard), members[0], members[1]}) {
    process->CutPower();
  }
  ASSERT_TRUE(test.RunUntilTracePoint("stream.tail_rewritten"));
  ASSERT_TRUE(test.RunUntilVerified());
}

TEST(ShardFaultTest, ReplacesADatabaseThatCannotBeOpened) {
  ModelCluster test(1, /*server_count=*/1);
  ASSERT_TRUE(test.RunUntilTracePoint("shard.checkpoint_committed"));
  SimulatedProcess& server = test.cluster.GetActiveServer(kShard);
  server.Crash();
  server.disk().FindFile("/data/shard-0/database/MANIFEST")->CorruptByte(0);
  server.Restart();
  ASSERT_TRUE(test.RunUntilTracePoint("shard.damaged_replica_replaced"));
  ASSERT_TRUE(test.RunUntilVerified());
}

TEST(ShardFaultTest, RemovedServerRejoinsAndServesOnlyAfterARestart) {
  ModelCluster test(1, /*server_count=*/2);
  SimulatedProcess& server = test.cluster.GetActiveServer(kShard);
  const InstanceId instance_id{test.cluster.map().FindShard(kShard)->active().instance_id()};
  server.Pause();
  ASSERT_TRUE(test.RunUntilTracePoint("shard.serving"));
  pb::ChangeNodeRequest request;
  request.set_name(server.name());
  request.set_action(pb::ChangeNodeRequest::REMOVE);
  ASSERT_OK(test.simulator.Run(test.cluster.client().Call(kChangeNode, request)));
  ASSERT_TRUE(
      test.simulator.RunUntil([&] { return test.cluster.map().IsBlocklisted(instance_id); }));

  server.Resume();
  test.simulator.RunFor(1min);
  const auto has_joined = [&] {
    return test.cluster.map().metadata_servers().contains(server.name());
  };
  ASSERT_FALSE(has_joined());
  server.Restart();
  ASSERT_TRUE(test.simulator.RunUntil(has_joined));
  test.cluster.GetActiveServer(kShard).Crash();
  ASSERT_TRUE(test.RunUntilVerified());
  EXPECT_EQ(&test.cluster.GetActiveServer(kShard), &server);
}

TEST(ShardFaultTest, NeverCommitsADamagedCheckpoint) {
  ModelCluster test(1, /*server_count=*/1);
  SimulatedProcess& server = test.cluster.GetActiveServer(kShard);
  ASSERT_TRUE(test.RunUntilTracePoint("shard.checkpoint_committed"));
  const std::string directory = "/data/shard-0/snapshot";
  ASSERT_TRUE(
      test.simulator.RunUntil([&] { return server.disk().FindFile(directory + "/MANIFEST"); }));
  const std::string newest_table = server.disk().ListFiles(directory).end()[-2];
  server.disk().FindFile(newest_table)->CorruptByte(100);
  ASSERT_TRUE(test.RunUntilTracePoint("shard.checkpoint_committed"));
  EXPECT_EQ(test.simulator.GetTracePointCount("shard.damaged_replica_discarded"), 1);
  EXPECT_EQ(test.simulator.GetTracePointCount("shard.server_rejoining"), 1);
  server.Crash();
  server.disk().Erase();
  server.Restart();
  ASSERT_TRUE(test.RunUntilVerified());
}

TEST(ShardFaultTest, ServerWithoutARoleKeepsItsReplicaUntilTheShardServes) {
  ModelCluster test(1);
  ASSERT_TRUE(test.RunUntilVerified());
  SimulatedProcess& server = test.cluster.GetActiveServer(kShard);
  const auto has_replica = [&] {
    return server.disk().FindFile("/data/shard-0/database/MANIFEST") != nullptr;
  };
  for (SimulatedProcess* node : test.cluster.nodes()) node->Crash();
  server.Pause();
  test.simulator.RunFor(30s);
  server.Resume();
  test.simulator.RunFor(5min);
  ASSERT_NE(&test.cluster.GetActiveServer(kShard), &server);
  ASSERT_NE(&test.cluster.GetStandbyServer(kShard), &server);
  EXPECT_TRUE(has_replica());

  for (SimulatedProcess* node : test.cluster.nodes()) node->Restart();
  EXPECT_TRUE(test.simulator.RunUntil([&] { return !has_replica(); }, 1min));
}

TEST(ShardFaultTest, ServerWithAFailingDiskIsReplaced) {
  for (const DiskFaults& faults : {DiskFaults{.read_error_probability = 0.2},
                                   {.write_error_probability = 0.2},
                                   {.is_full = true}}) {
    ModelCluster test(3);
    ASSERT_TRUE(test.RunUntilVerified());
    test.cluster.GetActiveServer(kShard).disk().SetFaults(faults);
    ASSERT_TRUE(test.RunUntilTracePoint("shard.serving"));
    ASSERT_TRUE(test.RunUntilVerified());
  }
}

TEST(ShardFaultTest, KeepsWritingWhileTheMapServiceIsDown) {
  ModelCluster test(1);
  ASSERT_TRUE(test.RunUntilVerified());
  for (SimulatedProcess* map_server : test.cluster.processes()) map_server->Crash();
  test.cluster.nodes().front()->Crash();
  test.simulator.RunFor(1min);
  ASSERT_TRUE(test.RunUntilVerified());
  for (SimulatedProcess* map_server : test.cluster.processes()) map_server->Restart();
  ASSERT_TRUE(test.RunUntilTracePoint("shard.checkpoint_committed"));
}

TEST(ShardFaultTest, TrimsTheJournalWithoutOvertakingTheStandby) {
  ModelCluster test(1, /*server_count=*/2);
  test.simulator.RunFor(90s);
  ASSERT_OK_AND_ASSIGN(const auto image, test.simulator.Run(test.cluster.GetShardImage(kShard)));
  EXPECT_GT(image.end_offset(), 4 * kMiB);
  EXPECT_LT(image.end_offset() - image.begin_offset(), 512 * kKiB);
  ASSERT_OK_AND_ASSIGN(const auto manifest,
                       test.simulator.Run(test.cluster.client().Call(kReadManifest, {})));
  EXPECT_LT(manifest.segments_size(), 64);
  EXPECT_EQ(test.simulator.GetTracePointCount("shard.checkpoint_restored"), 0);
}

TEST(ShardFaultTest, RestartedStandbyOfALargeShardRestoresNoCheckpoint) {
  for (const uint64_t seed : GetTestSeeds(3)) {
    ModelCluster test(seed, /*server_count=*/2, /*checkpoint_interval_bytes=*/64 * kKiB);
    test.simulator.RunFor(20s);
    SimulatedProcess& standby = test.cluster.GetStandbyServer(kShard);
    for (int restart_index = 0; restart_index < 3; ++restart_index) {
      ASSERT_TRUE(test.RunUntilTracePoint("shard.replica_synced"));
      standby.CutPower();
      standby.Restart();
      ASSERT_TRUE(test.RunUntilTracePoint("shard.checkpoint_committed"));
    }
    EXPECT_EQ(test.simulator.GetTracePointCount("shard.checkpoint_restored"), 0);
  }
}

TEST(ShardFaultTest, StatusWarnsUntilTheStandbyHasCaughtUp) {
  ModelCluster test(1, /*server_count=*/2);
  const auto count_warnings = [&] {
    const auto status = test.simulator.Run(test.cluster.client().Call(kGetClusterStatus, {}));
    return std::ranges::count(status.value().problems(), pb::HealthProblem::STANDBY_CATCHING_UP,
                              &pb::HealthProblem::code);
  };
  test.simulator.RunFor(10s);
  EXPECT_EQ(count_warnings(), 0);
  SimulatedProcess& standby = test.cluster.GetStandbyServer(kShard);
  standby.Crash();
  standby.disk().Erase();
  standby.Restart();
  for (SimulatedProcess* node : test.cluster.nodes()) {
    test.simulator.network().Partition(standby, *node);
  }
  test.simulator.RunFor(5s);
  EXPECT_EQ(count_warnings(), 1);
  test.simulator.network().Heal();
  test.simulator.RunFor(20s);
  EXPECT_EQ(count_warnings(), 0);
}

// Each packet takes milliseconds, and some take much longer, so batches overlap and are hedged.
void AddNetworkJitter(ModelCluster& test) {
  test.simulator.network().SetLatency({1ms, 4ms});
  for (const SimulatedProcess* node : test.cluster.nodes()) {
    test.simulator.network().SetLinkFaults(*node,
                                           {.max_extra_latency = 6ms, .loss_probability = 0.01});
  }
}

TEST(ShardFaultTest, SurvivesFailuresWithSeveralBatchesInFlight) {
  for (const uint64_t seed : GetTestSeeds(6)) {
    ModelCluster test(seed);
    AddNetworkJitter(test);
    RandomSource& random = test.simulator.random();
    for (int failure_index = 0; failure_index < 4; ++failure_index) {
      ASSERT_TRUE(test.RunUntilVerified());
      ASSERT_TRUE(test.RunUntilTracePoint("shard.batch_pipelined"));
      test.simulator.RunFor(random.DrawDuration({0s, 5ms}));
      SimulatedProcess& server = test.cluster.GetActiveServer(kShard);
      SimulatedProcess& node =
          *test.cluster.nodes()[random.DrawInteger(test.cluster.nodes().size())];
      node.CutPower();
      if (failure_index % 2 == 0) {
        server.CutPower();
      } else {
        test.simulator.network().Isolate(server);  // Its batches arrive after the takeover.
      }
      ASSERT_TRUE(test.RunUntilTracePoint("shard.serving"));
      test.simulator.network().Heal();
      node.Restart();
      if (!server.is_running()) server.Restart();
    }
    ASSERT_TRUE(test.RunUntilVerified());
  }
}

// Withholds the batches of the journal's segment, for less than the timeout of a resend. Returns
// whether a checkpoint sealed that segment meanwhile, so that later batches use another one.
bool BlockJournalUntilSeal(ModelCluster& test) {
  const pb::ShardImage image = test.simulator.Run(test.cluster.GetShardImage(kShard)).value();
  if (image.extents().empty()) return false;
  for (const SimulatedProcess* node :
       test.cluster.GetMembers(GroupId{image.extents().rbegin()->group_id()})) {
    test.simulator.network().Block(test.cluster.GetActiveServer(kShard), *node);
  }
  return test.RunUntilTracePoint("shard.journal_sealed", 150ms);
}

TEST(ShardFaultTest, DiscardsADurableBatchThatFollowsALostOne) {
  for (const uint64_t seed : GetTestSeeds(4)) {
    ModelCluster test(seed, /*server_count=*/3, /*checkpoint_interval_bytes=*/32 * kKiB,
                      /*node_count=*/24);
    for (int failure_count = 0;
         test.simulator.GetTracePointCount("stream.parts_after_gap_discarded") == 0;) {
      test.simulator.RunFor(test.simulator.random().DrawDuration({0s, 1s}));
      if (!BlockJournalUntilSeal(test)) {
        test.simulator.network().Heal();
        continue;
      }
      ASSERT_LT(++failure_count, 20);
      test.simulator.RunFor(30ms);
      SimulatedProcess& server = test.cluster.GetActiveServer(kShard);
      server.CutPower();
      test.simulator.network().Heal();
      ASSERT_TRUE(test.RunUntilTracePoint("shard.serving"));
      server.Restart();
      ASSERT_TRUE(test.RunUntilVerified());
    }
  }
}

// Injects one fault at a time. Storage nodes lose no synced data.
class FaultInjector {
 public:
  explicit FaultInjector(ModelCluster& test) : test_(test), random_(test.simulator.random()) {}

  void InjectFault() {
    const bool is_metadata_server = random_.DrawBoolean(0.7);
    SimulatedProcess& process = is_metadata_server ? DrawMetadataServer() : DrawOtherProcess();
    switch (random_.DrawInteger(is_metadata_server ? 8 : 4)) {
      case 0:
        return process.Crash();
      case 1:
        return process.CutPower();
      case 2:
        return process.Pause();
      case 3:
        return test_.simulator.network().Isolate(process);
      case 4:
        return test_.simulator.network().Block(DrawOtherProcess(), process);
      case 5:
        process.Crash();
        return process.disk().Erase();
      case 6:
        process.Crash();
        return process.disk().RestoreSnapshot(
            std::exchange(old_disks_[process.name()], process.disk().TakeSnapshot()));
      default:
        process.disk().CorruptRandomByte();
    }
  }

  void HealFaults() {
    test_.simulator.network().Heal();
    const ShardClusterFixture& cluster = test_.cluster;
    for (const auto& processes :
         {cluster.metadata_servers(), cluster.nodes(), cluster.processes()}) {
      for (SimulatedProcess* process : processes) {
        if (process->is_paused()) process->Resume();
        if (!process->is_running()) process->Restart();
      }
    }
  }

 private:
  SimulatedProcess& DrawProcess(const std::vector<SimulatedProcess*>& processes) {
    return *processes[random_.DrawInteger(processes.size())];
  }
  SimulatedProcess& DrawMetadataServer() {
    return random_.DrawBoolean(0.5) ? test_.cluster.GetActiveServer(kShard)
                                    : DrawProcess(test_.cluster.metadata_servers());
  }
  SimulatedProcess& DrawOtherProcess() {
    return DrawProcess(random_.DrawBoolean(0.7) ? test_.cluster.nodes()
                                                : test_.cluster.processes());
  }

  ModelCluster& test_;
  RandomSource& random_;
  std::map<std::string, SimulatedDisk::Snapshot> old_disks_;
};

TEST(ShardFaultTest, MatchesTheModelUnderRandomFaults) {
  constexpr uint64_t kSeedCount = 8;
  Simulator::TracePointCounts counts;
  const std::vector<uint64_t> seeds = GetTestSeeds(kSeedCount);
  for (const uint64_t seed : seeds) {
    ModelCluster test(seed);
    FaultInjector injector(test);
    RandomSource& random = test.simulator.random();
    for (int step = 0; step < 30; ++step) {
      test.simulator.RunFor(random.DrawDuration({0s, random.DrawBoolean(0.5) ? 1s : 6s}));
      injector.InjectFault();
      test.simulator.RunFor(random.DrawDuration({0s, random.DrawBoolean(0.5) ? 10ms : 4s}));
      if (random.DrawBoolean(0.6)) injector.HealFaults();
    }
    injector.HealFaults();
    ASSERT_TRUE(test.RunUntilVerified());
    for (const auto& [name, count] : test.simulator.trace_point_counts()) counts[name] += count;
  }
  if (seeds.size() < kSeedCount) return;
  for (const char* name : {"shard.cache_miss", "shard.checkpoint_restored"}) {
    EXPECT_GT(counts[name], 0) << name;
  }
}

}  // namespace
}  // namespace epochfs
