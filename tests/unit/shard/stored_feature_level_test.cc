// The feature level is stored with the data, in format versions that release 0.2.0 refuses.
#include <gmock/gmock.h>

#include "proto/storage_disk.pb.h"
#include "shard/keys.h"
#include "shard/server/shard_server.h"
#include "support/shard_cluster_fixture.h"

namespace epochfs {
namespace {

using FormatVersionSets = std::map<std::string, std::set<uint32_t>>;

class IdleServices final : public ShardServices {
 public:
  explicit IdleServices(ShardContext& /*context*/) {}
  static void RegisterMethods(const ShardRoutes<IdleServices>& /*routes*/) {}
  Task<Status> Start() override { co_return {}; }
};

class StoredFeatureLevelTest : public testing::Test {
 protected:
  ShardApplication MakeApplication() {
    ShardApplication application = ShardApplication::Create<IdleServices>();
    application.create_services = [this](ShardContext& context) {
      shard = &context;
      return std::make_unique<IdleServices>(context);
    };
    return application;
  }

  template <typename Request, typename Response>
  Result<Response> Call(const Method<Request, Response>& method, Request request = {}) {
    return simulator.Run(cluster.client().Call(method, request, 2min, kMaxUpgradeDuration));
  }

  Status Upgrade() {
    pb::UpgradeClusterRequest request;
    request.set_feature_level(2);
    RETURN_IF_ERROR(Call(kUpgradeCluster, request));
    return {};
  }

  ClusterMap FetchMap() {
    return ClusterMap::ParseSnapshot(Call(kWatchMap).value().snapshot()).value();
  }

  template <typename Message>
  uint32_t ReadFormatVersion(SimulatedProcess& process, const std::string& path) {
    const std::string content = simulator.Run(process.disk().ReadFile(path)).value();
    return ParseValue<Message>(content).value().format_version();
  }

  uint32_t GetManifestVersion() {
    return ParseValue<pb::JournalManifest>(Call(kReadManifest).value().body())->format_version();
  }

  FormatVersionSets ListFormatVersions() {
    FormatVersionSets versions;
    const std::string& head = cluster.etcd().contents().entries.at("epochfs/state/head").value;
    versions["etcd"] = {ParseValue<pb::MapHeadRecord>(head)->format_version()};
    versions["map"] = {ParseValue<pb::MapDelta>(Call(kWatchMap)->snapshot())->format_version()};
    versions["backup"] = {Call(kGetBackupRecords)->format_version()};
    versions["manifest"] = {GetManifestVersion()};
    for (SimulatedProcess* node : cluster.nodes()) {
      versions["identity"].insert(ReadFormatVersion<pb::DiskIdentity>(*node, "/data/identity"));
      for (const std::string& path : node->disk().ListFiles("/data/map-backup"))
        versions["mirror"].insert(ReadFormatVersion<pb::BackupRecords>(*node, path));
    }
    return versions;
  }

  // Leaves a backup from before the upgrade as the only copy of the map, and all servers stopped.
  void UpgradeAndLoseTheMap() {
    ASSERT_OK_AND_ASSIGN(*restore_request.mutable_backup(), Call(kGetBackupRecords));
    restore_request.set_should_force(true);
    ASSERT_OK(Upgrade());
    simulator.RunFor(2s);
    for (SimulatedProcess* server : cluster.metadata_servers()) server->Crash();
    for (SimulatedProcess* node : cluster.nodes()) {
      node->Crash();
      SimulatedDisk::Snapshot files = node->disk().TakeSnapshot();
      std::erase_if(files, [](const auto& entry) { return entry.first.contains("map-backup"); });
      node->disk().RestoreSnapshot(files);
    }
    cluster.etcd().contents() = {};
    for (SimulatedProcess* server : cluster.processes()) server->Restart();
    simulator.RunFor(15s);
  }

