#include "simulation/cluster_simulation.h"

namespace epochfs {
namespace {

// Every directory with two entries splits, one entry at a time.
TEST(DirectorySplitSimulationTest, InvariantsHoldUnderRandomFaults) {
  uint64_t split_count = 0;
  for (const uint64_t seed : GetTestSeeds(30)) {
    ClusterSimulation simulation(seed,
                                 {.max_entry_count = 2, .batch_entry_count = 1, .window = 10ms});
    split_count += simulation.RunScenario()["split.finished"];
  }
  EXPECT_GT(split_count, 0);
}

}  // namespace
}  // namespace epochfs
