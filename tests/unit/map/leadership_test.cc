// Election, commits and the layout in etcd.
#include "unit/map/fake_cluster.h"

namespace epochfs {
namespace {

void InjectRandomFault(FakeCluster& cluster) {
  Simulator& simulator = cluster.simulator;
  SimulatedProcess& leader = *cluster.service.leader();
  const Duration duration = simulator.driver().GetRandom(8000) * 1ms;
  switch (simulator.driver().GetRandom(3)) {
    case 0:
      leader.Crash();
      simulator.RunFor(duration);
      leader.Restart();
      break;
    case 1:
      leader.Pause();
      simulator.RunFor(duration);
      leader.Resume();
      break;
    default:
      cluster.service.etcd().SetAvailable(false);
      simulator.RunFor(duration);
      cluster.service.etcd().SetAvailable(true);
  }
}

TEST(LeadershipTest, FaultsLoseNoCommitReuseNoIdAndFailOverNoShard) {
  uint64_t resolved_count = 0;
  for (const uint64_t seed : GetTestSeeds(20)) {
    FakeCluster cluster({.shard_count = 2}, seed);
    cluster.AddStorageNodes(3);
    cluster.AddMetadataServers(2);
    ASSERT_TRUE(cluster.WaitUntilHealthy());
    cluster.service.etcd().SetLossPercent(6);
    std::set<InstanceId> issued_ids;
    std::vector<InstanceId> blocklisted_ids;
    TaskScope workers;
    for (int index = 0; index < 4; ++index) {
      workers.Spawn([&]() -> Task<> {
        MapServiceClient client(cluster.service.pool(), cluster.service.addresses());
        while (true) {
          co_await client.runtime().Sleep(100ms);
          if (!co_await client.RegisterInstance()) continue;
          const InstanceId instance_id = client.identity().instance_id;
          EXPECT_TRUE(issued_ids.insert(instance_id).second);
          if (co_await client.Blocklist({instance_id})) blocklisted_ids.push_back(instance_id);
        }
      });
    }
    for (int round = 0; round < 15; ++round) {
      cluster.simulator.RunFor(cluster.simulator.driver().GetRandom(6000) * 1ms);
      InjectRandomFault(cluster);
    }
    workers.Cancel();
    cluster.service.etcd().SetLossPercent(0);
    ASSERT_TRUE(cluster.WaitUntilHealthy());
    cluster.simulator.RunFor(5s);
    EXPECT_EQ(cluster.Call(kGetClusterStatus)->map_snapshot(), cluster.map().SerializeSnapshot());
    EXPECT_GT(blocklisted_ids.size(), 20);
    for (const InstanceId id : blocklisted_ids) ASSERT_TRUE(cluster.map().IsBlocklisted(id));
    EXPECT_EQ(cluster.simulator.GetTracePointCount("map.shard_failover"), 0);
    resolved_count += cluster.simulator.GetTracePointCount("map.ambiguous_commit_resolved");
  }
  EXPECT_GT(resolved_count, 0);
}

TEST(LeadershipTest, KilledLeaderIsReplacedWithinASecond) {
  FakeCluster cluster;
  cluster.simulator.RunFor(1min);
  EXPECT_EQ(cluster.simulator.GetTracePointCount("map.leader_elected"), 1);
  cluster.service.leader()->Crash();
  cluster.SetDataQuota(kGiB);
  EXPECT_LT(cluster.simulator.elapsed(), 1min + 1s);
}

TEST(LeadershipTest, SilentLeaderIsReplacedWithinTwoSeconds) {
  for (const uint64_t seed : GetTestSeeds(20)) {
    FakeCluster cluster({}, seed);
    cluster.simulator.RunFor(10s + cluster.simulator.driver().GetRandom(1000) * 1ms);
    cluster.service.leader()->CutPower();
    const Duration start_time = cluster.simulator.elapsed();
    cluster.simulator.Run(cluster.service.follower().WaitForEpoch(cluster.SetDataQuota(kGiB)));
    EXPECT_LT(cluster.simulator.elapsed() - start_time, 2s);
  }
}

TEST(LeadershipTest, CandidatesThatCannotReachACommittingLeaderDoNotReplaceIt) {
  FakeCluster cluster;
  cluster.simulator.RunFor(10s);
  for (const SimulatedProcess* process : cluster.service.processes()) {
    if (process != cluster.service.leader())
      cluster.simulator.network().Partition(*process, *cluster.service.leader());
  }
  cluster.simulator.RunFor(5min);
  EXPECT_EQ(cluster.simulator.GetTracePointCount("map.leader_elected"), 1);
}

TEST(LeadershipTest, LeaderThatAnswersSurvivesAnElectionInEtcd) {
  FakeCluster cluster;
  for (int round = 0; round < 20; ++round) {
    cluster.simulator.RunFor(10s + round * 50ms);
    cluster.service.etcd().SetAvailable(false);
    cluster.simulator.RunFor(1s);
    cluster.service.etcd().SetAvailable(true);
  }
  EXPECT_EQ(cluster.simulator.GetTracePointCount("map.leader_elected"), 1);
}

TEST(LeadershipTest, LeadersThatAllStallAreReplacedEarlyAtMostThreeTimesAMinute) {
  FakeCluster cluster;
  cluster.simulator.RunFor(10s);
  for (int round = 0; round < 15; ++round) {
    SimulatedProcess& leader = *cluster.service.leader();
    leader.Pause();
    cluster.simulator.RunFor(2500ms);
    leader.Resume();
    cluster.simulator.RunFor(1500ms);
  }
  EXPECT_GE(cluster.simulator.GetTracePointCount("map.silent_leader_replaced"), 2);
  EXPECT_LE(cluster.simulator.GetTracePointCount("map.leader_elected"), 1 + 3);
}

TEST(LeadershipTest, ServerThatAcquiresRepeatedlyWithoutLeadingIsReplaced) {
  FakeCluster cluster;
  cluster.SetDataQuota(kGiB);
  SimulatedEtcd::Contents& etcd = cluster.service.etcd().contents();
  pb::MapLeaderRecord record;
  ASSERT_TRUE(record.ParseFromString(etcd.entries.at("epochfs/leader").value));
  record.set_transaction_count(1);
  cluster.service.leader()->Pause();
  cluster.simulator.RunFor(100ms);
  for (int round = 0; round < 20; ++round) {
    ConsensusStore::Entry& entry = etcd.entries.at("epochfs/leader");
    entry.value = record.SerializeAsString();
    entry.revision = ++etcd.revision;
    cluster.simulator.RunFor(500ms);
  }
  EXPECT_GT(cluster.simulator.GetTracePointCount("map.leader_elected"), 1);
}

TEST(LeadershipTest, EtcdStaysBoundedOverFiftyThousandEpochs) {
  FakeCluster cluster;
  cluster.AddStorageNodes(2);
  cluster.simulator.RunFor(1s);
  cluster.GetProcess("s1").Crash();
  Epoch epoch{};
  for (int index = 1; index <= 50'000; ++index) {
    epoch = cluster.SetDataQuota(index);
    ASSERT_LT(cluster.service.etcd().contents().entries.size(), 1100);
  }
  EXPECT_LT(cluster.service.etcd().GetStoredBytes(), kMiB);
  cluster.service.leader()->Crash();
  ASSERT_OK_AND_ASSIGN(const auto status, cluster.Call(kGetClusterStatus));
  ASSERT_OK_AND_ASSIGN(const ClusterMap map, ClusterMap::ParseSnapshot(status.map_snapshot()));
  EXPECT_EQ(map.epoch(), epoch);
  EXPECT_EQ(map.pool(PoolId::kData).quota_bytes(), 50'000);
}

TEST(LeadershipTest, ConcurrentRequestsShareTransactionsAndEpochs) {
  FakeCluster cluster;
  const Epoch start_epoch = cluster.SetDataQuota(kGiB);
  const int64_t start_revision = cluster.service.etcd().contents().revision;
  std::set<InstanceId> instance_ids;
  TaskScope clients;
  for (int index = 0; index < 4000; ++index) {
    clients.Spawn([&]() -> Task<> {
      MapServiceClient client(cluster.service.pool(), cluster.service.addresses());
      CO_ASSERT_OK(co_await client.RegisterInstance());
      instance_ids.insert(client.identity().instance_id);
      CO_ASSERT_OK(co_await client.Blocklist({client.identity().instance_id}));
    });
  }
  cluster.simulator.Run(clients.Join());
  EXPECT_EQ(instance_ids.size(), 4000);
  EXPECT_LT(cluster.service.etcd().contents().revision - start_revision, 20);
  EXPECT_LT(ToInteger(cluster.SetDataQuota(kGiB)) - ToInteger(start_epoch), 10);
}

TEST(LeadershipTest, RefusesToBlocklistServersAndUnknownInstances) {
  FakeCluster cluster;
  cluster.AddStorageNodes(1);
  cluster.simulator.RunFor(1s);
  MapServiceClient& client = cluster.service.client();
  EXPECT_ERROR(cluster.simulator.Run(client.Blocklist({InstanceId{99}})), ErrorCode::kNotFound);
  EXPECT_ERROR(
      cluster.simulator.Run(client.Blocklist({cluster.GetServer("s1").identity.instance_id})),
      ErrorCode::kInvalidArgument);
}

// Each call waits in the socket of a paused leader while its successor changes the map.
class ReplacedLeaderTest : public testing::Test {
 protected:
  ReplacedLeaderTest() {
    cluster_.AddStorageNodes(5);
    cluster_.AddMetadataServers(2);
    EXPECT_TRUE(cluster_.WaitUntilHealthy());
    cluster_.simulator.RunFor(1s);  // The fixture's map catches up.
    leader_ = cluster_.service.leader();
    leader_->Pause();
  }

  template <typename Request, typename Response>
  void ExpectNoAnswer(const Method<Request, Response>& method, const Request& request = {}) {
    TaskScope call;
    call.Spawn([&]() -> Task<> {
      const RpcClient rpc(cluster_.service.pool());
      const Result<Response> response = co_await rpc.Call(
          method, cluster_.service.MakeServerOptions(leader_->name()).address, request);
      CO_ASSERT_TRUE(!response);
      EXPECT_TRUE(IsTransientError(response.error().code)) << response.error().message;
    });
    cluster_.simulator.RunFor(10ms);
    leader_->Resume();
    cluster_.simulator.Run(call.Join());
  }

  FakeCluster cluster_;
  SimulatedProcess* leader_ = nullptr;
};

TEST_F(ReplacedLeaderTest, DoesNotRefuseTheRemovalOfADrainedNode) {
  ASSERT_OK(cluster_.ChangeNode("s1", pb::ChangeNodeRequest::DRAIN));
  const NodeId node_id{cluster_.GetNode("s1").node_id()};
  ASSERT_TRUE(cluster_.WaitForMap(
      [&] { return cluster_.map().CountGroupsNeedingNode(node_id) == 0; }, 2min));
  pb::ChangeNodeRequest request;
  request.set_name("s1");
  request.set_action(pb::ChangeNodeRequest::REMOVE);
  ExpectNoAnswer(kChangeNode, request);
  EXPECT_OK(cluster_.Call(kChangeNode, request));
}

TEST_F(ReplacedLeaderTest, DoesNotReportAnOldCapacity) {
  cluster_.SetDataQuota(kMiB);
  ExpectNoAnswer(kGetSpaceUsage);
}

}  // namespace
}  // namespace epochfs