  ShardContext* shard = nullptr;  // Of the latest activation.
  pb::RestoreRequest restore_request;
  Simulator simulator;
  ShardClusterFixture cluster{
      simulator,
      {.shard_count = 1, .storage_node_count = 3, .map = {.feature_level = FeatureLevel::kLevel1}},
      [this](Runtime& runtime, ServerOptions server, MetadataServerOptions options) {
        return RunShardServer(runtime, std::move(server), options, MakeApplication());
      }};
};

TEST_F(StoredFeatureLevelTest, FormatsAreThoseOfThePreviousReleaseUntilTheUpgrade) {
  simulator.RunFor(1min);
  const FormatVersionSets level_1_versions = {{"etcd", {3}},     {"map", {2}},
                                              {"backup", {2}},   {"manifest", {4}},
                                              {"identity", {1}}, {"mirror", {2}}};
  EXPECT_EQ(ListFormatVersions(), level_1_versions);
  ASSERT_OK(Upgrade());
  simulator.RunFor(2s);
  const FormatVersionSets level_2_versions = {{"etcd", {4}},     {"map", {3}},
                                              {"backup", {3}},   {"manifest", {5}},
                                              {"identity", {2}}, {"mirror", {3}}};
  EXPECT_EQ(ListFormatVersions(), level_2_versions);
}

TEST_F(StoredFeatureLevelTest, ShardUsesALevelOnlyOnceItsManifestHasIt) {
  const auto use_feature = [this](Transaction& transaction) {
    return shard->RequireFeatureLevel(transaction, FeatureLevel::kLevel2, "the feature");
  };
  const Status refusal = simulator.Run(shard->store.Execute(use_feature));
  ASSERT_TRUE(HasErrorCode(refusal, ErrorCode::kUnsupported));
  EXPECT_THAT(refusal.error().message, testing::HasSubstr("`epochfs cluster upgrade`"));

  ASSERT_OK(Upgrade());
  cluster.etcd().SetAvailable(false);
  std::optional<Status> status;
  TaskScope transaction;
  transaction.Spawn([&]() -> Task<> {
    co_await shard->map_follower.WaitForEpoch(cluster.map().epoch());
    status = co_await shard->store.Execute(use_feature);
  });
  simulator.RunFor(3s);
  ASSERT_EQ(shard->map().feature_level(), FeatureLevel::kLevel2);
  EXPECT_EQ(shard->feature_level(), FeatureLevel::kLevel1);
  EXPECT_FALSE(status);

  cluster.etcd().SetAvailable(true);
  ASSERT_TRUE(simulator.RunUntil([&] { return status.has_value(); }));
  EXPECT_OK(status.value_or(refusal));
  EXPECT_EQ(GetManifestVersion(), 5);
}

TEST_F(StoredFeatureLevelTest, RestoreTakesTheLevelOfAStorageNode) {
  UpgradeAndLoseTheMap();
  cluster.nodes()[0]->Restart();
  simulator.RunFor(5s);
  ASSERT_OK(Call(kRestoreState, restore_request));
  EXPECT_EQ(FetchMap().feature_level(), FeatureLevel::kLevel2);
}

TEST_F(StoredFeatureLevelTest, RestoreTakesTheLevelOfAMetadataServer) {
  UpgradeAndLoseTheMap();
  cluster.metadata_servers()[0]->Restart();
  simulator.RunFor(5s);
  ASSERT_OK(Call(kRestoreState, restore_request));
  EXPECT_EQ(FetchMap().feature_level(), FeatureLevel::kLevel2);
}

TEST_F(StoredFeatureLevelTest, ServersDoNotJoinAMapBelowTheirStoredLevel) {
  UpgradeAndLoseTheMap();
  ASSERT_OK(Call(kRestoreState, restore_request));
  for (SimulatedProcess* node : cluster.nodes()) node->Restart();
  for (SimulatedProcess* server : cluster.metadata_servers()) server->Restart();
  simulator.RunFor(30s);
  ASSERT_EQ(FetchMap().feature_level(), FeatureLevel::kLevel1);
  EXPECT_THAT(Call(kGetClusterStatus)->up_server_names(), testing::IsEmpty());

  ASSERT_OK(Upgrade());
  EXPECT_TRUE(cluster.RunUntilHealthy());
  EXPECT_TRUE(simulator.Run(cluster.WaitUntilShardsServe()));
}

}  // namespace
}  // namespace epochfs
