#include <gmock/gmock.h>

#include "base/bytes.h"
#include "base/checksum.h"
#include "base/generational_map.h"
#include "base/metrics.h"
#include "base/result.h"

namespace epochfs {
namespace {

using testing::HasSubstr;

TEST(GenerationalMapTest, KeepsTheLatestValuesOfRecentKeys) {
  GenerationalMap<int, int, 2> map;
  for (const int key : {1, 2, 3, 4, 5}) map.Store(key, key);
  map.Store(3, 30);
  EXPECT_EQ(map.Find(2), std::nullopt);
  EXPECT_EQ(map.Find(4), 4);
  EXPECT_EQ(map.Extract(3), 30);
  EXPECT_EQ(map.Find(3), std::nullopt);
}

TEST(BytesTest, SliceKeepsItsBufferAlive) {
  const Bytes slice = Bytes::Copy("0123456789").Slice(2, 3);
  EXPECT_EQ(slice.view(), "234");
  EXPECT_EQ(Bytes::FromString("short").Slice(3, 100).view(), "rt");
}

TEST(BytesTest, ConcatenateCopiesOnlySeveralBuffers) {
  const Bytes first = Bytes::Copy("ab");
  EXPECT_EQ(Concatenate({first}).data(), first.data());
  EXPECT_EQ(Concatenate({first, Bytes(), Bytes::Copy("cd")}).view(), "abcd");
  EXPECT_TRUE(Concatenate({}).empty());
}

TEST(BytesTest, MutableBytesHasTheRequestedAlignment) {
  const MutableBytes buffer(100, 4096);
  EXPECT_EQ(reinterpret_cast<uintptr_t>(buffer.data()) % 4096, 0);
  EXPECT_EQ(buffer.Share().size(), 100);
}

TEST(ChecksumTest, MatchesTheStandardCheckValue) {
  EXPECT_EQ(ComputeCrc32c("123456789"), 0xE3069283);
  EXPECT_EQ(ComputeCrc32c("6789", ComputeCrc32c("12345")), 0xE3069283);
  EXPECT_EQ(ComputeCrc32c({}), 0);
}

TEST(ResultTest, ConvertsBetweenErrnoAndErrorCode) {
  for (const int error_number : {ENOENT, EACCES, ENOSPC, ENOTEMPTY, EIO}) {
    EXPECT_EQ(ToErrno(MakeSystemError(error_number, "open").error().code), error_number);
  }
  EXPECT_EQ(MakeSystemError(EDQUOT, "write").error().code, ErrorCode::kNoSpace);
  EXPECT_EQ(MakeSystemError(ENOENT, "open").error().message, "open: No such file or directory");
  EXPECT_EQ(ToErrno(ErrorCode::kBlocklisted), EIO);
}

TEST(MetricsTest, SerializesLabeledValues) {
  Counter("test_calls_total", "Calls.", {"pool", "data"}).Increment(2);
  Counter("test_calls_total", "Calls.", {"pool", "feed"}).Increment();
  const Gauge gauge("test_queue_length", "Length.");
  gauge.Set(5);
  gauge.Add(-2);
  LatencyHistogram("test_latency_seconds", "Latency.").Observe(1ms);

  const std::string text = SerializeMetrics();
  EXPECT_THAT(text, HasSubstr("test_calls_total{pool=\"data\"} 2"));
  EXPECT_THAT(text, HasSubstr("test_calls_total{pool=\"feed\"} 1"));
  EXPECT_THAT(text, HasSubstr("test_queue_length 3"));
  EXPECT_THAT(text, HasSubstr("test_latency_seconds_count 1"));
}

}  // namespace
}  // namespace epochfs
