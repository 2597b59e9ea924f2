#include "protocol/lost_ranges.h"

#include <gtest/gtest.h>

#include <random>

namespace epochfs {
namespace {

TEST(LostRangesTest, JoinCoversEveryRangeAndOnlyTheSmallestGaps) {
  constexpr int kExcessCount = 1000;
  std::mt19937_64 generator(1);  // NOLINT(cert-msc32-c,cert-msc51-cpp)
  std::vector<uint64_t> gaps(kMaxLostRangeCount - 1, 100);
  gaps.insert(gaps.end(), kExcessCount / 2, 100);
  gaps.insert(gaps.end(), kExcessCount / 2, 7);
  std::ranges::shuffle(gaps, generator);
  std::vector<LostRange> ranges = {{0, 1}};
  for (const uint64_t gap : gaps)
    ranges.push_back({ranges.back().end_offset + gap, ranges.back().end_offset + gap + 1});
  std::vector<LostRange> joined_ranges = ranges;
  joined_ranges.insert(joined_ranges.end(), ranges.begin(), ranges.end());
  std::ranges::shuffle(joined_ranges, generator);

  JoinLostRanges(joined_ranges);
  joined_ranges = DecodeLostRanges(EncodeLostRanges(joined_ranges), UINT64_MAX);
  ASSERT_EQ(joined_ranges.size(), kMaxLostRangeCount);
  uint64_t byte_count = 0;
  for (const LostRange& range : joined_ranges) byte_count += range.end_offset - range.offset;
  EXPECT_EQ(byte_count, ranges.size() + (kExcessCount / 2 * 107));
  for (const LostRange& range : ranges) {
    const auto next = std::ranges::upper_bound(joined_ranges, range.offset, {}, &LostRange::offset);
    EXPECT_GE(std::prev(next)->end_offset, range.end_offset);
  }
}

TEST(LostRangesTest, RequestWithoutBoundsHasOneRangeWithinTheFile) {
  pb::AttributeChanges changes;
  changes.set_lost_offset(10);
  changes.set_lost_length(UINT64_MAX);
  const std::vector<LostRange> ranges = DecodeLostRanges(changes, /*file_size=*/50);
  ASSERT_EQ(ranges.size(), 1);
  EXPECT_EQ(ranges[0].offset, 10);
  EXPECT_EQ(ranges[0].end_offset, 50);
  EXPECT_TRUE(DecodeLostRanges(changes, /*file_size=*/10).empty());
}

}  // namespace
}  // namespace epochfs
