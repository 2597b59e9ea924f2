// Bursts of calls that each need a page of one inode's extents or entries.
#include "base/metrics.h"
#include "client/snapshots/node_queries.h"
#include "support/snapshot_admin.h"
#include "unit/client/client_fixture.h"

namespace epochfs {
namespace {

constexpr size_t kCallCount = 1000;
constexpr double kMaxQueryCount = 100;

// The parameter is the path of the root directory, which is live or in a snapshot.
class PageQueryTest : public ClientTest, public testing::WithParamInterface<std::string> {
 protected:
  static double GetQueryCount() { return GetMetricTotals()["epochfs_metadata_queries_total"]; }

  SnapshotAdmin admin_{cluster_};
};

TEST_P(PageQueryTest, ConcurrentReadsShareTheirPages) {
  simulator_.Run([&]() -> Task<> {
    constexpr uint64_t kInterval = 5;
    CO_ASSERT_OK_AND_ASSIGN(const FileHandle file,
                            co_await OpenFileHandle(first_, "/file", O_RDWR | O_CREAT));
    // Descending offsets keep the extents from coalescing.
    for (uint64_t offset = kCallCount * kInterval; offset-- > 0;)
      CO_ASSERT_OK(co_await first_.Write(file, offset, Bytes::Copy(std::to_string(offset % 7))));
    CO_ASSERT_OK(first_.Close(file));
    CO_ASSERT_OK(co_await admin_.CreateSnapshot("daily"));
    CO_ASSERT_OK_AND_ASSIGN(const FileHandle reader,
                            co_await OpenFileHandle(second_, GetParam() + "file", O_RDONLY));
    const double initial_query_count = GetQueryCount();
    std::vector<Task<Result<std::string>>> reads;
    while (reads.size() < kCallCount)
      reads.push_back(ReadFile(second_, reader, reads.size() * kInterval, 1));
    const auto contents = co_await WaitForAll(std::move(reads));
    for (size_t index = 0; index < kCallCount; ++index)
      EXPECT_EQ(contents[index], std::to_string(index * kInterval % 7));
    EXPECT_LE(GetQueryCount() - initial_query_count, kMaxQueryCount);
  });
}

TEST_P(PageQueryTest, ConcurrentListingsDoNotQueueBeforeOtherCalls) {
  simulator_.Run([&]() -> Task<> {
    CO_ASSERT_OK(co_await WriteFile(first_, "/file", "content"));
    CO_ASSERT_OK(co_await admin_.CreateSnapshot("daily"));
    CO_ASSERT_OK_AND_ASSIGN(const FoundNode root, co_await ResolveNode(second_, {}, GetParam()));
    size_t finished_count = 0;
    TaskScope listings;
    for (size_t index = 0; index < kCallCount; ++index) {
      listings.Spawn([&]() -> Task<> {
        const auto page = co_await ReadNodeDirectory(second_, {}, root.node, /*cookie=*/0,
                                                     /*should_prefetch=*/false);
        EXPECT_EQ(page.value().entries.size(), 1);
        ++finished_count;
      });
    }
    CO_ASSERT_OK(co_await StatPath(second_, "/file"));
    CO_ASSERT_OK(co_await second_.GetSpaceUsage());
    EXPECT_LE(finished_count, kCallCount / 4);
    co_await listings.Join();
  });
}

INSTANTIATE_TEST_SUITE_P(LiveAndSnapshot, PageQueryTest,
                         testing::Values("/", "/.snapshots/daily/"));

}  // namespace
}  // namespace epochfs
