#include "unit/map/fake_cluster.h"

namespace epochfs {
namespace {

class ShardAssignerTest : public testing::Test, protected FakeCluster {
 protected:
  ShardAssignerTest() : FakeCluster({.shard_count = 4}) {}

  void SetUp() override {
    AddStorageNodes(3);
    AddMetadataServers(4);
    ASSERT_TRUE(WaitUntilHealthy());
    simulator.RunFor(2s);
    ASSERT_TRUE(IsBalanced());
    original_ = map().shards()[0];
  }

  bool IsBalanced() const {
    std::set<std::string> names;
    for (const pb::ShardAssignment& shard : map().shards()) {
      if (shard.standby().name().empty() || shard.standby().name() == shard.active().name())
        return false;
      names.insert(shard.active().name());
    }
    return names.size() == map().shard_count();
  }
  bool WaitForFailover(Duration timeout) {
    return WaitForMap(
        [&] { return map().shards()[0].active().name() == original_.standby().name(); }, timeout);
  }
  SimulatedProcess& GetActiveProcess() { return GetProcess(original_.active().name()); }

  pb::ShardAssignment original_;
};

TEST_F(ShardAssignerTest, KilledServerLosesItsShardAndGetsItBackOnceItHasCaughtUp) {
  GetActiveProcess().Crash();
  ASSERT_TRUE(WaitForFailover(800ms));
  EXPECT_TRUE(map().IsBlocklisted(InstanceId{original_.writer_instance_id()}));
  EXPECT_EQ(Epoch{map().shards()[0].takeover_epoch()}, map().epoch());

  GetServer(original_.active().name()).can_catch_up = false;
  GetActiveProcess().Restart();
  simulator.RunFor(30s);
  EXPECT_FALSE(IsBalanced());
  GetServer(original_.active().name()).can_catch_up = true;
  EXPECT_TRUE(WaitForMap([&] { return IsBalanced(); }, 1s));
  EXPECT_EQ(simulator.GetTracePointCount("map.shard_moved"), 1);
  EXPECT_EQ(map().shards()[0].active().name(), original_.active().name());
}

TEST_F(ShardAssignerTest, PausedServerIsReplacedAndRejoins) {
  GetActiveProcess().Pause();
  EXPECT_FALSE(WaitForFailover(1s));
  ASSERT_TRUE(WaitForFailover(700ms));
  GetActiveProcess().Resume();
  EXPECT_TRUE(WaitForMap([&] { return IsBalanced(); }, 5s));
}

TEST_F(ShardAssignerTest, StalledJournalFailsOverUnlessAllJournalsStall) {
  for (const auto& [name, server] : map().metadata_servers()) GetServer(name).journal_stall = 6s;
  simulator.RunFor(1s);
  for (const auto& [name, server] : map().metadata_servers()) GetServer(name).journal_stall = 20s;
  EXPECT_FALSE(WaitForFailover(10s));
  for (const auto& [name, server] : map().metadata_servers()) {
    if (name != original_.active().name()) GetServer(name).journal_stall = 0s;
  }
  EXPECT_TRUE(WaitForFailover(5s));
  simulator.RunFor(1min);
  EXPECT_EQ(simulator.GetTracePointCount("map.shard_failover"), 1);
  EXPECT_EQ(simulator.GetTracePointCount("map.shard_moved"), 0);
}

TEST_F(ShardAssignerTest, RecoveringShardKeepsItsStandby) {
  for (const auto& [name, server] : map().metadata_servers()) GetServer(name).can_catch_up = false;
  simulator.RunFor(1s);
  AddMetadataServers(1);
  GetServer(original_.active().name()).journal_stall = 20s;
  ASSERT_TRUE(WaitForFailover(5s));
  simulator.RunFor(1min);
  EXPECT_EQ(map().shards()[0].standby().name(), original_.active().name());

  GetServer(original_.standby().name()).can_catch_up = true;
  EXPECT_TRUE(WaitForMap(
      [&] {
        return std::ranges::any_of(map().shards(),
                                   [](const auto& shard) { return shard.active().name() == "m5"; });
      },
      5s));
}

TEST_F(ShardAssignerTest, WriterThatRequiresItsStandbyFailsOverAlthoughAllJournalsStall) {
  for (const auto& [name, server] : map().metadata_servers()) GetServer(name).journal_stall = 6s;
  simulator.RunFor(1s);
  GetServer(original_.active().name()).can_catch_up = false;
  GetServer(original_.standby().name()).takeover_requester_id = original_.writer_instance_id();
  EXPECT_TRUE(WaitForFailover(5s));
}

TEST_F(ShardAssignerTest, PauseOfTheWholeMachineChangesNothing) {
  const Epoch epoch = map().epoch();
  std::vector<SimulatedProcess*> processes = service.processes();
  for (const char* name : {"m1", "m2", "m3", "m4", "s1", "s2", "s3"})
    processes.push_back(&GetProcess(name));
  for (SimulatedProcess* process : processes) process->Pause();
  simulator.RunFor(1min);
  for (SimulatedProcess* process : processes) {
    process->Resume();
    simulator.RunFor(300ms);
  }
  EXPECT_TRUE(WaitUntilHealthy());
  EXPECT_EQ(map().epoch(), epoch);
}

TEST_F(ShardAssignerTest, IsolatedLeaderFailsOverNobody) {
  simulator.network().Isolate(*service.leader());
  simulator.RunFor(30s);
  simulator.network().Heal();
  EXPECT_TRUE(WaitUntilHealthy());
  EXPECT_EQ(simulator.GetTracePointCount("map.shard_failover"), 0);
}

TEST_F(ShardAssignerTest, RestartOfAllServersFencesEveryWriterAndMovesNoShard) {
  for (const char* name : {"m1", "m2", "m3", "m4"}) GetProcess(name).Crash();
  simulator.RunFor(5s);
  EXPECT_TRUE(GetProblemCodes().contains("shard_unassigned"));
  for (const char* name : {"m1", "m2", "m3", "m4"}) GetProcess(name).Restart();
  ASSERT_TRUE(WaitUntilHealthy());
  EXPECT_TRUE(map().IsBlocklisted(InstanceId{original_.writer_instance_id()}));
  EXPECT_TRUE(map().IsBlocklisted(InstanceId{original_.active().instance_id()}));
  EXPECT_TRUE(IsBalanced());
}

TEST_F(ShardAssignerTest, LastServerTakesEveryShardAndTheOthersCanBeRemoved) {
  EXPECT_ERROR(ChangeNode("m1", pb::ChangeNodeRequest::REMOVE), ErrorCode::kBusy);
  for (const char* name : {"m1", "m2", "m3"}) GetProcess(name).Crash();
  simulator.RunFor(2s);
  for (const char* name : {"m1", "m2", "m3"})
    EXPECT_OK(ChangeNode(name, pb::ChangeNodeRequest::REMOVE));
  EXPECT_TRUE(WaitUntilHealthy());
  for (const auto& shard : map().shards()) EXPECT_EQ(shard.active().name(), "m4");
}

// Returns the difference between the highest and the lowest count of active shards on a server.
int GetImbalance(const ClusterMap& map) {
  std::vector<int> counts;
  for (const auto& [name, server] : map.metadata_servers()) {
    counts.push_back(std::ranges::count(map.shards(), name,
                                        [](const auto& shard) { return shard.active().name(); }));
  }
  return std::ranges::max(counts) - std::ranges::min(counts);
}

// Lets the process named by `get_name` run for only 1 ms in every 200 ms.
void ThrottleProcess(FakeCluster& cluster, const std::function<std::string()>& get_name,
                     Duration duration) {
  for (const Duration end = cluster.simulator.elapsed() + duration;
       cluster.simulator.elapsed() < end;) {
    SimulatedProcess& process = cluster.GetProcess(get_name());
    process.Pause();
    cluster.simulator.RunFor(199ms);
    process.Resume();
    cluster.simulator.RunFor(1ms);
  }
}

TEST(ShardBalanceTest, ShardsAreSpreadEvenlyAfterRandomRestarts) {
  for (const uint64_t seed : GetTestSeeds(/*default_seed_count=*/10)) {
    const auto shard_count = static_cast<uint32_t>(3 + (seed % 14));
    FakeCluster cluster({.shard_count = shard_count}, seed);
    cluster.AddStorageNodes(3);
    cluster.AddMetadataServers(8);
    ASSERT_TRUE(cluster.WaitUntilHealthy());
    RandomSource& random = cluster.simulator.random();
    std::vector<SimulatedProcess*> stopped_processes;
    for (const auto& [name, server] : cluster.map().metadata_servers()) {
      if (random.DrawInteger(8) > 0) stopped_processes.push_back(&cluster.GetProcess(name));
    }
    for (const auto action : {&SimulatedProcess::Crash, &SimulatedProcess::Restart}) {
      for (SimulatedProcess* process : stopped_processes) {
        std::invoke(action, process);
        cluster.simulator.RunFor(random.DrawDuration({0s, 3s}));
      }
    }
    cluster.simulator.RunFor(10s);
    EXPECT_LE(GetImbalance(cluster.map()), 1);
    const Epoch epoch = cluster.map().epoch();
    cluster.simulator.RunFor(20s);
    EXPECT_EQ(cluster.map().epoch(), epoch);
  }
}

TEST(ShardBalanceTest, ShardLeavesASlowServerOnlyForAFreeOne) {
  FakeCluster cluster({.shard_count = 3});
  cluster.AddStorageNodes(3);
  cluster.AddMetadataServers(3);
  ASSERT_TRUE(cluster.WaitUntilHealthy());
  const auto get_slow_name = [name = cluster.map().shards()[0].active().name()] { return name; };
  ThrottleProcess(cluster, get_slow_name, 5s);
  EXPECT_TRUE(cluster.GetProblemCodes().empty());
  ThrottleProcess(cluster, get_slow_name, 30s);
  EXPECT_TRUE(cluster.GetProblemCodes().contains("server_slow"));
  EXPECT_EQ(cluster.map().shards()[0].active().name(), get_slow_name());

  cluster.AddMetadataServers(1);
  ThrottleProcess(cluster, get_slow_name, 10s);
  EXPECT_TRUE(cluster.WaitUntilHealthy());
  EXPECT_EQ(cluster.map().shards()[0].active().name(), "m4");
  EXPECT_EQ(cluster.simulator.GetTracePointCount("map.shard_moved"), 1);
}

TEST(ShardBalanceTest, SlowServerIsNoSuccessor) {
  FakeCluster cluster({.shard_count = 5});
  cluster.AddStorageNodes(3);
  cluster.AddMetadataServers(5);
  ASSERT_TRUE(cluster.WaitUntilHealthy());
  const std::string active_name = cluster.map().shards()[0].active().name();
  const auto get_slow_name = [name = cluster.map().shards()[0].standby().name()] { return name; };
  ThrottleProcess(cluster, get_slow_name, 30s);
  cluster.GetProcess(active_name).CutPower();
  ThrottleProcess(cluster, get_slow_name, 3s);
  EXPECT_NE(cluster.map().shards()[0].active().name(), active_name);
  EXPECT_NE(cluster.map().shards()[0].active().name(), get_slow_name());
}

TEST(ShardBalanceTest, StandbyThatSlowsEveryServerIsReplacedOnce) {
  FakeCluster cluster;
  cluster.AddStorageNodes(3);
  cluster.AddMetadataServers(5);
  ASSERT_TRUE(cluster.WaitUntilHealthy());
  std::vector names{cluster.map().shards()[0].standby().name()};
  const auto get_standby_name = [&] {
    const std::string& name = cluster.map().shards()[0].standby().name();
    return name == names.back() ? name : names.emplace_back(name);
  };
  ThrottleProcess(cluster, get_standby_name, 3min);
  EXPECT_EQ(names.size(), 2);
}

TEST(ShardBalanceTest, ShardThatOverloadsEveryServerMovesOnce) {
  FakeCluster cluster;
  cluster.AddStorageNodes(3);
  cluster.AddMetadataServers(3);
  ASSERT_TRUE(cluster.WaitUntilHealthy());
  ThrottleProcess(cluster, [&] { return cluster.map().shards()[0].active().name(); }, 3min);
  EXPECT_EQ(cluster.simulator.GetTracePointCount("map.shard_moved"), 1);
}

}  // namespace
}  // namespace epochfs
