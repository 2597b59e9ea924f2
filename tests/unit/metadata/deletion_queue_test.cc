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

  Simulator simulator;
  SimulatedCluster cluster{simulator, {.shard_count = 1, .storage_node_count = kNodeCount}};
  Client& client = cluster.AddClient();
  std::vector<std::string> paths;
};

TEST_F(DeletionQueueTest, BatchesGrowWithTheNodeCount) {
  for (const std::string& path : paths) {
    ASSERT_OK(simulator.Run(UnlinkPath(client, path)));
    simulator.RunFor(10ms);
  }
  simulator.RunFor(6s);
  EXPECT_EQ(GetUsedBytes(), 0U);
  EXPECT_LE(simulator.GetTracePointCount("deletion.batch_read"), 10U);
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
