#include "client/cache/reclaimable_cache.h"

#include <gtest/gtest.h>
#include <sys/mman.h>
#include <sys/syscall.h>

#include <fstream>
#include <random>

#include "support/simulation/simulator.h"

namespace epochfs {
namespace {

constexpr uint64_t kCapacity = 64 * kMiB;
constexpr uint64_t kBlockSize = 100'000;

// Makes the kernel take every reclaimable page of this process, as memory pressure would.
void ReclaimPages() {
  std::ifstream mappings("/proc/self/maps");
  for (std::string line; std::getline(mappings, line);) {
    if (!line.contains(" rw-p 00000000 00:00 0")) continue;
    const uintptr_t begin = std::stoull(line, nullptr, 16);
    const uintptr_t end = std::stoull(line.substr(line.find('-') + 1), nullptr, 16);
    syscall(SYS_madvise, begin, end - begin, MADV_PAGEOUT);
  }
}

// Each file is one segment.
class ReclaimableCacheTest : public testing::Test {
 protected:
  ReclaimableCacheTest() {
    // Pages of zeros, pages with one other byte, and random pages.
    for (size_t offset = 0; offset < pattern_.size(); ++offset) {
      if (offset / 10'000 % 3 == 0 || offset % 9973 == 0)
        pattern_[offset] = static_cast<char>(generator_());
    }
  }

  // Returns the bytes from `offset` to the end of its block.
  std::string_view GetContent(uint64_t segment_id, uint64_t offset) const {
    const size_t pattern_offset = (segment_id * 7919 + offset / kBlockSize * 31) % kBlockSize;
    return std::string_view(pattern_)
        .substr(pattern_offset, kBlockSize)
        .substr(offset % kBlockSize);
  }

  void OfferFile(uint64_t segment_id, uint64_t block_count) {
    for (uint64_t offset = 0; offset < block_count * kBlockSize; offset += kBlockSize) {
      cache_.OfferBlock({segment_id, offset}, GetContent(segment_id, offset),
                        block_count * kBlockSize, /*is_reread=*/false);
    }
    simulator_.RunFor(1s);  // Lets the prefaulted buffers arrive.
    EXPECT_LE(cache_.size_bytes(), kCapacity);
  }

  // Verifies whatever the cache returns, and returns the number of complete blocks.
  uint64_t CountCachedBlocks(uint64_t segment_id, uint64_t block_count) {
    uint64_t cached_count = 0;
    for (uint64_t index = 0; index < block_count; ++index) {
      const uint64_t end_offset = (index + 1) * kBlockSize;
      for (uint64_t offset = index * kBlockSize; offset < end_offset;) {
        const Bytes data = cache_.CopyPrefix(
            {segment_id, offset}, std::min(end_offset - offset, 1 + generator_() % kBlockSize));
        if (data.empty()) break;
        EXPECT_TRUE(GetContent(segment_id, offset).starts_with(data.view())) << "offset=" << offset;
        offset += data.size();
        if (offset == end_offset) ++cached_count;
      }
    }
    return cached_count;
  }

  std::mt19937_64 generator_{1};
  std::string pattern_ = std::string(2 * kBlockSize, '\0');
  Simulator simulator_;
  ReclaimableCache cache_{simulator_.driver(), kCapacity, /*large_file_size=*/kMiB};
};

TEST_F(ReclaimableCacheTest, AdmitsASmallFileAtItsSecondRead) {
  OfferFile(1, 10);
  EXPECT_EQ(cache_.size_bytes(), 0U);
  OfferFile(1, 10);
  EXPECT_EQ(CountCachedBlocks(1, 10), 10U);
}

TEST_F(ReclaimableCacheTest, AdmitsALargeFileAtItsFirstReadIfItFits) {
  OfferFile(1, 700);
  EXPECT_EQ(cache_.size_bytes(), 0U);
  OfferFile(2, 600);
  EXPECT_EQ(CountCachedBlocks(2, 600), 600U);
}

TEST_F(ReclaimableCacheTest, ExportedRangeGivesItsContentOrNothing) {
  const auto export_block = [&](uint64_t segment_id) {
    OfferFile(segment_id, 100);
    CachedRange range = cache_.ExportPrefix({segment_id, 50 * kBlockSize}, kBlockSize).value();
    EXPECT_EQ(range.Read().value().view(), GetContent(segment_id, 50 * kBlockSize));
    return range;
  };
  const CachedRange evicted_range = export_block(1);
  for (uint64_t segment_id = 2; segment_id < 20; ++segment_id) {
    OfferFile(segment_id, 100);
    CountCachedBlocks(segment_id, 100);
  }
  EXPECT_FALSE(evicted_range.Read());
  const CachedRange reclaimed_range = export_block(20);
  ReclaimPages();
  if (const std::optional<Bytes> data = reclaimed_range.Read())
    EXPECT_EQ(data->view(), GetContent(20, 50 * kBlockSize));
}

TEST_F(ReclaimableCacheTest, ScanReusesItsMemory) {
  for (uint64_t segment_id = 1; segment_id <= 50; ++segment_id) OfferFile(segment_id, 30);
  EXPECT_LE(cache_.size_bytes(), 3 * ReclaimableBuffer::kCapacity);
}

TEST_F(ReclaimableCacheTest, ScanDoesNotEvictARereadFile) {
  OfferFile(1, 400);
  ASSERT_EQ(CountCachedBlocks(1, 400), 400U);
  for (uint64_t segment_id = 2; segment_id <= 5; ++segment_id) OfferFile(segment_id, 400);
  EXPECT_EQ(CountCachedBlocks(1, 400), 400U);
}

TEST_F(ReclaimableCacheTest, ReclaimedPagesAreMisses) {
  OfferFile(1, 400);
  ReclaimPages();
  EXPECT_LT(CountCachedBlocks(1, 400), 200U);
  EXPECT_LT(cache_.size_bytes(), 200 * kBlockSize);
  OfferFile(1, 400);
  EXPECT_EQ(CountCachedBlocks(1, 400), 400U);
}

TEST_F(ReclaimableCacheTest, ReturnsOnlyStoredBytesUnderEvictionAndReclaim) {
  uint64_t hit_count = 0;
  for (int step = 0; step < 200; ++step) {
    OfferFile(generator_() % 30, generator_() % 100);
    if (generator_() % 25 == 0) ReclaimPages();
    hit_count += CountCachedBlocks(generator_() % 30, 100);
  }
  EXPECT_GT(hit_count, 0U);
}

}  // namespace
}  // namespace epochfs
