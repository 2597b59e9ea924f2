// A leader that still commits to etcd, but that the other map servers cannot reach.
#include "map/server/probe.h"
#include "unit/map/fake_cluster.h"

namespace epochfs {
namespace {

class IsolatedLeaderTest : public testing::Test, protected FakeCluster {
 protected:
  void SetUp() override {
    AddStorageNodes(5);
    AddMetadataServers(2);
    ASSERT_TRUE(WaitUntilHealthy());
    simulator.RunFor(2s);
    leader_ = service.leader();
    for (const SimulatedProcess* process : service.processes()) {
      if (process != leader_) simulator.network().Block(*process, *leader_);
    }
  }

  void BlockServers(std::initializer_list<const char*> names) {
    for (const char* name : names) simulator.network().Block(GetProcess(name), *leader_);
  }

  void ExpectOneElectionAndNoMapChange() {
    const Epoch epoch = map().epoch();
    simulator.RunFor(2min);
    EXPECT_NE(service.leader(), leader_);
    EXPECT_EQ(simulator.GetTracePointCount("map.leader_elected"), 2);
    EXPECT_EQ(map().epoch(), epoch);
  }

  const SimulatedProcess* leader_ = nullptr;
};

TEST_F(IsolatedLeaderTest, ResignsIfItReachesNoStorageNode) {
  BlockServers({"s1", "s2", "s3", "s4", "s5"});
  ExpectOneElectionAndNoMapChange();
}

TEST_F(IsolatedLeaderTest, ResignsIfItReachesNoMetadataServer) {
  BlockServers({"m1", "m2"});
  ExpectOneElectionAndNoMapChange();
}

TEST_F(IsolatedLeaderTest, ResignsIfItReachesOnlyEtcd) {
  BlockServers({"s1", "s2", "s3", "s4", "s5", "m1", "m2"});
  ExpectOneElectionAndNoMapChange();
}

TEST_F(IsolatedLeaderTest, KeepsItsTermIfOtherServersConfirmEachSilence) {
  for (const char* name : {"s1", "m1"}) GetProcess(name).CutPower();
  simulator.RunFor(2min);
  EXPECT_EQ(simulator.GetTracePointCount("map.leader_elected"), 1);
  EXPECT_FALSE(GetNode("s1").is_up());
}

// A server without the method fails each call at once, as a host without a route does.
TEST_F(IsolatedLeaderTest, FallbackWitnessDecidesIfCallsToMapServersFailAtOnce) {
  RpcServer failing_server(simulator.driver(), MapServiceFixture::GetKeyring(), "driver");
  ASSERT_OK(failing_server.Listen("driver:7000"));
  const Witnesses witnesses{.map_addresses = {"driver:7000"},
                            .fallback_addresses = {GetNode("s1").address()}};
  const auto probe_node = [&] {
    return simulator.Run(
        PingServerIndirectly(RpcClient(service.pool()), witnesses, GetNode("s2").address()));
  };
  EXPECT_EQ(probe_node(), Reachability::kReachable);
  GetProcess("s2").CutPower();
  EXPECT_EQ(probe_node(), Reachability::kUnreachable);
}

}  // namespace
}  // namespace epochfs
