#include "support/client_files.h"
#include "support/simulated_cluster.h"

namespace epochfs {
namespace {

TEST(RebalancingTest, FilesMoveToAddedNodesAndSurviveTheLossOfTwoOldOnes) {
  constexpr int kFileCount = 30;
  const StorageNodeOptions node_options{.quota_bytes = 64 * kMiB};
  const auto make_content = [](int index) { return std::string(kMiB, static_cast<char>(index)); };
  Simulator simulator;
  SimulatedCluster cluster(simulator, {.storage_node_count = 4, .storage = node_options});
  Client& writer = cluster.AddClient();
  for (int index = 0; index < kFileCount; ++index) {
    ASSERT_OK(simulator.Run(WriteFile(writer, fmt::format("/{}", index), make_content(index))));
  }

  SimulatedProcess& new_node = cluster.AddNode(node_options);
  cluster.AddNode(node_options);
  simulator.RunFor(2min);
  EXPECT_GT(simulator.GetTracePointCount("map.group_rebalanced"), 0U);
  EXPECT_GT(new_node.disk().GetUsedBytes(), 4 * kMiB);

  ASSERT_TRUE(cluster.RunUntilHealthy());
  cluster.nodes()[0]->Crash();
  cluster.nodes()[1]->Crash();
  Client& reader = cluster.AddClient();
  for (int index = 0; index < kFileCount; ++index) {
    ASSERT_OK_AND_ASSIGN(const std::string content,
                         simulator.Run(ReadFile(reader, fmt::format("/{}", index))));
    EXPECT_TRUE(content == make_content(index)) << "index=" << index;
  }
}

}  // namespace
}  // namespace epochfs
