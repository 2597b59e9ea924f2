#include "simulation/cluster_simulation.h"

namespace epochfs {
namespace {

TEST(ShardAdditionSimulationTest, InvariantsHoldUnderRandomFaults) {
  for (const uint64_t seed : GetTestSeeds(20)) {
    constexpr DirectorySplitOptions kFrequentSplits{.max_entry_count = 2, .window = 10ms};
    ClusterSimulation simulation(seed, seed % 4 == 3 ? kFrequentSplits : DirectorySplitOptions());
    simulation.EnableShardAdditions();
    EXPECT_GT(simulation.RunScenario()["shard_addition.cursors_stored"], 0);
  }
}

}  // namespace
}  // namespace epochfs
