#include "bench/results/histogram.h"

#include <gtest/gtest.h>

#include "bench/results/bench_result.h"
#include "support/assertions.h"

namespace epochfs::bench {
namespace {

TEST(HistogramTest, QuantileIsLessThanOnePercentAboveTheSample) {
  for (Duration latency = 1ns; latency < 1h; latency += latency / 7 + 1ns) {
    Histogram histogram;
    histogram.Record(latency);
    histogram.Record(2h);
    EXPECT_GE(histogram.GetQuantile(0.5), latency);
    EXPECT_LE(histogram.GetQuantile(0.5), latency + latency / 100);
    EXPECT_EQ(histogram.GetQuantile(1), 2h);
  }
}

TEST(HistogramTest, MergingSerializedPartsEqualsRecordingEverySample) {
  Histogram expected;
  PartResult total;
  for (int part_index = 1; part_index <= 3; ++part_index) {
    PartResult part{.write = {.file_count = 1000, .seconds = 10.0 + part_index}};
    for (int index = 0; index < 1000; ++index) {
      part.write.latency.Record(index * part_index * 10us);
      expected.Record(index * part_index * 10us);
    }
    const Result<PartResult> parsed = ParsePartResult(SerializePartResult(part));
    ASSERT_OK(parsed);
    total.Merge(*parsed);
  }
  EXPECT_EQ(total.write.latency.bucket_counts(), expected.bucket_counts());
  EXPECT_EQ(total.write.latency.max(), expected.max());
  EXPECT_EQ(total.write.file_count, 3000U);
  EXPECT_EQ(total.write.seconds, 13);
  EXPECT_ERROR(ParsePartResult("{\"version\": 3}"), ErrorCode::kCorrupt);
}

}  // namespace
}  // namespace epochfs::bench
