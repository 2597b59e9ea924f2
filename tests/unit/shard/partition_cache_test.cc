#include "shard/store/partition_cache.h"

#include <gtest/gtest.h>

#include "shard/keys.h"

namespace epochfs {
namespace {

constexpr Partition kPartition{Table::kDirectoryEntry, 1};

void RunEvictions(PartitionCache& cache, uint64_t flushed_offset) {
  for (int count = 0; count < 10; ++count) cache.StartTransaction(flushed_offset);
}

TEST(PartitionCacheTest, KeepsADeletionUntilItIsFlushed) {
  PartitionCache cache(/*budget_bytes=*/0);
  cache.AddLoadedRange(kPartition, "", {{"a", "1"}, {"b", "2"}, {"c", "3"}}, /*is_end=*/true);
  cache.Write(kPartition, "b", std::nullopt);
  cache.Commit(/*write_offset=*/10);
  RunEvictions(cache, /*flushed_offset=*/9);
  const auto lookup = cache.Find(kPartition, "b");
  ASSERT_TRUE(lookup);
  EXPECT_EQ(lookup->value, std::nullopt);
  EXPECT_EQ(lookup->write_offset, 10);
  RunEvictions(cache, /*flushed_offset=*/10);
  EXPECT_EQ(cache.size_bytes(), 0);
}

TEST(PartitionCacheTest, SlowDiskReadDoesNotUndoALaterWrite) {
  PartitionCache cache(/*budget_bytes=*/0);
  cache.Write(kPartition, "a", "new");
  cache.Commit(/*write_offset=*/10);
  cache.StartTransaction(/*flushed_offset=*/0);
  const PartitionCache::Pin pin(cache, /*flushed_offset=*/0);
  RunEvictions(cache, /*flushed_offset=*/10);
  cache.AddLoadedRange(kPartition, "", {{"a", "old"}}, /*is_end=*/true);
  EXPECT_EQ(cache.Find(kPartition, "a")->value, "new");
}

TEST(PartitionCacheTest, StaysWithinItsBudgetForAMillionKeysOfOnePartition) {
  constexpr uint64_t kBudget = 4 * kMiB;
  constexpr uint64_t kKeysPerFlush = 5000;
  PartitionCache cache(kBudget);
  cache.AddLoadedRange(kPartition, "", {}, /*is_end=*/true);
  for (uint64_t index = 0; index < 1'000'000; ++index) {
    cache.StartTransaction(index - index % kKeysPerFlush);
    cache.Write(kPartition, EncodeKey(index * 0x9e3779b97f4a7c15), "value");
    cache.Commit(index + 1);
    ASSERT_LT(cache.size_bytes(), kBudget + kBudget / 4);
  }
}

}  // namespace
}  // namespace epochfs
