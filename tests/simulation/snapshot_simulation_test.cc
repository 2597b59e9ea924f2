#include "simulation/cluster_simulation.h"

namespace epochfs {
namespace {

constexpr size_t kDefaultSeedCount = 30;
constexpr std::array<uint64_t, 4> kDirectedSeeds = {2, 5, 8, 11};  // Each selects three shards.

TEST(SnapshotSimulationTest, InvariantsHoldUnderRandomFaults) {
  constexpr DirectorySplitOptions kFrequentSplits{
      .max_entry_count = 2, .batch_entry_count = 1, .window = 10ms};
  Simulator::TracePointCounts totals;
  const std::vector<uint64_t> seeds = GetTestSeeds(kDefaultSeedCount);
  for (const uint64_t seed : seeds) {
    ClusterSimulation simulation(seed, seed % 4 == 1 ? kFrequentSplits : DirectorySplitOptions());
    simulation.EnableSnapshots();
    if (seed % 8 == 3) simulation.EnableShardAdditions();
    if (seed % 5 == 2) simulation.EnableCoding();
    if (seed % 5 == 4) simulation.EnableClones();
    for (const auto& [name, count] : simulation.RunScenario()) totals[name] += count;
  }
  for (const auto& [name, count] : totals) {
    if (name.contains("snapshot")) fmt::print("trace_point {} {}\n", name, count);
  }
  if (seeds.size() < kDefaultSeedCount) return;
  EXPECT_GT(totals["snapshot.round_expired"], 0);
  // Random faults let a round expire so rarely that any change of timing can miss the minimum.
  for (const uint64_t seed : kDirectedSeeds) {
    constexpr const char* kTracePoint = "snapshot.round_expired";
    ClusterSimulation simulation(seed);
    simulation.EnableSnapshots();
    const uint64_t count = simulation.RunDirectedScenario(
        &FaultInjector::PauseAuthorityDuringFreeze, kTracePoint)[kTracePoint];
    EXPECT_GT(count, 0) << "directed scenario with seed=" << seed;
    totals[kTracePoint] += count;
  }
  for (const char* name : {"snapshot.attempt_failed", "snapshot.round_expired",
                           "snapshot.batch_purged", "workload.snapshot_verified"}) {
    EXPECT_GT(totals[name], seeds.size() / 10) << "trace_point=" << name;
  }
}

}  // namespace
}  // namespace epochfs
