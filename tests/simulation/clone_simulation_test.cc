#include "simulation/cluster_simulation.h"

namespace epochfs {
namespace {

constexpr size_t kDefaultSeedCount = 24;

TEST(CloneSimulationTest, ClonesKeepTheirDataAndReturnTheirSpace) {
  Simulator::TracePointCounts totals;
  const std::vector<uint64_t> seeds = GetTestSeeds(kDefaultSeedCount);
  for (const uint64_t seed : seeds) {
    ClusterSimulation simulation(seed);
    simulation.EnableClones();
    for (const auto& [name, count] : simulation.RunScenario()) totals[name] += count;
  }
  if (seeds.size() < kDefaultSeedCount) return;
  for (const char* name : {"clone.committed", "clone.refused", "clone.shared", "clone.released"}) {
    fmt::print("trace_point {} {}\n", name, totals[name]);
    EXPECT_GT(totals[name], 0) << "trace_point=" << name;
  }
}

}  // namespace
}  // namespace epochfs
