#include "map/server/serving_monitor.h"
#include "unit/map/fake_cluster.h"

namespace epochfs {
namespace {

// Has a server for each element of `failure_domains`.
class SuccessorCluster : public FakeCluster {
 public:
  SuccessorCluster(const std::vector<std::string>& failure_domains, uint32_t shard_count,
                   uint64_t seed = 1)
      : FakeCluster({.shard_count = shard_count}, seed) {
    AddStorageNodes(3);
    for (const std::string& failure_domain : failure_domains) AddServerIn(failure_domain);
    EXPECT_TRUE(WaitUntilHealthy());
    simulator.RunFor(10s);
  }

  FakeServer& AddServerIn(const std::string& failure_domain) {
    AddMetadataServers(1);
    FakeServer& server = GetServer(fmt::format("m{}", ++server_count_));
    server.failure_domain = failure_domain;
    return server;
  }
  std::string GetActiveName() const { return map().shards()[0].active().name(); }
  std::string GetStandbyName() const { return map().shards()[0].standby().name(); }
  bool WaitForThirdServer(Duration timeout) {
    const std::set<std::string> names{GetActiveName(), GetStandbyName()};
    return WaitForMap([&] { return !names.contains(GetActiveName()); }, timeout);
  }
  int CountStandbysInActiveDomain() const {
    return std::ranges::count_if(map().shards(), [&](const pb::ShardAssignment& shard) {
      return map().metadata_servers().at(shard.active().name()).failure_domain() ==
             map().metadata_servers().at(shard.standby().name()).failure_domain();
    });
  }

 private:
  int server_count_ = 0;
};

const std::vector<std::string> kSixDomains{"a", "b", "c", "d", "e", "f"};

TEST(SuccessorChoiceTest, StalledShardSkipsAStalledStandby) {
  SuccessorCluster cluster(kSixDomains, /*shard_count=*/6);
  cluster.GetServer(cluster.GetActiveName()).journal_stall = 10s;
  cluster.GetServer(cluster.GetStandbyName()).journal_stall = 10s;
  EXPECT_TRUE(cluster.WaitForThirdServer(3s));
  cluster.simulator.RunFor(100s);
  EXPECT_EQ(cluster.simulator.GetTracePointCount("map.shard_failover"), 2);
}

TEST(SuccessorChoiceTest, ShardDoesNotReturnToAServerOnWhichItStalled) {
  SuccessorCluster cluster(kSixDomains, /*shard_count=*/1);
  cluster.GetServer(cluster.GetActiveName()).journal_stall = 10s;
  cluster.GetServer(cluster.GetStandbyName()).journal_stall = 10s;
  EXPECT_TRUE(cluster.WaitForThirdServer(6s));
}

TEST(SuccessorChoiceTest, ServerWithARecurringStallIsExcludedForEverLonger) {
  SuccessorCluster cluster({"a", "b", "c"}, /*shard_count=*/3);
  cluster.GetServer(cluster.GetActiveName()).journal_stall = 10s;
  cluster.simulator.RunFor(20min);  // The exclusions last 2, 4, 8 and 16 minutes.
  EXPECT_EQ(cluster.simulator.GetTracePointCount("map.shard_failover"), 4);
}

TEST(SuccessorChoiceTest, ServerThatIsPausedRepeatedlyGetsItsShardBackOnce) {
  SuccessorCluster cluster({"a", "b", "c"}, /*shard_count=*/3);
  SimulatedProcess& process = cluster.GetProcess(cluster.GetActiveName());
  for (int count = 0; count < 20; ++count) {
    process.Pause();
    cluster.simulator.RunFor(3s);
    process.Resume();
    cluster.simulator.RunFor(20s);
  }
  EXPECT_EQ(cluster.simulator.GetTracePointCount("map.shard_moved"), 1);
  cluster.simulator.RunFor(2min);
  EXPECT_EQ(cluster.simulator.GetTracePointCount("map.shard_moved"), 2);
}

TEST(SuccessorChoiceTest, ShardThatLosesBothServersGetsAThirdOneAsFastAsAStandby) {
  for (const uint64_t seed : GetTestSeeds(/*default_seed_count=*/10)) {
    SuccessorCluster cluster(kSixDomains, /*shard_count=*/6, seed);
    cluster.simulator.RunFor(cluster.simulator.random().DrawDuration({0s, 1s}));
    for (const std::string& name : {cluster.GetActiveName(), cluster.GetStandbyName()})
      cluster.GetProcess(name).CutPower();
    EXPECT_TRUE(cluster.WaitForThirdServer(2s));
    EXPECT_EQ(cluster.simulator.GetTracePointCount("map.shard_failover"), 2);
  }
}

TEST(SuccessorChoiceTest, FailoverDoesNotWaitForAStandbyThatTheLeaderCannotHear) {
  SuccessorCluster cluster(kSixDomains, /*shard_count=*/6);
  cluster.simulator.network().Block(cluster.GetProcess(cluster.GetStandbyName()),
                                    *cluster.service.leader());
  cluster.GetProcess(cluster.GetActiveName()).CutPower();
  EXPECT_TRUE(cluster.WaitForThirdServer(3500ms));
}

TEST(SuccessorChoiceTest, StandbysAreInOtherFailureDomains) {
  for (const uint64_t seed : GetTestSeeds(/*default_seed_count=*/12)) {
    SuccessorCluster cluster({"a", "a", "a", "a", "b", "c"}, 1 + (seed % 12), seed);
    EXPECT_EQ(cluster.CountStandbysInActiveDomain(), 0);
    SimulatedProcess& process = cluster.GetProcess(cluster.GetStandbyName());
    process.Crash();
    cluster.simulator.RunFor(10s);
    EXPECT_EQ(cluster.CountStandbysInActiveDomain(), 0);
    process.Restart();
    cluster.simulator.RunFor(10s);
    EXPECT_EQ(cluster.CountStandbysInActiveDomain(), 0);
  }
}

TEST(SuccessorChoiceTest, AddedServerGetsItsShardFromAnotherFailureDomain) {
  SuccessorCluster cluster({"a", "b"}, /*shard_count=*/4);
  FakeServer& added = cluster.AddServerIn("a");
  added.can_catch_up = false;
  cluster.simulator.RunFor(10s);
  EXPECT_EQ(cluster.CountStandbysInActiveDomain(), 0);
  added.can_catch_up = true;
  cluster.simulator.RunFor(10s);
  EXPECT_EQ(cluster.simulator.GetTracePointCount("map.shard_moved"), 1);
}

TEST(HoldDownTest, DoublesOnlyForARecurrenceSoonAfterItsEnd) {
  HoldDown hold_down(/*min_duration=*/10s, /*max_duration=*/30s);
  EXPECT_FALSE(hold_down.IsRunning(0s));
  for (const auto& [restart_time, end_time] : std::vector<std::pair<Duration, Duration>>{
           {0s, 10s}, {5s, 15s}, {20s, 40s}, {50s, 80s}, {200s, 210s}}) {
    hold_down.Restart(restart_time);
    EXPECT_TRUE(hold_down.IsRunning(end_time - 1ms));
    EXPECT_FALSE(hold_down.IsRunning(end_time));
  }
}

}  // namespace
}  // namespace epochfs
