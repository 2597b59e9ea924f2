#include "simulation/cluster_simulation.h"

namespace epochfs {
namespace {

// Every directory with two entries splits, one entry at a time.
TEST(DirectorySplitSimulationTest, InvariantsHoldUnderRandomFaults) {
  uint64_t split_count = 0;
  constexpr size_t kDefaultSeedCount = 30;
  const std::vector<uint64_t> seeds = GetTestSeeds(kDefaultSeedCount);
  for (const uint64_t seed : seeds) {
    ClusterSimulation simulation(seed,
                                 {.max_entry_count = 2, .batch_entry_count = 1, .window = 10ms});
    split_count += simulation.RunScenario()["split.finished"];
  }
  if (seeds.size() < kDefaultSeedCount) return;  // A seed may select a single shard.
  EXPECT_GT(split_count, 0);
}

}  // namespace
}  // namespace epochfs
