#include <gmock/gmock.h>

#include "unit/map/fake_cluster.h"

namespace epochfs {
namespace {

class PartialFailureTest : public testing::Test, protected FakeCluster {
 protected:
  void SetUp() override {
    AddStorageNodes(5);
    AddMetadataServers(2);
    ASSERT_TRUE(WaitUntilHealthy());
    simulator.RunFor(2s);
  }

  // Returns the bytes that a storage node sends while `request_count` status requests are served.
  uint64_t MeasureProbeBytes(size_t request_count) {
    std::vector<Task<Result<pb::ClusterStatus>>> calls;
    while (calls.size() < request_count)
      calls.push_back(service.client().Call(kGetClusterStatus, {}));
    const uint64_t initial_count = simulator.network().GetSentByteCount(GetProcess("s1"));
    for (const auto& status : simulator.Run(WaitForAll(std::move(calls)))) EXPECT_OK(status);
    return simulator.network().GetSentByteCount(GetProcess("s1")) - initial_count;
  }
};

TEST_F(PartialFailureTest, LeaderThatCannotReachSeveralDomainsResignsAndMarksNoServerDown) {
  const SimulatedProcess* const leader = service.leader();
  const Epoch epoch = map().epoch();
  for (const char* name : {"s1", "s2", "m1"}) simulator.network().Block(GetProcess(name), *leader);
  simulator.RunFor(1min);
  EXPECT_NE(service.leader(), leader);
  EXPECT_EQ(map().epoch(), epoch);
}

TEST_F(PartialFailureTest, OneServerThatCannotReachTheLeaderIsMarkedDown) {
  simulator.network().Block(GetProcess("s1"), *service.leader());
  simulator.RunFor(30s);
  EXPECT_FALSE(GetNode("s1").is_up());
  EXPECT_EQ(simulator.GetTracePointCount("map.leader_elected"), 1);
}

TEST_F(PartialFailureTest, ResignationsStopIfEveryMapServerHasANetworkFault) {
  const std::array<std::array<const char*, 2>, 3> blocked_names{
      {{"s1", "s2"}, {"s3", "s4"}, {"s5", "m1"}}};
  for (size_t index = 0; index < blocked_names.size(); ++index) {
    for (const char* name : blocked_names[index]) {
      simulator.network().Block(GetProcess(name), *service.processes()[index]);
    }
  }
  simulator.RunFor(5min);
  EXPECT_THAT(simulator.GetTracePointCount("map.leader_resigned"),
              testing::AllOf(testing::Ge(2), testing::Le(3)));
}

TEST_F(PartialFailureTest, LastRunningMapServerDetectsAPausedServerWithoutDelay) {
  for (SimulatedProcess* process : service.processes()) {
    if (process != service.leader()) process->Crash();
  }
  GetProcess("m1").Pause();
  simulator.RunFor(3500ms);
  EXPECT_FALSE(map().metadata_servers().at("m1").is_up());
}

TEST_F(PartialFailureTest, OtherServersConfirmASilenceWhileBothOtherMapServersAreSilent) {
  for (SimulatedProcess* process : service.processes()) {
    if (process != service.leader()) process->CutPower();
  }
  GetProcess("m1").CutPower();
  simulator.RunFor(2s);
  EXPECT_FALSE(map().metadata_servers().at("m1").is_up());
}

TEST_F(PartialFailureTest, LeaderThatCannotReachTheMapServersEitherMarksNoServerDownEarly) {
  const Epoch epoch = map().epoch();
  for (const SimulatedProcess* process : service.processes()) {
    if (process != service.leader()) simulator.network().Partition(*process, *service.leader());
  }
  for (const char* name : {"s1", "m1"})
    simulator.network().Partition(GetProcess(name), *service.leader());
  simulator.RunFor(20s);
  EXPECT_EQ(map().epoch(), epoch);
}

TEST_F(PartialFailureTest, NewLeaderCountsTheSilenceDuringItsElection) {
  service.leader()->CutPower();
  GetProcess("m1").CutPower();
  simulator.RunFor(2800ms);
  EXPECT_FALSE(map().metadata_servers().at("m1").is_up());
  EXPECT_EQ(map().shards()[0].active().name(), "m2");
}

TEST_F(PartialFailureTest, NewLeaderMarksAServerThatOnlyItCannotReachDownAfterTheGrace) {
  const Epoch epoch = map().epoch();
  service.leader()->CutPower();
  ASSERT_TRUE(
      simulator.RunUntil([&] { return simulator.GetTracePointCount("map.leader_elected") == 2; }));
  simulator.network().Partition(GetProcess("m1"), *service.leader());
  simulator.RunFor(7s);
  EXPECT_EQ(map().epoch(), epoch);
  EXPECT_THAT(GetProblemCodes(), testing::Contains("server_unreachable"));
  simulator.RunFor(4s);
  EXPECT_EQ(map().shards()[0].active().name(), "m2");
  const Epoch failover_epoch = map().epoch();
  simulator.RunFor(20s);
  EXPECT_EQ(simulator.GetTracePointCount("map.leader_elected"), 2);
  EXPECT_EQ(map().epoch(), failover_epoch);
  EXPECT_THAT(GetProblemCodes(), testing::Contains("server_unreachable"));
  GetProcess("m1").CutPower();
  simulator.RunFor(3s);
  EXPECT_THAT(GetProblemCodes(), testing::Not(testing::Contains("server_unreachable")));
}

TEST_F(PartialFailureTest, OverloadOfEveryProcessCausesNoElectionOrFailover) {
  const Epoch epoch = map().epoch();
  std::vector<SimulatedProcess*> processes = service.processes();
  for (const char* name : {"s1", "s2", "s3", "s4", "s5", "m1", "m2"})
    processes.push_back(&GetProcess(name));
  for (int round = 0; round < 100; ++round) {
    for (SimulatedProcess* process : processes)
      process->SetSchedulingDelay(simulator.driver().GetRandom(300) * 1ms);
    simulator.RunFor(1s);
  }
  EXPECT_EQ(simulator.GetTracePointCount("map.leader_elected"), 1);
  EXPECT_EQ(map().epoch(), epoch);
}

TEST_F(PartialFailureTest, PauseOfTheWholeMachineCausesNoEarlyElection) {
  std::vector<SimulatedProcess*> processes = service.processes();
  for (const char* name : {"m1", "m2"}) processes.push_back(&GetProcess(name));
  for (int round = 0; round < 20; ++round) {
    for (SimulatedProcess* process : processes) process->Pause();
    simulator.RunFor(2500ms);
    for (SimulatedProcess* process : processes) process->Resume();
    simulator.RunFor(2s + round * 50ms);
  }
  EXPECT_EQ(simulator.GetTracePointCount("map.leader_elected"), 1);
  EXPECT_EQ(simulator.GetTracePointCount("map.shard_failover"), 0);
}

TEST_F(PartialFailureTest, ConcurrentStatusRequestsShareTheirProbes) {
  EXPECT_LT(MeasureProbeBytes(/*request_count=*/500), kKiB);
}

}  // namespace
}  // namespace epochfs
