// The work that coding adds to nodes that serve clients. See journal/coding-beside-writers.md.
#include "base/metrics.h"
#include "unit/coding/coding_fixture.h"

namespace epochfs {
namespace {

double GetMetric(const std::string& name) { return GetMetricTotals()["epochfs_storage_" + name]; }

// Keeps every node busy with files that are too small to be coded.
Task<> WriteSmallFiles(CodingFixture& fixture) {
  Client& client = fixture.DrawClient();
  for (uint64_t index = 0;; ++index) {
    EXPECT_OK(co_await WriteFile(client, fmt::format("/small-{}", index), "content"));
    co_await fixture.simulator().driver().Sleep(50ms);
  }
}

TEST(CodingLoadTest, OnlyOneReplicaIsRead) {
  CodingFixture fixture;
  fixture.AddFile(8 * kMiB);
  const double initial_bytes = GetMetric("disk_read_bytes_total");
  ASSERT_OK(fixture.SetCoding(true));
  ASSERT_NO_FATAL_FAILURE(fixture.RunUntilTracePoint("coding.attempt_committed"));
  EXPECT_LT(GetMetric("disk_read_bytes_total") - initial_bytes, 9 * kMiB);
}

// 556 files/s of 1 MB on 600 nodes are 0.9 MiB/s for each.
TEST(CodingLoadTest, BusyNodesEncodeSlowlyButKeepUpWithTheDesignRate) {
  constexpr size_t kNodeCount = 24;
  constexpr size_t kFileCount = 14 * kNodeCount;
  CodingFixture fixture(kNodeCount);
  ASSERT_OK(fixture.SetCoding(true, /*delay_seconds=*/86400));
  const std::string content = fixture.DrawContent(kMiB);
  for (size_t index = 0; index < kFileCount; ++index) {
    const std::string path = fmt::format("/large-{}", index);
    ASSERT_OK(fixture.simulator().Run(WriteFile(fixture.DrawClient(), path, content)));
  }
  TaskScope writer;
  writer.Spawn(WriteSmallFiles(fixture));
  fixture.simulator().RunFor(10s);
  ASSERT_OK(fixture.SetCoding(true));
  ASSERT_NO_FATAL_FAILURE(fixture.RunUntilTracePoint("coding.attempt_started"));
  const auto measure_mib_per_node_second = [&simulator = fixture.simulator()](Duration duration) {
    const uint64_t initial_count = simulator.GetTracePointCount("coding.attempt_committed");
    simulator.RunFor(duration);
    const uint64_t count = simulator.GetTracePointCount("coding.attempt_committed") - initial_count;
    return static_cast<double>(count) / kNodeCount / ToSeconds(duration);
  };
  const double initial_rate = measure_mib_per_node_second(3s);
  EXPECT_GT(initial_rate, 1.1);
  EXPECT_LT(initial_rate, 2.2);
  const double sustained_rate = measure_mib_per_node_second(6s);
  EXPECT_GT(sustained_rate, 1.0);
  EXPECT_LT(sustained_rate, 1.3);
}

TEST(CodingLoadTest, ContainersAreNotCompactedWhileTheirSegmentsAreCodedOneByOne) {
  CodingFixture fixture(6, {.quota_bytes = 2 * kGiB});
  ASSERT_OK(fixture.SetCoding(true, /*delay_seconds=*/150));
  for (int index = 0; index < 24; ++index) {
    fixture.AddFile(kMiB);
    fixture.simulator().RunFor(3s);
  }
  const double initial_bytes = GetMetric("compacted_bytes_total");
  ASSERT_TRUE(fixture.RunUntil(
      [&] { return fixture.simulator().GetTracePointCount("coding.replicas_released") == 24; },
      5min));
  fixture.ExpectNoGarbage();
  EXPECT_LT(GetMetric("compacted_bytes_total") - initial_bytes, kMiB);
}

TEST(CodingLoadTest, CompactionAfterCodingIsSlowOnlyWhileClientsWrite) {
  constexpr size_t kNodeCount = 6;
  constexpr size_t kFileCount = 48;
  constexpr size_t kReplicatedFileSize = 512 * kKiB;
  CodingFixture fixture(kNodeCount, {.quota_bytes = 8 * kGiB});
  for (size_t index = 0; index < kFileCount; ++index) {
    fixture.AddFile(kMiB);
    fixture.AddFile(kReplicatedFileSize);
  }
  const double initial_bytes = GetMetric("compacted_bytes_total");
  const auto get_compacted_bytes = [&] {
    return GetMetric("compacted_bytes_total") - initial_bytes;
  };
  ASSERT_OK(fixture.SetCoding(true, /*delay_seconds=*/0, /*min_size_bytes=*/kMiB));
  fixture.simulator().RunFor(50s);
  {
    TaskScope writer;
    writer.Spawn(WriteSmallFiles(fixture));
    ASSERT_TRUE(fixture.RunUntil([&] { return get_compacted_bytes() > kMiB; }));
    fixture.simulator().RunFor(4s);
    EXPECT_LT(get_compacted_bytes(), kNodeCount * 4 * kMiB);
  }
  fixture.simulator().RunFor(11s);
  EXPECT_GE(get_compacted_bytes(), kFileCount * kReplicatedFileSize * kReplicaCount);
  fixture.ExpectFilesIntact();
}

}  // namespace
}  // namespace epochfs
