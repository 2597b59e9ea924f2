#include "stream/extent_map.h"

#include <gtest/gtest.h>

#include "support/simulation/random_source.h"

namespace epochfs {
namespace {

pb::Extent MakeExtent(uint64_t offset, uint64_t length, uint64_t segment_id,
                      uint64_t segment_offset) {
  pb::Extent extent;
  extent.set_offset(offset);
  extent.set_length(length);
  extent.set_segment_id(segment_id);
  extent.set_segment_offset(segment_offset);
  return extent;
}

// The segment id and segment offset of each logical byte; zeros for a hole.
using ByteLocations = std::vector<std::pair<uint64_t, uint64_t>>;

void ApplyExtent(const pb::Extent& extent, ByteLocations& locations) {
  for (uint64_t index = 0; index < extent.length(); ++index) {
    locations.at(extent.offset() + index) = {extent.segment_id(), extent.segment_offset() + index};
  }
}

TEST(ExtentMapTest, CoalescesSequentialAppends) {
  ExtentMap map;
  for (uint64_t offset = 0; offset < 1000; offset += 10)
    map.Insert(MakeExtent(offset, 10, 1, offset));
  EXPECT_EQ(map.extent_count(), 1U);
  const std::vector<pb::Extent> range = map.FindRange(995, 100);
  ASSERT_EQ(range.size(), 1U);
  EXPECT_EQ(range[0].SerializeAsString(), MakeExtent(995, 5, 1, 995).SerializeAsString());
}

TEST(ExtentMapTest, MatchesPerByteModel) {
  constexpr uint64_t kSize = 256;
  RandomSource random(1);
  ExtentMap map;
  ByteLocations expected(kSize);
  for (int step = 0; step < 5000; ++step) {
    const uint64_t offset = random.DrawInteger(kSize - 32);
    const uint64_t length = random.DrawInteger(32);
    if (random.DrawBoolean(0.8)) {
      const pb::Extent extent =
          MakeExtent(offset, length, 1 + random.DrawInteger(2), offset + random.DrawInteger(2));
      map.Insert(extent);
      ApplyExtent(extent, expected);
    } else if (random.DrawBoolean(0.9)) {
      map.Erase(offset, length);
      std::fill_n(&expected[offset], length, ByteLocations::value_type());
    } else {
      map.Truncate(offset);
      expected.resize(offset);
      expected.resize(kSize);
    }
    ByteLocations actual(kSize);
    pb::Extent previous;
    for (const pb::Extent& extent : map.GetExtents()) {
      ASSERT_GE(extent.offset(), previous.offset() + previous.length());
      ASSERT_FALSE(TryCoalesceExtents(previous, extent));
      ApplyExtent(extent, actual);
      previous = extent;
    }
    ASSERT_EQ(actual, expected) << "step=" << step;
  }
}

}  // namespace
}  // namespace epochfs
