#include <gmock/gmock.h>

#include "unit/map/fake_cluster.h"

namespace epochfs {
namespace {

class MapFollowerTest : public testing::Test, protected FakeCluster {
 protected:
  void SetUp() override {
    AddStorageNodes(3);
    AddMetadataServers(2);
    ASSERT_TRUE(WaitUntilHealthy());
  }
};

TEST_F(MapFollowerTest, ObserverRunsBeforeWaitersAndNotAfterItsRemoval) {
  const auto client = StartClient();
  InstanceSet observed;
  auto subscription =
      client->follower->Subscribe([&](const MapChange& change) { observed = change.blocklisted; });
  ASSERT_OK_AND_ASSIGN(const Epoch epoch,
                       simulator.Run(service.client().Blocklist({client->instance_id()})));
  ASSERT_OK(simulator.Run(client->follower->WaitForEpoch(epoch, 5ms)));
  subscription.reset();
  simulator.Run(client->follower->WaitForEpoch(SetDataQuota(kGiB)));
  EXPECT_TRUE(observed.Contains(client->instance_id()));
}

TEST_F(MapFollowerTest, SuspendedFollowerGetsNoMapUntilItResumes) {
  const auto client = StartClient();
  client->follower->SetSuspended(true);
  const Epoch epoch = SetDataQuota(kGiB);
  EXPECT_ERROR(simulator.Run(client->follower->WaitForEpoch(epoch, 1min)), ErrorCode::kTimeout);
  client->follower->SetSuspended(false);
  EXPECT_OK(simulator.Run(client->follower->WaitForEpoch(epoch, 10ms)));
}

TEST_F(MapFollowerTest, ResumedFollowerGetsTheEpochsThatItsPendingPollDelivered) {
  const auto client = StartClient();
  simulator.RunFor(1s);
  client->follower->SetSuspended(true);
  SetDataQuota(kGiB);
  simulator.RunFor(10ms);
  client->follower->SetSuspended(false);
  const Epoch epoch = SetDataQuota(2 * kGiB);
  simulator.RunFor(5ms);
  EXPECT_GE(client->follower->epoch(), epoch);
}

TEST_F(MapFollowerTest, OnePollCarriesManyEpochsAndAPausedClientCatchesUp) {
  SimulatedProcess& process = simulator.AddProcess("client");
  const MapFollower* follower = nullptr;
  process.Start([&](Runtime& runtime) -> Task<> {
    ConnectionPool pool(runtime, MapServiceFixture::GetKeyring(Role::kClient));
    const MapFollower local_follower(
        RpcClient(pool), {.source = MapSource::kRelays, .source_addresses = {"m1:7000"}});
    follower = &local_follower;
    co_await std::suspend_always();
  });
  simulator.RunFor(1s);
  const uint64_t initial_write_count = simulator.network().GetWriteCount(process);
  for (uint64_t index = 0; index < 100; ++index) {
    const Epoch epoch = SetDataQuota(kGiB + index);
    simulator.RunFor(300ms);
    ASSERT_GE(follower->epoch(), epoch);
  }
  EXPECT_LE(simulator.network().GetWriteCount(process) - initial_write_count, 2U);

  process.Pause();
  for (uint64_t index = 0; index < 1500; ++index) SetDataQuota(2 * kGiB + index);
  process.Resume();
  simulator.RunFor(100ms);
  EXPECT_EQ(follower->epoch(), map().epoch());
  process.Crash();
}

TEST_F(MapFollowerTest, ClientsLeaveAKilledRelayAtOnce) {
  std::vector<std::unique_ptr<FakeClient>> clients(8);
  for (auto& client : clients) client = StartClient();
  GetProcess("m1").Crash();
  const Epoch epoch = SetDataQuota(kGiB);
  simulator.RunFor(20ms);
  for (const auto& client : clients) EXPECT_GE(client->follower->epoch(), epoch);
}

TEST_F(MapFollowerTest, ClientFindsANewRelayAfterAllKnownOnesHaveFailed) {
  const auto client = StartClient();
  MapFollower follower(RpcClient(client->pool),
                       {.source = MapSource::kRelays,
                        .source_addresses = client->follower->map().ListRelayAddresses(),
                        .map_service_addresses = service.addresses()});
  simulator.Run(follower.WaitForEpoch(client->follower->epoch()));
  for (const char* name : {"m1", "m2"}) GetProcess(name).Crash();
  AddMetadataServers(1);
  simulator.RunFor(15s);
  EXPECT_OK(simulator.Run(follower.WaitForEpoch(SetDataQuota(kGiB), 100ms)));
  EXPECT_THAT(follower.poll_source(), testing::StartsWith("m3"));
}

TEST_F(MapFollowerTest, ServerThatIsCutOffFromTheMapServiceGetsTheMapFromARelay) {
  for (const SimulatedProcess* process : service.processes())
    simulator.network().Partition(GetProcess("s1"), *process);
  pb::WatchMapRequest request;
  request.set_known_epoch(ToInteger(SetDataQuota(kGiB)) - 1);
  simulator.RunFor(40s);
  ASSERT_OK_AND_ASSIGN(
      const pb::MapUpdate update,
      simulator.Run(RpcClient(service.pool()).Call(kWatchMap, "s1:7000", request)));
  EXPECT_GT(update.ByteSizeLong(), 0);
}

TEST_F(MapFollowerTest, NoRoleThatNeedsARelayRegistersWithoutOne) {
  for (const char* name : {"m1", "m2"}) GetProcess(name).Crash();
  ASSERT_TRUE(WaitForMap([&] { return map().ListRelayAddresses().empty(); }, 1min));
  for (const Role role : {Role::kClient, Role::kConsumer, Role::kAdmin}) {
    ConnectionPool pool(simulator.driver(), MapServiceFixture::GetKeyring(role));
    MapServiceClient client(pool, service.addresses());
    EXPECT_ERROR(simulator.Run(client.RegisterInstance(1s)), ErrorCode::kUnavailable);
  }
}

TEST_F(MapFollowerTest, RefreshMovesClientsOffAPausedRelay) {
  std::vector<std::unique_ptr<FakeClient>> clients(8);
  for (auto& client : clients) client = StartClient();
  GetProcess("m1").Pause();
  SetDataQuota(kGiB);
  for (const auto& client : clients) client->follower->Refresh();
  simulator.RunFor(200ms);
  const Epoch epoch = SetDataQuota(2 * kGiB);
  simulator.RunFor(5ms);
  for (const auto& client : clients) EXPECT_GE(client->follower->epoch(), epoch);
  EXPECT_GT(simulator.GetTracePointCount("map.follower_changed_source"), 0);
}

TEST_F(MapFollowerTest, ServerFetchesFromARelayWhileTheMapServiceIsDown) {
  service.follower().SetSuspended(true);
  const Epoch epoch = SetDataQuota(kGiB);
  simulator.RunFor(10ms);
  for (SimulatedProcess* process : service.processes()) process->Crash();
  service.follower().SetSuspended(false);
  EXPECT_OK(simulator.Run(service.follower().WaitForEpoch(epoch, 5s)));
}

TEST_F(MapFollowerTest, MapServerTrafficDoesNotGrowWithTheClientCount) {
  const auto measure_churn_bytes = [&] {
    const uint64_t start_bytes = simulator.network().GetSentByteCount(*service.leader());
    for (int index = 0; index < 200; ++index) {
      SetDataQuota(kGiB + index);
      simulator.RunFor(300ms);
    }
    return simulator.network().GetSentByteCount(*service.leader()) - start_bytes;
  };
  const uint64_t bytes_without_clients = measure_churn_bytes();
  std::vector<std::unique_ptr<FakeClient>> clients(200);
  for (auto& client : clients) client = StartClient();
  EXPECT_LT(measure_churn_bytes(), bytes_without_clients * 11 / 10);
  EXPECT_EQ(clients.back()->follower->epoch(), map().epoch());
}

TEST_F(MapFollowerTest, EndedAndVanishedClientsJoinTheBlocklist) {
  const auto live_client = StartClient();
  std::vector<InstanceId> vanished_ids;
  for (int index = 0; index < 20; ++index) {
    vanished_ids.push_back(StartClient()->instance_id());
    const auto ended_client = StartClient();
    ASSERT_OK(simulator.Run(ended_client->map_client.EndInstance()));
  }
  simulator.RunFor(2s);
  EXPECT_EQ(map().blocklist().ranges().size(), 20);
  simulator.RunFor(9min);
  EXPECT_FALSE(map().IsBlocklisted(vanished_ids.front()));
  simulator.RunFor(22min);
  EXPECT_TRUE(map().IsBlocklisted(vanished_ids.front()));
  EXPECT_EQ(map().blocklist().ranges().size(), 1);
  EXPECT_FALSE(map().IsBlocklisted(live_client->instance_id()));
  EXPECT_TRUE(WaitUntilHealthy(0s));
}

}  // namespace
}  // namespace epochfs
