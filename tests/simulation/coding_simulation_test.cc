// The whole cluster under random faults, while it codes segments.
#include <gtest/gtest.h>

#include "simulation/cluster_simulation.h"

namespace epochfs {
namespace {

constexpr size_t kDefaultSeedCount = 24;
constexpr std::array<size_t, 5> kNodeCounts = {6, 6, 8, 8, 11};  // 3+2, 4+2 and 6+3.

void RunSeeds(bool should_change_membership) {
  Simulator::TracePointCounts totals;
  const std::vector<uint64_t> seeds =
      GetTestSeeds(should_change_membership ? kDefaultSeedCount / 2 : kDefaultSeedCount);
  for (const uint64_t seed : seeds) {
    ClusterSimulation simulation(seed, {}, kNodeCounts[seed / 2 % kNodeCounts.size()]);
    simulation.EnableCoding();
    if (seed % 3 == 1) simulation.EnableClones();
    if (should_change_membership) simulation.EnableMembershipChanges();
    for (const auto& [name, count] : simulation.RunScenario()) totals[name] += count;
  }
  for (const auto& [name, count] : totals) fmt::print("trace_point {} {}\n", name, count);
  if (seeds.size() < kDefaultSeedCount / 2) return;
  for (const char* name : {"coding.attempt_aborted", "coding.replicas_released",
                           "storage.fragment_decoded", "stream.fragment_decoded"})
    EXPECT_GT(totals[name], 0) << "trace_point=" << name;
}

TEST(CodingSimulationTest, InvariantsHoldUnderRandomFaults) {
  RunSeeds(/*should_change_membership=*/false);
}

TEST(CodingSimulationTest, InvariantsHoldWhileGroupsMove) {
  RunSeeds(/*should_change_membership=*/true);
}

}  // namespace

}  // namespace epochfs
