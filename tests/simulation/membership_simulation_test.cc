#include "simulation/cluster_simulation.h"

namespace epochfs {
namespace {

constexpr size_t kDefaultSeedCount = 28;

TEST(MembershipSimulationTest, InvariantsHoldUnderRandomFaults) {
  Simulator::TracePointCounts totals;
  const std::vector<uint64_t> seeds = GetTestSeeds(kDefaultSeedCount);
  for (const uint64_t seed : seeds) {
    ClusterSimulation simulation(seed);
    simulation.EnableMembershipChanges();
    for (const auto& [name, count] : simulation.RunScenario()) totals[name] += count;
  }
  for (const auto& [name, count] : totals) fmt::print("trace_point {} {}\n", name, count);
  if (seeds.size() < kDefaultSeedCount) return;
  for (const char* name : {"fault.availability_checked", "map.former_member_reinstated",
                           "map.group_rebalanced", "map.group_reactivated"}) {
    EXPECT_GT(totals[name], 0) << "trace_point=" << name;
  }
}

}  // namespace
}  // namespace epochfs
