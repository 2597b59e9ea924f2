#include "stream/group_affinity.h"

#include <gtest/gtest.h>

#include "support/simulation/simulator.h"

namespace epochfs {
namespace {

constexpr size_t kNodeCount = 600;

TEST(GroupAffinityTest, OnlyConsecutiveSmallFilesShareAGroup) {
  Simulator simulator;
  GroupAffinity affinity(simulator.driver());
  const uint64_t seed = affinity.TakeSeed(kNodeCount);
  ASSERT_NE(seed, 0);
  EXPECT_EQ(affinity.TakeSeed(kNodeCount), 0) << "a concurrent file may be large";
  affinity.AddWrittenBytes(8 * kKiB);
  EXPECT_EQ(affinity.TakeSeed(kNodeCount), seed);
  affinity.AddWrittenBytes(1 * kMiB);
  EXPECT_NE(affinity.TakeSeed(kNodeCount), seed);
}

}  // namespace
}  // namespace epochfs
