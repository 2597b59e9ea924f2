#include "simulation/cluster_simulation.h"

namespace epochfs {
namespace {

TEST(ShardAdditionSimulationTest, InvariantsHoldUnderRandomFaults) {
  for (const uint64_t seed : GetTestSeeds(20)) {
    ClusterSimulation simulation(seed);
    simulation.EnableShardAdditions();
    EXPECT_GT(simulation.RunScenario()["shard_addition.cursors_stored"], 0);
  }
}

}  // namespace
}  // namespace epochfs
