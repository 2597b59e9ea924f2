#include "stream/group_affinity.h"

#include <gtest/gtest.h>

#include <set>

#include "support/simulation/simulator.h"

namespace epochfs {
namespace {

constexpr size_t kNodeCount = 600;

TEST(GroupAffinityTest, OnlyConsecutiveSmallFilesShareAGroup) {
  Simulator simulator;
  GroupAffinity affinity(simulator.driver());
  const uint64_t seed = affinity.TakeSeed(kNodeCount);
  ASSERT_NE(seed, 0);
  EXPECT_NE(affinity.TakeSeed(kNodeCount), seed) << "a concurrent file may be large";
  affinity.AddWrittenBytes(8 * kKiB);
  EXPECT_EQ(affinity.TakeSeed(kNodeCount), seed);
  affinity.AddWrittenBytes(1 * kMiB);
  EXPECT_NE(affinity.TakeSeed(kNodeCount), seed);
}

TEST(GroupAffinityTest, ConcurrentSmallFilesReuseDistinctGroups) {
  Simulator simulator;
  GroupAffinity affinity(simulator.driver());
  const auto take_seeds = [&] {
    std::set<uint64_t> seeds;
    for (int index = 0; index < 4; ++index) seeds.insert(affinity.TakeSeed(kNodeCount));
    return seeds;
  };
  const std::set<uint64_t> seeds = take_seeds();
  EXPECT_EQ(seeds.size(), 4);
  EXPECT_FALSE(seeds.contains(0));
  EXPECT_EQ(affinity.TakeSeed(kNodeCount), 0);
  affinity.AddWrittenBytes(8 * kKiB);
  EXPECT_EQ(take_seeds(), seeds);
  affinity.AddWrittenBytes(1 * kMiB);
  for (const uint64_t seed : take_seeds()) EXPECT_FALSE(seeds.contains(seed));
}

TEST(GroupAffinityTest, SlowWriterKeepsItsGroupFor16MiB) {
  Simulator simulator;
  GroupAffinity affinity(simulator.driver());
  const uint64_t seed = affinity.TakeSeed(kNodeCount);
  uint64_t written_bytes = 0;
  do {
    affinity.AddWrittenBytes(512 * kKiB);
    written_bytes += 512 * kKiB;
    simulator.RunFor(2s);
  } while (affinity.TakeSeed(kNodeCount) == seed);
  EXPECT_EQ(written_bytes, 16 * kMiB);
}

TEST(GroupAffinityTest, BurstOfMediumFilesChangesTheGroupEveryMiB) {
  Simulator simulator;
  GroupAffinity affinity(simulator.driver());
  std::set<uint64_t> seeds;
  for (int index = 0; index < 16; ++index) {
    seeds.insert(affinity.TakeSeed(kNodeCount));
    affinity.AddWrittenBytes(256 * kKiB);
    simulator.RunFor(10ms);
  }
  EXPECT_EQ(seeds.size(), 4);
}

}  // namespace
}  // namespace epochfs
