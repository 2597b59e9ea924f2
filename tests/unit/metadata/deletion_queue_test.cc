#include <set>

#include "runtime/for_each.h"
#include "support/assertions.h"
#include "support/client_files.h"
#include "support/simulated_cluster.h"

namespace epochfs {
namespace {

constexpr size_t kNodeCount = 96;

class DeletionQueueTest : public testing::Test {
 protected:
  void SetUp() override {
    for (size_t index = 0; index < 400; ++index) paths.push_back(fmt::format("/{}", index));
    ASSERT_OK(simulator.Run(ForEachConcurrently(
        paths, 16, [&](const std::string& path) { return WriteFile(client, path, "data"); })));
    simulator.RunFor(5s);
    ASSERT_GT(GetUsedBytes(), 0U);
  }

  uint64_t GetUsedBytes() {
    return simulator.Run(cluster.client().Call(kGetSpaceUsage, pb::GetSpaceUsageRequest()))
        .value()
        .used_bytes();
  }

  Simulator simulator{GetTestSeeds(/*default_seed_count=*/1).front()};
  SimulatedCluster cluster{simulator, {.shard_count = 1, .storage_node_count = kNodeCount}};
  Client& client = cluster.AddClient();
  std::vector<std::string> paths;
};

TEST_F(DeletionQueueTest, SendsAtMostOneRequestPerInterval) {
  std::set<std::pair<Duration, std::string>> requests;  // Their arrival times and nodes.
  simulator.AddAuditObserver([&](const SimulatedProcess& node, const AuditEvent& event) {
    if (event.type == AuditEventType::kSegmentDeleted &&
        GetAuthority(SegmentId{event.object_id}) == ShardId{0}) {
      requests.emplace(simulator.elapsed(), node.name());
    }
  });
  const Duration start_time = simulator.elapsed();
  for (const std::string& path : paths) {
    ASSERT_OK(simulator.Run(UnlinkPath(client, path)));
    simulator.RunFor(10ms);
  }
  simulator.RunFor(6s);
  EXPECT_EQ(GetUsedBytes(), 0U);
  ASSERT_FALSE(requests.empty());
  EXPECT_LE(std::ssize(requests), (requests.rbegin()->first - start_time) / 8ms);
}

TEST_F(DeletionQueueTest, DeletesWhatARestartedNodeCopiesDuringABatch) {
  ASSERT_OK(simulator.Run(ForEachConcurrently(
      paths, paths.size(), [&](const std::string& path) { return UnlinkPath(client, path); })));
  ASSERT_TRUE(
      simulator.RunUntil([&] { return simulator.GetTracePointCount("deletion.batch_read") > 0; }));
  simulator.RunFor(5ms);
  SimulatedProcess& node = cluster.GetProcess(NodeId{1});  // It was the first to get its request.
  node.Crash();
  node.disk().Erase();
  node.Restart();
  simulator.RunFor(10s);
  EXPECT_GT(simulator.GetTracePointCount("storage.records_copied"), 0U);
  EXPECT_EQ(GetUsedBytes(), 0U);
}

}  // namespace
}  // namespace epochfs
