// The cache's share of a create: a negative lookup and an insertion in one of many directories.
#include <benchmark/benchmark.h>

#include <random>

#include "shard/keys.h"
#include "shard/store/partition_cache.h"

namespace epochfs {
namespace {

void InsertDirectoryEntries(benchmark::State& state) {
  const uint64_t directory_count = state.range(0);
  PartitionCache cache(kGiB);
  for (uint64_t owner = 0; owner < directory_count; ++owner) {
    cache.AddLoadedRange({Table::kDirectoryEntry, owner}, "", {}, /*is_end=*/true);
  }
  std::mt19937_64 random(1);
  for ([[maybe_unused]] auto iteration : state) {
    const Partition partition{Table::kDirectoryEntry, random() % directory_count};
    const std::string key = EncodeKey(random()) + "sample-000001.bam";
    cache.StartTransaction(/*flushed_offset=*/0);
    benchmark::DoNotOptimize(cache.Find(partition, key));
    cache.Write(partition, key, "inode and type");
    cache.Commit(/*write_offset=*/1);
  }
}
BENCHMARK(InsertDirectoryEntries)->Arg(1)->Arg(512)->Iterations(200'000);

void ScanDirectory(benchmark::State& state) {
  constexpr Partition kPartition{Table::kDirectoryEntry};
  PartitionCache cache(kGiB);
  cache.AddLoadedRange(kPartition, "", {}, /*is_end=*/true);
  std::mt19937_64 random(1);
  for (int64_t count = 0; count < state.range(0); ++count) {
    cache.Write(kPartition, EncodeKey(random()) + "sample-000001.bam", "inode and type");
    cache.Commit(/*write_offset=*/1);
  }
  uint64_t write_offset = 0;
  for ([[maybe_unused]] auto iteration : state) {
    cache.Scan(
        kPartition, "", [](std::string_view key, std::string_view) { return key.back() != 0; },
        write_offset);
  }
}
BENCHMARK(ScanDirectory)->Arg(200'000)->Iterations(10)->Unit(benchmark::kMillisecond);

// Reports the longest insertion while the cache grows, which is the longest rehash.
void InsertInodes(benchmark::State& state) {
  PartitionCache cache(4 * kGiB);
  uint64_t inode = 0;
  Duration longest_duration{};
  for ([[maybe_unused]] auto iteration : state) {
    const auto start_time = std::chrono::steady_clock::now();
    cache.AddLoadedKey({Table::kInode, ++inode}, "", "attributes");
    longest_duration = std::max(longest_duration, std::chrono::steady_clock::now() - start_time);
  }
  state.counters["longest_ms"] = 1000 * ToSeconds(longest_duration);
}
BENCHMARK(InsertInodes)->Iterations(4'000'000);

}  // namespace
}  // namespace epochfs

BENCHMARK_MAIN();
