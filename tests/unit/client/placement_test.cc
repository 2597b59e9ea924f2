// Where the data of new files goes, and how often it is sent.
#include <gmock/gmock.h>

#include <set>

#include "support/client_files.h"
#include "support/simulated_cluster.h"
#include "support/test_seeds.h"

namespace epochfs {
namespace {

struct PlacementFixture {
  explicit PlacementFixture(size_t node_count, const StorageNodeOptions& node_options = {},
                            uint64_t seed = 1)
      : simulator(seed),
        cluster(simulator, {.storage_node_count = node_count, .storage = node_options}) {
    simulator.AddAuditObserver([this](const SimulatedProcess& node, const AuditEvent& event) {
      if (event.type == AuditEventType::kAppendApplied &&
          GetPool(event.group_id) == PoolId::kData) {
        ++append_counts[node.name()];
        shard_ids[node.name()].insert(GetAuthority(SegmentId{event.object_id}));
      }
    });
  }

  // Each file has its own top-level directory, which spreads the files over the shards.
  Task<Status> WriteNewFile(Client& client, size_t size) {
    const std::string directory = fmt::format("/{}", ++file_count);
    CO_RETURN_IF_ERROR(co_await MakeDirectory(client, directory));
    co_return co_await WriteFile(client, directory + "/file", std::string(size, 'x'));
  }

  // Resets append_counts first.
  void WriteFiles(Client& client, int count, size_t size, Duration interval) {
    append_counts.clear();
    for (int index = 0; index < count; ++index) {
      EXPECT_OK(simulator.Run(WriteNewFile(client, size)));
      simulator.RunFor(interval);
    }
  }

  std::map<std::string, int> append_counts;            // Of file data, by node name.
  std::map<std::string, std::set<ShardId>> shard_ids;  // Of all file data so far, by node name.
  int file_count = 0;
  Simulator simulator;
  SimulatedCluster cluster;
};

TEST(PlacementTest, ClientAvoidsANodeThatAnotherClientFoundSlowUntilItRecovers) {
  PlacementFixture fixture(/*node_count=*/12, /*node_options=*/{}, GetTestSeeds(1).front());
  SimulatedProcess& node = *fixture.cluster.nodes()[0];
  // No client has a measurement of its own when it starts.
  const auto count_appends_of_new_clients = [&](int client_count, int files_per_client,
                                                Duration interval) {
    int append_count = 0;
    for (int index = 0; index < client_count; ++index) {
      fixture.WriteFiles(fixture.cluster.AddClient(), files_per_client, kKiB, interval);
      append_count += fixture.append_counts[node.name()];
    }
    return append_count;
  };
  node.disk().SetLatency({12ms, 14ms});
  // A shard learns only from its own files, so each needs one file on the node.
  const std::set<ShardId>& shard_ids = fixture.shard_ids[node.name()];
  while (fixture.file_count < 40 || shard_ids.size() < fixture.cluster.map().shard_count()) {
    ASSERT_LT(fixture.file_count, 120);
    fixture.WriteFiles(fixture.cluster.AddClient(), 1, kKiB, 50ms);
  }
  fixture.simulator.RunFor(200ms);  // The node applies the appends that a hedge has overtaken.
  EXPECT_EQ(count_appends_of_new_clients(/*client_count=*/40, /*files_per_client=*/1, 50ms), 0);
  node.disk().SetLatency({0s, 100us});
  fixture.simulator.RunFor(30s);
  // The node's share is a quarter of the 320 files. A tenth is six standard deviations below that.
  EXPECT_GT(count_appends_of_new_clients(/*client_count=*/80, /*files_per_client=*/4, 0s), 32);
}

TEST(PlacementTest, RebalancingBoundsTheImbalanceThatASlowNodeCauses) {
  constexpr uint64_t kQuotaBytes = 32 * kMiB;
  PlacementFixture fixture(/*node_count=*/9, {.quota_bytes = kQuotaBytes});
  fixture.cluster.nodes()[0]->disk().SetLatency({12ms, 14ms});
  fixture.WriteFiles(fixture.cluster.AddClient(), 500, 90 * kKiB, 20ms);
  EXPECT_LT(fixture.append_counts[fixture.cluster.nodes()[0]->name()], 20);
  fixture.simulator.RunFor(6min);
  ASSERT_OK_AND_ASSIGN(const pb::ClusterStatus status,
                       fixture.simulator.Run(fixture.cluster.client().Call(kGetClusterStatus, {})));
  std::vector<uint64_t> used_bytes;
  for (const auto& [node_id, size] : status.node_used_bytes()) used_bytes.push_back(size);
  EXPECT_LT(std::ranges::max(used_bytes) - std::ranges::min(used_bytes), kQuotaBytes / 4);
}

TEST(PlacementTest, ClientStaysOnFewNodesUnlessItWritesManyFilesOrBytes) {
  PlacementFixture fixture(/*node_count=*/32);
  Client& client = fixture.cluster.AddClient();
  // With random latencies, a shard sometimes takes a node for slow and avoids the client's group.
  fixture.simulator.network().SetLatency({100us, 100us});
  for (SimulatedProcess* node : fixture.cluster.nodes()) node->disk().SetLatency({100us, 100us});
  fixture.WriteFiles(client, 40, kKiB, 200ms);
  EXPECT_EQ(fixture.append_counts.size(), kReplicaCount);
  fixture.WriteFiles(client, 100, kKiB, 0s);
  EXPECT_GE(fixture.append_counts.size(), 28);
  fixture.simulator.RunFor(1s);
  fixture.WriteFiles(client, 5, 15 * kMiB, 0s);
  EXPECT_GE(fixture.append_counts.size(), 7);
}

TEST(PlacementTest, ClientStaysOnFewNodesWithRandomLatencies) {
  constexpr uint64_t kSeedCount = 6;
  constexpr size_t kMaxMeanNodeCount = 9;
  size_t total_node_count = 0;
  for (uint64_t seed = 1; seed <= kSeedCount; ++seed) {
    PlacementFixture fixture(/*node_count=*/32, /*node_options=*/{}, seed);
    fixture.WriteFiles(fixture.cluster.AddClient(), 40, kKiB, 200ms);
    total_node_count += fixture.append_counts.size();
  }
  EXPECT_LE(total_node_count, kSeedCount * kMaxMeanNodeCount);
}

TEST(PlacementTest, LargeRecordsInAnAdvancingQueueAreNotResent) {
  constexpr int kFileCount = 96;
  PlacementFixture fixture(/*node_count=*/6);
  fixture.WriteFiles(fixture.cluster.AddClient(), 8, kMiB, 0s);
  fixture.append_counts.clear();
  fixture.cluster.nodes()[0]->disk().SetLatency({15ms, 25ms});
  std::vector<Task<Status>> writes;
  while (writes.size() < kFileCount) {
    writes.push_back(fixture.WriteNewFile(fixture.cluster.AddClient(), kMiB));
  }
  for (const Status& status : fixture.simulator.Run(WaitForAll(std::move(writes)))) {
    EXPECT_OK(status);
  }
  fixture.simulator.RunFor(5s);
  int append_count = 0;
  for (const auto& [name, count] : fixture.append_counts) append_count += count;
  EXPECT_EQ(append_count, kFileCount * kReplicaCount);
}

}  // namespace
}  // namespace epochfs
