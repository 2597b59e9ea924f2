#include "fuse/cache/size_set.h"

#include <gtest/gtest.h>

#include <random>
#include <set>

namespace epochfs::fuse {
namespace {

constexpr uint64_t kSizeLimit = 100;

// Applies `step_count` random operations, and calls `check` with each size after each of them.
template <typename Check>
void CompareWithModel(uint64_t seed, int step_count, Check check) {
  std::mt19937_64 random(seed);
  SizeSet sizes;
  std::set<uint64_t> model;
  for (int step = 0; step < step_count; ++step) {
    const uint64_t size = random() % kSizeLimit;
    if (random() % 20 == 0) {
      sizes.RaiseTo(size);
      const size_t removed_count = std::erase_if(model, [&](auto other) { return other < size; });
      if (removed_count > 0 || model.empty()) model.insert(size);
      EXPECT_FALSE(sizes.HasValueBelow(size));
    } else {
      sizes.Add(size);
      model.insert(size);
      EXPECT_TRUE(sizes.HasValueBelow(size + 1));
    }
    for (uint64_t other = 0; other < kSizeLimit; ++other) {
      check(sizes.Contains(other), model.contains(other));
    }
  }
}

TEST(SizeSetTest, IsExactForFewValues) {
  for (uint64_t seed = 0; seed < 100; ++seed) {
    CompareWithModel(seed, 16, [](bool actual, bool expected) { EXPECT_EQ(actual, expected); });
  }
}

TEST(SizeSetTest, NeverLosesAValue) {
  for (uint64_t seed = 0; seed < 20; ++seed) {
    CompareWithModel(seed, 300, [](bool actual, bool expected) { EXPECT_GE(actual, expected); });
  }
}

}  // namespace
}  // namespace epochfs::fuse
