#include <gmock/gmock.h>

#include <numeric>

#include "map/replica_group.h"
#include "runtime/for_each.h"
#include "unit/storage/store_fixture.h"

namespace epochfs {
namespace {

class LocalStoreTest : public testing::Test, public StoreFixture {};

TEST_F(LocalStoreTest, ReadsAnyRangeFromTheCacheAndFromTheDisk) {
  uint64_t length = 0;
  RunInStore([&]() -> Task<> {
    for (const size_t size :
         {size_t{1}, kChecksumBlockSize, size_t{5000}, kMaxRecordSize, kChecksumBlockSize + 1}) {
      CO_ASSERT_OK(co_await Append(1, std::exchange(length, length + size), size));
    }
  });
  for (int pass = 0; pass < 2; ++pass) {
    RunInStore([&]() -> Task<> {
      EXPECT_OK(co_await ReadAndCompare(1, 0, length));
      for (int count = 0; count < 100; ++count) {
        const uint64_t offset = process().GetRandom(length);
        EXPECT_OK(co_await ReadAndCompare(1, offset, 1 + process().GetRandom(length - offset)));
      }
      EXPECT_ERROR(co_await ReadAndCompare(1, 1, length), ErrorCode::kNotFound);
      EXPECT_ERROR(co_await ReadAndCompare(1, UINT64_MAX, 2), ErrorCode::kNotFound);
      EXPECT_ERROR(co_await ReadAndCompare(2, 0, 1), ErrorCode::kNotFound);
    });
    Reopen();
  }
}

TEST_F(LocalStoreTest, ReadsRecentlyWrittenRecordsWithoutTheDisk) {
  RunInStore([&]() -> Task<> {
    CO_ASSERT_OK(co_await Append(1, 0, 300 * kKiB));
    disk().SetFaults({.read_error_probability = 1});
    EXPECT_OK(co_await ReadAndCompare(1, 0, 300 * kKiB));
  });
}

TEST_F(LocalStoreTest, CachesKeepNothingOfReleasedContainers) {
  RunInStore([&]() -> Task<> { EXPECT_OK(co_await Append(1, 0, 600 * kKiB)); });
  Reopen();
  RunInStore([&]() -> Task<> {
    CO_ASSERT_OK(co_await ReadAndCompare(1, 0, 600 * kKiB));
    CO_ASSERT_OK(co_await Append(2, 0, 600 * kKiB));
    EXPECT_GE(store().GetCachedBytes(), 1200 * kKiB);
    co_await Delete(1);
    co_await Delete(2);
    co_await process().Sleep(500ms);
    EXPECT_LE(store().GetCachedBytes(), 256 * kKiB);  // The deletion log's write buffer.
  });
}

TEST_F(LocalStoreTest, AcceptsDuplicatesAndRefusesGapsAndOverlaps) {
  RunInStore([&]() -> Task<> {
    TaskScope original;
    original.Spawn([&]() -> Task<> { EXPECT_OK(co_await Append(1, 0, 100)); });
    CO_ASSERT_EQ(co_await GetLength(1), 0U);
    EXPECT_OK(co_await Append(1, 0, 100));
    CO_ASSERT_EQ(co_await GetLength(1), 100U);  // The duplicate waited for the original's sync.
    EXPECT_OK(co_await Append(1, 0, 100));
    EXPECT_ERROR(co_await Append(1, 101, 100), ErrorCode::kOffsetMismatch);
    EXPECT_ERROR(co_await Append(1, 50, 50), ErrorCode::kOffsetMismatch);
    EXPECT_ERROR(co_await Append(1, 0, 200), ErrorCode::kOffsetMismatch);
    EXPECT_EQ(store().usage().record_count(), 1U);
  });
}

TEST_F(LocalStoreTest, DeletionDropsPendingAppendsAndSurvivesPowerLoss) {
  RunInStore([&]() -> Task<> {
    CO_ASSERT_OK(co_await Append(1, 0, 100));
    TaskScope pending;
    pending.Spawn([&]() -> Task<> { EXPECT_OK(co_await Append(1, 100, 100)); });
    co_await Delete(1);
    co_await pending.Join();
    CO_ASSERT_EQ(co_await GetLength(1), 0U);
    EXPECT_EQ(store().GetUsedBytes(), 0U);
    co_await process().Sleep(500ms);
  });
  process().CutPower();
  Reopen();
  EXPECT_EQ(store().usage().record_count(), 0U);
}

TEST_F(LocalStoreTest, LimitsTheRecordsOfASegment) {
  RunInStore([&]() -> Task<> {
    std::vector<uint64_t> offsets(kMaxSegmentRecordCount);
    std::iota(offsets.begin(), offsets.end(), 0);
    CO_ASSERT_OK(co_await ForEachConcurrently(
        offsets, offsets.size(), [&](uint64_t offset) { return Append(1, offset, 1); }));
    EXPECT_ERROR(co_await Append(1, kMaxSegmentRecordCount, 1), ErrorCode::kInvalidArgument);
    EXPECT_OK(co_await ReadAndCompare(1, 0, kMaxSegmentRecordCount));
  });
}

TEST_F(LocalStoreTest, ListsRowsAndDirtySegmentsAcrossPages) {
  // One bucket of one group gets more segments than fit in a page.
  std::vector<uint64_t> numbers;
  for (uint64_t index = 1; index <= 6000; ++index) {
    numbers.push_back(index * 3 * kBucketCount);
    numbers.push_back(numbers.back() + 1 + (index % 100));
  }
  RunInStore([&]() -> Task<> {
    CO_ASSERT_OK(co_await ForEachConcurrently(
        numbers, 64, [&](uint64_t number) { return Append(number, 0, 10); }));
    // The memory budget has forced checkpoints long before the periodic one.
    EXPECT_GT(simulator().GetTracePointCount("storage.index_checkpointed"), 3U);
    for (const uint64_t number : numbers) {
      if (number % 7 == 0) co_await Delete(number);
    }
    std::erase_if(numbers, [](uint64_t number) { return number % 7 == 0; });
    EXPECT_EQ(co_await ListSegments(), numbers);
  });
}

TEST_F(LocalStoreTest, ShortLivedSegmentsNeedNoCompactionAndNoIndexRows) {
  RunInStore([&]() -> Task<> {
    for (uint64_t number = 1; number <= 3000; ++number) {
      CO_ASSERT_OK(co_await Append(number, 0, 3000));
      if (number > 300) co_await Delete(number - 300);
      co_await process().Sleep(30ms);
    }
  });
  EXPECT_GT(simulator().GetTracePointCount("storage.container_recycled"), 15U);
  EXPECT_GT(simulator().GetTracePointCount("storage.index_checkpointed"), 2U);
  EXPECT_EQ(simulator().GetTracePointCount("storage.container_compacted"), 0U);
  EXPECT_LT(disk().GetUsedBytes("/data/index"), 2 * kKiB);
  // Of 12 MiB written: three data containers, four of the deletion log, and two free files.
  EXPECT_LT(disk().GetUsedBytes(), 5 * kMiB);
}

TEST(LargeStoreTest, DeletionLogDoesNotGrowToTheContainerSize) {
  StoreFixture fixture(/*seed=*/1, /*quota_bytes=*/4 * kGiB);
  fixture.RunInStore([&]() -> Task<> {
    for (uint64_t number = 1; number <= 200; ++number) {
      CO_ASSERT_OK(co_await fixture.Append(number, 0, 1));
      co_await fixture.Delete(number);
      co_await fixture.process().Sleep(2500ms);
    }
    co_await fixture.process().Sleep(10s);
  });
  // The data log has 8 KiB for each append and its marker, and the deletion log wrote 800 KiB.
  EXPECT_LT(fixture.disk().GetUsedBytes(), 2200 * kKiB);
}

TEST_F(LocalStoreTest, FillsFilesWithZerosOnlyForSmallCommits) {
  RunInStore([&]() -> Task<> {
    for (uint64_t index = 0; index < 200; ++index)
      CO_ASSERT_OK(co_await Append(1, index * 50'000, 50'000));
    EXPECT_EQ(simulator().GetTracePointCount("storage.file_prepared"), 0U);
    for (uint64_t index = 0; index < 200; ++index) CO_ASSERT_OK(co_await Append(2, index, 1));
    EXPECT_GT(simulator().GetTracePointCount("storage.file_prepared"), 0U);
    EXPECT_GT(simulator().GetTracePointCount("storage.container_recycled"), 0U);
  });
}

TEST_F(LocalStoreTest, BusyJournalOverwritesZerosBesideGrowingFileData) {
  RunInStore([&]() -> Task<> {
    uint64_t initial_extension_count = 0;
    for (uint64_t index = 0; index < 2000; ++index) {
      if (index == 200) {
        initial_extension_count = simulator().GetTracePointCount("storage.journal_file_extended");
      }
      CO_ASSERT_OK(co_await Append(1, index, 1, pb::SPACE_CLASS_JOURNAL, LogKind::kJournal));
      if (index % 16 == 0) CO_ASSERT_OK(co_await Append(2 + index, 0, 200 * kKiB));
    }
    EXPECT_GT(initial_extension_count, 0U);
    // The journal fills 16 containers. Only the commit that seals one may extend it.
    EXPECT_LE(simulator().GetTracePointCount("storage.journal_file_extended"),
              initial_extension_count + 16);
    EXPECT_LE(simulator().GetTracePointCount("storage.file_prepared"), 17U);
  });
}

TEST_F(LocalStoreTest, SplitsBulkWritesOnlyBesideSmallCommits) {
  RunInStore([&]() -> Task<> {
    CO_ASSERT_OK(co_await Append(1, 0, kMiB, pb::SPACE_CLASS_FILE_DATA, LogKind::kBulkData));
    EXPECT_EQ(simulator().GetTracePointCount("storage.write_split"), 0U);
    CO_ASSERT_OK(co_await Append(2, 0, 100));
    CO_ASSERT_OK(co_await Append(1, kMiB, kMiB, pb::SPACE_CLASS_FILE_DATA, LogKind::kBulkData));
    EXPECT_GE(simulator().GetTracePointCount("storage.write_split"), 3U);
  });
  process().CutPower();
  Reopen();
  RunInStore([&]() -> Task<> { EXPECT_OK(co_await ReadAndCompare(1, 0, 2 * kMiB)); });
}

TEST_F(LocalStoreTest, DoesNotSplitBulkWritesOnASpinningDisk) {
  disk().SetLatency({8ms, 10ms});
  RunInStore([&]() -> Task<> {
    CO_ASSERT_OK(co_await Append(1, 0, kMiB, pb::SPACE_CLASS_FILE_DATA, LogKind::kBulkData));
    CO_ASSERT_OK(co_await Append(2, 0, 100));
    CO_ASSERT_OK(co_await Append(1, kMiB, kMiB, pb::SPACE_CLASS_FILE_DATA, LogKind::kBulkData));
  });
  EXPECT_EQ(simulator().GetTracePointCount("storage.write_split"), 0U);
}

TEST_F(LocalStoreTest, ReturnsTheSpaceOfOldGarbage) {
  RunInStore([&]() -> Task<> {
    for (uint64_t number = 1; number <= 500; ++number)
      CO_ASSERT_OK(co_await Append(number, 0, 20'000));
    for (uint64_t number = 1; number <= 500; ++number) {
      if (number % 10 != 0) co_await Delete(number);
    }
    co_await process().Sleep(2min);
    EXPECT_LT(disk().GetUsedBytes(), 1'200'000U);
    const uint64_t compaction_count = simulator().GetTracePointCount("storage.container_compacted");
    co_await process().Sleep(5min);
    EXPECT_EQ(simulator().GetTracePointCount("storage.container_compacted"), compaction_count);
    for (uint64_t number = 10; number <= 500; number += 10) {
      EXPECT_OK(co_await ReadAndCompare(number, 0, 20'000));
    }
  });
}

TEST_F(LocalStoreTest, ExhaustsSpaceClassesInOrderWithinTheQuota) {
  const auto get_data_segment = [](uint64_t index) { return (3 * index) + 2; };
  ASSERT_EQ(GetPool(GetKey(get_data_segment(1)).group_id), PoolId::kData);
  RunInStore([&]() -> Task<> {
    uint64_t number = 0;
    for (int value = pb::SpaceClass_MIN; value <= pb::SpaceClass_MAX; ++value) {
      const uint64_t used_bytes = store().GetUsedBytes();
      Status status;
      while (status) {
        status = co_await Append(get_data_segment(++number), 0, 100'000, pb::SpaceClass(value),
                                 LogKind::kData,
                                 /*is_writeback=*/value == pb::SPACE_CLASS_MAPPED_PAGES);
      }
      EXPECT_ERROR(status, ErrorCode::kNoSpace);
      const bool shares_reserve =
          value == pb::SPACE_CLASS_MAPPED_PAGES || value == pb::SPACE_CLASS_NAMESPACE_GROWTH;
      const uint64_t min_reserve_bytes = shares_reserve ? kMiB : 2 * kMiB;
      EXPECT_GT(store().GetUsedBytes() - used_bytes, value == 0 ? 40 * kMiB : min_reserve_bytes);
      // Release 0.3.0 could exhaust the first 2.7 MiB of it.
      if (value == pb::SPACE_CLASS_JOURNAL)
        EXPECT_GT(store().GetUsedBytes() - used_bytes, 5 * kMiB);
      EXPECT_TRUE(store().is_full());
      co_await process().Sleep(200ms);
      EXPECT_EQ(store().is_namespace_full(), value > pb::SPACE_CLASS_NAMESPACE_GROWTH);
    }
    // No container dies, so only compaction on the exhausted node can free space.
    for (uint64_t deleted = 1; deleted <= number; deleted += 2)
      co_await Delete(get_data_segment(deleted));
    for (int count = 0; count < 100; ++count) {
      CO_ASSERT_OK(co_await Append(get_data_segment(++number), 0, 100'000));
      EXPECT_LE(disk().GetUsedBytes(), 64 * kMiB);
    }
    co_await process().Sleep(1s);
    EXPECT_FALSE(store().is_full() || store().is_namespace_full());
  });
}

TEST_F(LocalStoreTest, OtherClassesLeaveTheReserveOfMappedPages) {
  uint64_t number = 2;  // Every third segment is in the data pool.
  const auto fill_class = [&](pb::SpaceClass space_class, bool is_writeback) -> Task<uint64_t> {
    const uint64_t used_bytes = store().GetUsedBytes();
    while (co_await Append(number += 3, 0, 100'000, space_class, LogKind::kData, is_writeback)) {
    }
    co_return store().GetUsedBytes() - used_bytes;
  };
  RunInStore([&]() -> Task<> {
    for (int value = pb::SpaceClass_MIN; value <= pb::SPACE_CLASS_REPAIR; ++value)
      EXPECT_GT(co_await fill_class(pb::SpaceClass(value), /*is_writeback=*/false), kMiB);
  });
  Reopen();
  RunInStore([&]() -> Task<> {
    const uint64_t page_bytes =
        co_await fill_class(pb::SPACE_CLASS_MAPPED_PAGES, /*is_writeback=*/true);
    EXPECT_GT(page_bytes, kMiB);
    EXPECT_LE(page_bytes, SpaceLimits(64 * kMiB).page_reserve());
    EXPECT_GT(co_await fill_class(pb::SPACE_CLASS_CHECKPOINT, /*is_writeback=*/false), 2 * kMiB);
  });
}

TEST_F(LocalStoreTest, FileDataLeavesSpaceForASecondCopyOfTheMetadata) {
  constexpr uint64_t kCheckpointSize = 15 * kMiB;  // More than all reserves together.
  const auto write_checkpoint = [&](uint64_t number) -> Task<> {
    EXPECT_EQ(GetPool(GetKey(number).group_id), PoolId::kMetadata);
    for (uint64_t offset = 0; offset < kCheckpointSize; offset += kMiB) {
      CO_ASSERT_OK(co_await Append(number, offset, kMiB, pb::SPACE_CLASS_CHECKPOINT));
    }
  };
  RunInStore([&] { return write_checkpoint(3); });
  Reopen();
  Reopen();  // Loads the totals from the index instead of replaying the log.
  RunInStore([&]() -> Task<> {
    for (uint64_t offset = 0; co_await Append(2, offset, kMiB);) offset += kMiB;
    co_await write_checkpoint(6);
  });
}

TEST_F(LocalStoreTest, ContinuesAfterTheDiskWasFull) {
  const uint64_t disk_id = store().disk_id();
  RunInStore([&]() -> Task<> {
    CO_ASSERT_OK(co_await Append(1, 0, 10'000));
    CO_ASSERT_OK(co_await Append(2, 0, 10'000));
    disk().SetFaults({.is_full = true});
    EXPECT_ERROR(co_await Append(1, 10'000, 10'000), ErrorCode::kNoSpace);
    EXPECT_TRUE(store().is_full());
    EXPECT_OK(co_await ReadAndCompare(1, 0, 10'000));
    co_await Delete(2);
    co_await process().Sleep(1min);
    disk().SetFaults({});
    co_await process().Sleep(12s);
    EXPECT_FALSE(store().is_full());
    EXPECT_OK(co_await Append(1, 10'000, 10'000));
  });
  process().CutPower();
  Reopen();
  EXPECT_EQ(store().disk_id(), disk_id);
  RunInStore([&]() -> Task<> {
    EXPECT_OK(co_await ReadAndCompare(1, 0, 20'000));
    EXPECT_THAT(co_await ListSegments(), testing::ElementsAre(1));
  });
}

TEST_F(LocalStoreTest, CrashAfterADeletionOnAFullDiskLosesNothing) {
  const uint64_t disk_id = store().disk_id();
  RunInStore([&]() -> Task<> {
    for (const uint64_t number : {1, 2}) CO_ASSERT_OK(co_await Append(number, 0, 600 * kKiB));
    disk().SetFaults({.is_full = true});
    co_await Delete(1);
    co_await process().Sleep(1min);
  });
  process().CutPower();
  disk().SetFaults({});
  Reopen();
  EXPECT_EQ(store().disk_id(), disk_id);
  RunInStore([&]() -> Task<> { EXPECT_OK(co_await ReadAndCompare(2, 0, 600 * kKiB)); });
}

TEST_F(LocalStoreTest, FreesContainersWithinTheDiskReserve) {
  RunInStore([&]() -> Task<> {
    CO_ASSERT_OK(co_await Append(1, 0, 600 * kKiB));
    disk().SetFaults({.free_bytes = 64 * kKiB});
    co_await Delete(1);
    co_await process().Sleep(1s);
    EXPECT_LT(disk().GetUsedBytes(kContainerDirectory), 64 * kKiB);
  });
}

TEST_F(LocalStoreTest, LeavesAReserveOnADiskThatOtherDataFills) {
  RunInStore([&]() -> Task<> {
    const auto append_to_journal = [&](uint64_t offset) {
      return Append(2, offset, 100, pb::SPACE_CLASS_JOURNAL, LogKind::kJournal);
    };
    disk().SetFaults({.free_bytes = 5 * kMiB});
    EXPECT_OK(co_await Append(1, 0, 100));
    disk().SetFaults({.free_bytes = 3 * kMiB});
    for (int count = 0; count < 3; ++count) {  // A refused container must not count as recyclable.
      EXPECT_ERROR(co_await Append(1, 100, 100), ErrorCode::kNoSpace);
      EXPECT_TRUE(store().is_full());
      co_await process().Sleep(11s);
    }
    EXPECT_OK(co_await append_to_journal(0));
    disk().SetFaults({.free_bytes = 1 * kMiB});
    EXPECT_ERROR(co_await append_to_journal(100), ErrorCode::kNoSpace);
  });
}

TEST_F(LocalStoreTest, AdmitsNothingAfterAFailedSync) {
  RunInStore([&]() -> Task<> {
    CO_ASSERT_OK(co_await Append(1, 0, 100));
    disk().SetFaults({.write_error_probability = 1});
    EXPECT_ERROR(co_await Append(1, 100, 100), ErrorCode::kIo);
    disk().SetFaults({});
    EXPECT_ERROR(co_await store().WaitForFailure(), ErrorCode::kIo);
    EXPECT_ERROR(co_await Append(1, 100, 100), ErrorCode::kUnavailable);
    CO_ASSERT_EQ(co_await GetLength(1), 100U);
  });
}

TEST(AvailableBytesTest, ExcludeTheReservesOfTheQuotaAndOfTheDisk) {
  StoreFixture fixture(/*seed=*/1, /*quota_bytes=*/64 * kMiB);
  const SpaceLimits limits(64 * kMiB);
  EXPECT_EQ(fixture.store().GetAvailableBytes(), limits.file_data_limit());
  fixture.disk().SetFaults({.free_bytes = limits.disk_reserve() + kMiB});
  EXPECT_EQ(fixture.store().GetAvailableBytes(), kMiB);
}

}  // namespace
}  // namespace epochfs
