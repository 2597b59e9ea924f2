#include "storage/store/segment_defragmenter.h"

#include "unit/storage/store_fixture.h"

namespace epochfs {
namespace {

constexpr uint64_t kLogNumber = 2;  // Both segments are in the data pool.
constexpr uint64_t kOtherNumber = 5;
constexpr size_t kLineSize = 100;
constexpr size_t kLineCount = 400;
constexpr size_t kOtherRecordSize = 40'000;
constexpr Duration kSeekTime = 8ms;

class SegmentDefragmenterTest : public testing::Test, public StoreFixture {
 protected:
  SegmentDefragmenterTest() : StoreFixture(/*seed=*/1, /*quota_bytes=*/kGiB, 64 * kMiB) {
    RunInStore([&]() -> Task<> {
      for (size_t index = 0; index < kLineCount; ++index) {
        CO_ASSERT_OK(co_await Append(kLogNumber, index * kLineSize, kLineSize));
        CO_ASSERT_OK(co_await Append(kOtherNumber, index * kOtherRecordSize, kOtherRecordSize));
      }
    });
  }

  void Sleep(Duration duration) {
    RunInStore([&] { return process().Sleep(duration); });
  }

  Task<> ReadLog() { EXPECT_OK(co_await ReadAndCompare(kLogNumber, 0, kLineCount * kLineSize)); }

  // Returns the number of consecutive seeks in a read of the log after a power loss.
  int64_t CountColdReadSeeks() {
    process().CutPower();
    Reopen();
    disk().SetLatency({kSeekTime, kSeekTime});
    int64_t seek_count = 0;
    RunInStore([&]() -> Task<> {
      EXPECT_GE(co_await GetLength(kLogNumber), kLineCount * kLineSize);
      const TimePoint start_time = process().GetTime();
      co_await ReadLog();
      seek_count = (process().GetTime() - start_time) / kSeekTime;
    });
    return seek_count;
  }
};

TEST_F(SegmentDefragmenterTest, RewritesInterleavedAppendsOnce) {
  Sleep(10s);
  const uint64_t batch_count = simulator().GetTracePointCount("storage.records_defragmented");
  RunInStore(
      [&]() -> Task<> { EXPECT_OK(co_await Append(kLogNumber, kLineCount * kLineSize, 1)); });
  Sleep(10s);
  EXPECT_EQ(simulator().GetTracePointCount("storage.records_defragmented"), batch_count);
  EXPECT_LE(CountColdReadSeeks(), 3);
}

TEST_F(SegmentDefragmenterTest, RetrySharesTheDiskRequestsOfTheFirstRead) {
  const int64_t seek_count = CountColdReadSeeks();
  EXPECT_GE(seek_count, 50);
  Reopen();
  const uint64_t initial_count = simulator().GetTracePointCount("storage.blocks_read");
  RunInStore([&]() -> Task<> {
    TaskScope reads;
    reads.Spawn(ReadLog());
    co_await process().Sleep(seek_count / 2 * kSeekTime);
    reads.Spawn(ReadLog());
    co_await reads.Join();
  });
  EXPECT_EQ(simulator().GetTracePointCount("storage.blocks_read") - initial_count, kLineCount);
}

TEST(DefragmentationTest, SurvivesAPowerLossAtEachStepBesideACompaction) {
  constexpr size_t kShortLogSize = 40 * kLineSize;
  for (const uint64_t seed : GetTestSeeds(10)) {
    StoreFixture fixture(seed, /*quota_bytes=*/32 * kMiB);
    fixture.RunInStore([&]() -> Task<> {
      for (size_t index = 0; index < kShortLogSize / kLineSize; ++index) {
        CO_ASSERT_OK(co_await fixture.Append(kLogNumber, index * kLineSize, kLineSize));
        CO_ASSERT_OK(
            co_await fixture.Append(kOtherNumber, index * kOtherRecordSize, kOtherRecordSize));
      }
    });
    // The rewrite starts 5 s after the append, and the compaction 100 ms after the deletion.
    const Duration deletion_delay = fixture.simulator().random().DrawDuration({4895ms, 4900ms});
    const auto read_log = [&]() -> Task<> {
      EXPECT_OK(co_await fixture.ReadAndCompare(kLogNumber, 0, kShortLogSize));
    };
    const auto append_and_delete = [&]() -> Task<> {
      co_await fixture.process().Sleep(30s);  // Only old containers are compacted.
      CO_ASSERT_OK(co_await fixture.Append(kLogNumber, kShortLogSize, kLineSize));
      co_await fixture.process().Sleep(deletion_delay);
      co_await fixture.Delete(kOtherNumber);
      co_await fixture.process().Sleep(1s);
    };
    fixture.CutPowerAtEachWakeup(append_and_delete, [&] { fixture.RunInStore(read_log); });
    for (const char* name : {"storage.records_defragmented", "storage.container_compacted"})
      EXPECT_GT(fixture.simulator().GetTracePointCount(name), 0U) << name;
  }
}

TEST(FindScatteredRecordsTest, SelectsOnlyLongRunsOfSmallFragments) {
  std::vector<RecordLocation> records;
  const auto add_records = [&](size_t record_count, uint32_t payload_size, uint32_t gap_size) {
    for (size_t index = 0; index < record_count; ++index) {
      const RecordLocation last = records.empty() ? RecordLocation() : records.back();
      records.push_back({last.end_offset(), ContainerId{1},
                         last.GetEntryRange().end_offset() + gap_size, 80, payload_size});
    }
  };
  add_records(15, 100, 64 * kKiB);
  add_records(20, 32 * kKiB, 64 * kKiB);
  add_records(500, 100, 3916);
  EXPECT_TRUE(FindScatteredRecords(records).empty());
  add_records(16, 100, 64 * kKiB);
  EXPECT_EQ(FindScatteredRecords(records), std::vector(records.end() - 16, records.end()));
}

}  // namespace
}  // namespace epochfs
