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
  EXPECT_FALSE(WaitForFailover(2500ms));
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

}  // namespace
}  // namespace epochfs
