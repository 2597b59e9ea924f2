// The processes of release 0.2.0 are imitated by requests without a feature level.
#include "map/server/cluster_upgrader.h"

#include <gmock/gmock.h>

#include "unit/map/fake_cluster.h"

namespace epochfs {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

struct OldProcess {
  SimulatedProcess* process = nullptr;
  InstanceId instance_id{};
  std::optional<Error> refusal;  // The error that has ended it.
};

class ClusterUpgraderTest : public testing::Test, protected FakeCluster {
 protected:
  ClusterUpgraderTest() : FakeCluster({.feature_level = FeatureLevel::kLevel1}) {}

  void SetUp() override {
    AddStorageNodes(4);
    AddMetadataServers(2);
    ASSERT_TRUE(WaitUntilHealthy());
  }
  void TearDown() override { simulator.Shutdown(); }

  Task<Result<pb::UpgradeClusterResponse>> CallUpgrade(uint32_t level = 2) {
    pb::UpgradeClusterRequest request;
    request.set_feature_level(level);
    auto response = co_await service.client().Call(kUpgradeCluster, request,
                                                   2 * kMaxUpgradeDuration, kMaxUpgradeDuration);
    if (response) co_await service.follower().WaitForEpoch(Epoch{response->epoch()});
    co_return response;
  }
  Result<pb::UpgradeClusterResponse> Upgrade() { return simulator.Run(CallUpgrade()); }

  // The new leader knows nothing of the earlier registrations.
  void ReplaceLeader() {
    service.leader()->Restart();
    ASSERT_OK(Call(kGetClusterStatus));
  }

  Task<Status> FollowAsOldClient(RpcClient rpc) {
    pb::WatchMapRequest request;
    request.mutable_description()->set_mount_point("/old");
    // Fetches from another relay, as after a failover.
    std::ignore = co_await rpc.Call(kWatchMap, "m2:7000", request, {.timeout = 100ms});
    request.set_max_wait_ms(kMaxWatchDuration / 1ms);
    while (true) {
      request.set_known_epoch(ToInteger(map().epoch()));
      CO_RETURN_IF_ERROR(
          co_await rpc.Call(kWatchMap, "m1:7000", request, {.timeout = 2 * kMaxWatchDuration}));
    }
  }

  Task<Status> ServeAsOldNode(RpcClient rpc, std::string name) {
    RpcServer server(rpc.runtime(), MapServiceFixture::GetKeyring(), name);
    pb::StartStorageNodeRequest request;
    request.set_name(name);
    request.set_address(name + ":7000");
    request.set_quota_bytes(kGiB);
    CO_RETURN_IF_ERROR(server.Listen(request.address()));
    MapServiceClient client(rpc.pool(), service.addresses(), rpc.identity());
    CO_RETURN_IF_ERROR(co_await client.Call(kStartStorageNode, request));
    for (;; co_await rpc.runtime().Sleep(100ms))
      CO_RETURN_IF_ERROR(co_await client.Call(kHeartbeat, {}));
  }

  Task<Status> RunOldProcess(OldProcess& old, Role role) {
    ConnectionPool pool(*old.process, MapServiceFixture::GetKeyring(role));
    MapServiceClient client(pool, service.addresses());
    CO_ASSIGN_OR_RETURN(const auto response, co_await client.Call(kRegisterInstance, {}));
    old.instance_id = InstanceId{response.instance_id()};
    const RpcClient rpc(pool, {.instance_id = old.instance_id, .ticket = response.ticket()});
    if (role == Role::kClient) co_return co_await FollowAsOldClient(rpc);
    co_return co_await ServeAsOldNode(rpc, old.process->name());
  }

  OldProcess& StartOldProcess(Role role) {
    OldProcess& old = old_processes_.emplace_back();
    old.process = &simulator.AddProcess(fmt::format("old-{}", old_processes_.size()));
    old.process->Start([this, &old, role](Runtime&) -> Task<> {
      old.refusal = (co_await RunOldProcess(old, role)).error();
    });
    return old;
  }

