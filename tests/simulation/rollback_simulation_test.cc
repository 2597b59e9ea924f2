// Rollbacks of etcd past moves of replica groups, after which the servers start in any order.
#include <gmock/gmock.h>

#include "map/map_methods.h"
#include "support/client_files.h"
#include "support/namespace_fixture.h"
#include "support/test_seeds.h"

namespace epochfs {
namespace {

constexpr size_t kFirstNodeCount = 5;  // These are the mirrors.
constexpr size_t kAddedNodeCount = 4;

// What happens between the copy of etcd and the outage.
enum class LostChange : uint8_t { kDrain, kRepair, kRebalancing, kNewNodes, kRestarts, kTakeover };

class RollbackSimulation : public NamespaceFixture {
 public:
  explicit RollbackSimulation(uint64_t seed)
      : NamespaceFixture({.shard_count = 2, .storage_node_count = kFirstNodeCount}, {}, seed,
                         /*client_count=*/1) {}

  void Run(LostChange change) {
    WriteFiles();
    if (change != LostChange::kNewNodes) AddNodes();
    if (change != LostChange::kRebalancing && DrawFlag()) simulator().RunFor(2min);
    const SimulatedEtcd::Contents old_contents = cluster().etcd().contents();
    ASSERT_NO_FATAL_FAILURE(ApplyChange(change));
    WriteFiles();
    if (DrawFlag()) simulator().RunFor(40s);

    for (SimulatedProcess* process : ListServers()) process->CutPower();
    for (SimulatedProcess* process : cluster().processes()) process->CutPower();
    // A disk of release 0.3.0 has no lineage, so that its node joins the outdated map.
    if (DrawFlag()) EraseStoredLineages();
    cluster().etcd().contents() = old_contents;
    for (SimulatedProcess* process : cluster().processes()) process->Restart();
    if (DrawFlag()) ASSERT_NO_FATAL_FAILURE(OvertakeLostEpochs());
    StartServers();

    ASSERT_NO_FATAL_FAILURE(RestoreMap());
    Client& client = cluster().AddClient();
    for (const auto& [path, content] : files_)
      EXPECT_TRUE(simulator().Run(ReadFile(client, path)) == content) << "path=" << path;
    ExpectConsistency();
  }

 private:
  bool DrawFlag() { return simulator().random().DrawInteger(2) == 0; }

  std::vector<SimulatedProcess*> ListServers() {
    std::vector<SimulatedProcess*> servers = cluster().metadata_servers();
    std::ranges::copy(cluster().nodes(), std::back_inserter(servers));
    return servers;
  }

  void WriteFiles() {
    for (int count = 0; count < 20; ++count) {
      const std::string path = fmt::format("/{}/{}", count % 2 == 0 ? "a" : "b", files_.size());
      files_[path] = path + std::string(10'000, 'x');
      EXPECT_OK(simulator().Run(WriteFile(DrawClient(), path, files_[path])));
    }
    simulator().RunFor(100ms);
  }

  void AddNodes() {
    for (size_t count = 0; count < kAddedNodeCount; ++count) cluster().AddNode();
    EXPECT_TRUE(cluster().RunUntilHealthy());
  }

  void WaitUntilNodeHasNoGroup(const SimulatedProcess& node) {
    const ClusterMap& map = cluster().map();
    const NodeId node_id{map.FindNodeByName(node.name())->node_id()};
    ASSERT_TRUE(
        simulator().RunUntil([&] { return map.CountGroupsNeedingNode(node_id) == 0; }, 10min));
  }

  void ApplyChange(LostChange change) {
    if (change == LostChange::kNewNodes) AddNodes();
    for (size_t index = 0; index < kFirstNodeCount; ++index) {
      SimulatedProcess& node = *cluster().nodes()[index];
      if (change == LostChange::kDrain || change == LostChange::kNewNodes) {
        pb::ChangeNodeRequest request;
        request.set_name(node.name());
        request.set_action(pb::ChangeNodeRequest::DRAIN);
        ASSERT_OK(simulator().Run(cluster().client().Call(kChangeNode, request)));
        ASSERT_NO_FATAL_FAILURE(WaitUntilNodeHasNoGroup(node));
      } else if (change == LostChange::kRepair) {
        node.Crash();
        ASSERT_NO_FATAL_FAILURE(WaitUntilNodeHasNoGroup(node));
      } else if (change == LostChange::kRestarts) {
        node.Restart();
      }
    }
    if (change == LostChange::kRebalancing) simulator().RunFor(5min);
    if (change == LostChange::kTakeover) cluster().GetActiveServer(ShardId{0}).Restart();
    if (change == LostChange::kRestarts) ASSERT_TRUE(cluster().RunUntilHealthy());
  }

  void EraseStoredLineages() {
    for (SimulatedProcess* node : cluster().nodes()) {
      SimulatedDisk::Snapshot entries = node->disk().TakeSnapshot();
      std::erase_if(entries, [](const auto& entry) { return entry.first.ends_with(".lineage"); });
      node->disk().RestoreSnapshot(entries);
    }
  }

  void OvertakeLostEpochs() {
    cluster().follower().SetSuspended(true);
    pb::SetPoolQuotaRequest request;
    for (Epoch epoch{}; epoch <= cluster().map().epoch();) {
      request.set_quota_bytes(request.quota_bytes() + 1024 * kGiB);
      ASSERT_OK_AND_ASSIGN(const auto response,
                           simulator().Run(cluster().client().Call(kSetPoolQuota, request, 1min)));
      epoch = Epoch{response.epoch()};
    }
  }

  // In half of the runs, the mirrors are last. The longer pause exceeds the repair delay.
  void StartServers() {
    std::vector<SimulatedProcess*> servers = ListServers();
    for (size_t index = 1; index < servers.size(); ++index)
      std::swap(servers[index], servers[simulator().random().DrawInteger(index + 1)]);
    const auto mirrors = std::span(cluster().nodes()).first(kFirstNodeCount);
    if (DrawFlag()) {
      std::ranges::partition(
          servers, [&](SimulatedProcess* server) { return !std::ranges::count(mirrors, server); });
    }
    for (SimulatedProcess* server : servers) {
      server->Restart();
      simulator().RunFor(simulator().random().DrawDuration({0s, DrawFlag() ? 1s : 90s}));
    }
    simulator().RunFor(15s);
  }

  void RestoreMap() {
    pb::RestoreRequest request;
    for (const SimulatedProcess* node : cluster().nodes())
      request.add_storage_addresses(cluster().MakeServerOptions(node->name()).address);
    ASSERT_OK(simulator().Run(cluster().client().Call(kRestoreState, request, 1min)));
    cluster().follower().SetSuspended(false);
    for (SimulatedProcess* server : ListServers()) server->Restart();
    ASSERT_TRUE(simulator().Run(cluster().WaitUntilShardsServe()));
  }

  std::map<std::string, std::string> files_;
};

class RollbackSimulationTest : public testing::TestWithParam<LostChange> {};

TEST_P(RollbackSimulationTest, RestoreLosesNoFile) {
  for (const uint64_t seed : GetTestSeeds(4)) {
    SCOPED_TRACE(fmt::format("seed={}", seed));
    RollbackSimulation(seed).Run(GetParam());
  }
}

INSTANTIATE_TEST_SUITE_P(LostChanges, RollbackSimulationTest,
                         testing::Values(LostChange::kDrain, LostChange::kRepair,
                                         LostChange::kRebalancing, LostChange::kNewNodes,
                                         LostChange::kRestarts, LostChange::kTakeover));

}  // namespace
}  // namespace epochfs