  std::deque<OldProcess> old_processes_;
};

TEST_F(ClusterUpgraderTest, RaisesTheLevelWithoutEvictingAnyoneAfterALeaderChange) {
  const auto client = StartClient();
  ReplaceLeader();
  ASSERT_EQ(map().feature_level(), FeatureLevel::kLevel1);
  ASSERT_OK_AND_ASSIGN(const pb::UpgradeClusterResponse response, Upgrade());
  EXPECT_EQ(map().feature_level(), FeatureLevel::kLevel2);
  EXPECT_THAT(response.evicted_instance_ids(), IsEmpty());
  EXPECT_THAT(response.down_server_names(), IsEmpty());
  EXPECT_FALSE(map().IsBlocklisted(client->instance_id()));
  EXPECT_TRUE(WaitUntilHealthy());

  ReplaceLeader();
  const Epoch epoch = map().epoch();
  EXPECT_OK(Upgrade());
  EXPECT_OK(simulator.Run(CallUpgrade(/*level=*/1)));
  EXPECT_EQ(map().epoch(), epoch);
  EXPECT_EQ(map().feature_level(), FeatureLevel::kLevel2);
}

TEST_F(ClusterUpgraderTest, RefusesAnUnknownLevel) {
  for (const uint32_t level : {0, 3, 258})
    EXPECT_ERROR(simulator.Run(CallUpgrade(level)), ErrorCode::kInvalidArgument);
}

TEST_F(ClusterUpgraderTest, NamesEachOlderServerAndClient) {
  const OldProcess& node = StartOldProcess(Role::kServer);
  const OldProcess& client = StartOldProcess(Role::kClient);
  simulator.RunFor(1s);
  ReplaceLeader();
  const Result<pb::UpgradeClusterResponse> response = Upgrade();
  ASSERT_TRUE(HasErrorCode(response, ErrorCode::kBusy));
  const std::string& message = response.error().message;
  EXPECT_THAT(message, HasSubstr("storage node old-1\n"));
  EXPECT_THAT(message, HasSubstr(fmt::format("client instance_id={} ", client.instance_id)));
  EXPECT_THAT(message, HasSubstr("mount_point=\"/old\""));
  EXPECT_EQ(std::ranges::count(message, '\n'), 3) << message;
  EXPECT_EQ(map().feature_level(), FeatureLevel::kLevel1);
  EXPECT_FALSE(node.refusal || client.refusal || map().IsBlocklisted(client.instance_id));
}

TEST_F(ClusterUpgraderTest, EvictsAKilledClientInTheSameEpoch) {
  const OldProcess& client = StartOldProcess(Role::kClient);
  simulator.RunFor(1s);
  client.process->Crash();
  const auto subscription = service.follower().Subscribe([&](const MapChange&) {
    EXPECT_EQ(map().IsBlocklisted(client.instance_id),
              map().feature_level() == FeatureLevel::kLevel2);
  });
  ASSERT_OK_AND_ASSIGN(const pb::UpgradeClusterResponse response, Upgrade());
  EXPECT_THAT(response.evicted_instance_ids(), ElementsAre(ToInteger(client.instance_id)));
}

TEST_F(ClusterUpgraderTest, NamesAnOlderInstanceThatHasOnlyRegisteredDuringTheRequest) {
  ASSERT_OK(Call(kRegisterInstance));  // The request waits for this one, and could evict it.
  uint64_t instance_id = 0;
  TaskScope registration;
  registration.Spawn([&]() -> Task<> {
    co_await simulator.driver().Sleep(ClusterUpgrader::kReportTimeout / 2);
    instance_id = (co_await service.client().Call(kRegisterInstance, {})).value().instance_id();
  });
  const Result<pb::UpgradeClusterResponse> response = Upgrade();
  ASSERT_TRUE(HasErrorCode(response, ErrorCode::kBusy));
  EXPECT_THAT(response.error().message,
              HasSubstr(fmt::format("instance_id={}, which is starting", instance_id)));
}

TEST_F(ClusterUpgraderTest, OlderNodeThatWasPausedIsRefusedOnItsReturn) {
  OldProcess& node = StartOldProcess(Role::kServer);
  simulator.RunFor(1s);
  node.process->Pause();
  ASSERT_TRUE(WaitForMap([&] { return !GetNode("old-1").is_up(); }, 1min));
  ASSERT_OK_AND_ASSIGN(const pb::UpgradeClusterResponse response, Upgrade());
  EXPECT_THAT(response.down_server_names(), ElementsAre("old-1"));

  node.process->Resume();
  ASSERT_TRUE(simulator.RunUntil([&] { return node.refusal.has_value(); }, 1min));
  EXPECT_EQ(std::exchange(node.refusal, {})->code, ErrorCode::kBlocklisted);
  node.process->Restart();
  ASSERT_TRUE(simulator.RunUntil([&] { return node.refusal.has_value(); }, 1min));
  EXPECT_THAT(node.refusal->message, HasSubstr("the cluster has feature_level=2"));
  EXPECT_FALSE(GetNode("old-1").is_up());
}

TEST_F(ClusterUpgraderTest, KeepsClientsThatPollAPausedRelay) {
  std::vector<std::unique_ptr<FakeClient>> clients(8);
  std::ranges::generate(clients, [this] { return StartClient(); });
  ASSERT_TRUE(std::ranges::any_of(
      clients, [](const auto& client) { return client->follower->poll_source() == "m2:7000"; }));
  GetProcess("m2").Pause();
  ASSERT_TRUE(WaitForMap([&] { return !map().metadata_servers().at("m2").is_up(); }, 1min));
  ReplaceLeader();
  ASSERT_OK_AND_ASSIGN(const pb::UpgradeClusterResponse response, Upgrade());
  EXPECT_THAT(response.evicted_instance_ids(), IsEmpty());
  EXPECT_THAT(response.down_server_names(), ElementsAre("m2"));
}

class CrashDuringUpgradeTest : public ClusterUpgraderTest,
                               public testing::WithParamInterface<const char*> {};

TEST_P(CrashDuringUpgradeTest, NextLeaderCompletesIt) {
  const auto client = StartClient();
  SimulatedProcess& leader = *service.leader();
  leader.CrashAtTracePoint(GetParam());
  ASSERT_OK(Upgrade());
  EXPECT_FALSE(leader.is_running());
  EXPECT_EQ(map().feature_level(), FeatureLevel::kLevel2);
  EXPECT_FALSE(map().IsBlocklisted(client->instance_id()));
}

INSTANTIATE_TEST_SUITE_P(Steps, CrashDuringUpgradeTest,
                         testing::Values("cluster_upgrade.checked", "cluster_upgrade.committed"));

class RegistrationDuringUpgradeTest : public ClusterUpgraderTest,
                                      public testing::WithParamInterface<int> {};

// A paused relay prolongs each check, so the registrations fall before, into and after the last.
TEST_P(RegistrationDuringUpgradeTest, EitherTheOlderClientOrTheUpgradeIsRefused) {
  GetProcess("m2").Pause();
  ASSERT_TRUE(WaitForMap([&] { return !map().metadata_servers().at("m2").is_up(); }, 1min));
  const OldProcess* client = nullptr;
  TaskScope start;
  start.Spawn([&]() -> Task<> {
    co_await simulator.driver().Sleep(GetParam() * 1ms);
    client = &StartOldProcess(Role::kClient);
  });
  const Result<pb::UpgradeClusterResponse> response = Upgrade();
  simulator.RunFor(5s);
  EXPECT_EQ(response.has_value(), client->refusal.has_value());
  EXPECT_EQ(response.has_value(), client->instance_id == InstanceId{});
  EXPECT_EQ(response.has_value(), map().feature_level() == FeatureLevel::kLevel2);
  if (GetParam() < 1900) EXPECT_ERROR(response, ErrorCode::kBusy);
  if (GetParam() > 2100) EXPECT_OK(response);
}

INSTANTIATE_TEST_SUITE_P(DelaysMs, RegistrationDuringUpgradeTest,
                         testing::Values(0, 1000, 1990, 1998, 1999, 2000, 2001, 2002, 2010, 3000));

}  // namespace
}  // namespace epochfs
