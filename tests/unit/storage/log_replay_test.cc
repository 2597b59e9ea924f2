#include <gmock/gmock.h>

#include "unit/storage/store_fixture.h"

namespace epochfs {
namespace {

constexpr uint64_t kSegmentCount = 30;
constexpr size_t kSegmentSize = 40'000;

// Starts with a killed store whose log tail has three containers, and one commit for each segment.
class LogReplayTest : public testing::Test, public StoreFixture {
 protected:
  LogReplayTest() {
    RunInStore([&]() -> Task<> {
      for (uint64_t number = 1; number <= kSegmentCount; ++number) {
        CO_ASSERT_OK(co_await Append(number, 0, kSegmentSize));
      }
      co_await process().Sleep(2s);
    });
    process().Crash();
  }

  bool HasReportedLoss() { return store().disk_id() != original_disk_id_; }
  SimulatedFile& GetContainerFile(size_t index) {
    return *disk().FindFile(disk().ListFiles(kContainerDirectory).at(index));
  }
  std::vector<uint64_t> ReopenAndListUnreadableSegments() {
    Reopen();
    std::vector<uint64_t> numbers;
    RunInStore([&]() -> Task<> {
      for (uint64_t number = 1; number <= kSegmentCount; ++number) {
        if (!co_await ReadAndCompare(number, 0, kSegmentSize)) numbers.push_back(number);
      }
    });
    return numbers;
  }

 private:
  uint64_t original_disk_id_ = store().disk_id();
};

// The parameter is a segment: in the middle of a container, last in one, and last in the log.
class DamagedRecordTest : public LogReplayTest, public testing::WithParamInterface<uint64_t> {};
INSTANTIATE_TEST_SUITE_P(Positions, DamagedRecordTest, testing::Values(5, 13, kSegmentCount));

TEST_P(DamagedRecordTest, DamagedPayloadKeepsTheLength) {
  ASSERT_EQ(disk().CorruptPattern(MakePayload(SegmentId{GetParam()}, 800, 16)), 1U);
  EXPECT_THAT(ReopenAndListUnreadableSegments(), testing::ElementsAre(GetParam()));
  EXPECT_FALSE(HasReportedLoss());
  RunInStore([&]() -> Task<> {
    CO_ASSERT_EQ(co_await GetLength(GetParam()), kSegmentSize);
    EXPECT_ERROR(co_await ReadAndCompare(GetParam(), 0, 1), ErrorCode::kCorrupt);
    EXPECT_OK(co_await ReadAndCompare(GetParam(), kChecksumBlockSize, 1));
  });
  EXPECT_TRUE(store().damage().segments.contains(GetKey(GetParam())));
}

TEST_P(DamagedRecordTest, DamagedHeaderIsALossThatLaterRestartsRemember) {
  ASSERT_EQ(disk().CorruptPattern(MakeRecord(SegmentId{GetParam()}, 0, 1).metadata), 1U);
  for (int pass = 0; pass < 2; ++pass) {
    EXPECT_THAT(ReopenAndListUnreadableSegments(), testing::ElementsAre(GetParam()));
    EXPECT_TRUE(HasReportedLoss());
  }
}

TEST_F(LogReplayTest, UsesTheSecondCopyOfAContainerHeader) {
  GetContainerFile(1).CorruptByte(10);
  EXPECT_THAT(ReopenAndListUnreadableSegments(), testing::IsEmpty());
  EXPECT_FALSE(HasReportedLoss());
}

TEST_F(LogReplayTest, ReportsTheLossOfBothContainerHeaders) {
  GetContainerFile(2).CorruptByte(10);
  GetContainerFile(2).CorruptByte((kContainerHeaderSize / 2) + 10);
  EXPECT_THAT(ReopenAndListUnreadableSegments(), testing::Contains(kSegmentCount));
  EXPECT_TRUE(HasReportedLoss());
}

TEST_F(LogReplayTest, ReportsAMissingContainerOfTheTail) {
  RemoveFiles(disk().ListFiles(kContainerDirectory).at(1));
  EXPECT_THAT(ReopenAndListUnreadableSegments(), testing::Contains(20));
  EXPECT_TRUE(HasReportedLoss());
}

TEST_F(LogReplayTest, ReportsAMissingContainerOfTheIndex) {
  Reopen();
  process().Crash();
  RemoveFiles(disk().ListFiles(kContainerDirectory).at(2));
  EXPECT_THAT(ReopenAndListUnreadableSegments(), testing::Contains(kSegmentCount));
  EXPECT_TRUE(HasReportedLoss());
  EXPECT_TRUE(store().damage().is_scrub_needed);
}

// This is what a torn first write to a recycled file leaves: the old header and a damaged body.
TEST_F(LogReplayTest, IgnoresDamageInAReleasedContainer) {
  Reopen();
  RunInStore([&]() -> Task<> {
    for (uint64_t index = 0; index < kSegmentCount; ++index) {
      CO_ASSERT_OK(co_await Append(100, index * kSegmentSize, kSegmentSize));
    }
    co_await Delete(100);
    co_await process().Sleep(1s);
  });
  process().Crash();
  ASSERT_EQ(disk().CorruptPattern(MakeRecord(SegmentId{100}, 0, 1).metadata), 1U);
  EXPECT_THAT(ReopenAndListUnreadableSegments(), testing::IsEmpty());
  EXPECT_FALSE(HasReportedLoss());
}

TEST_F(LogReplayTest, RebuildsAMissingIndex) {
  Reopen();
  process().Crash();
  RemoveFiles("/data/index");
  EXPECT_THAT(ReopenAndListUnreadableSegments(), testing::IsEmpty());
  EXPECT_TRUE(HasReportedLoss());
}

TEST_F(LogReplayTest, UnreadableContainerHeaderMarksItsIndexedSegmentsAsDamaged) {
  Reopen();
  GetContainerFile(2).MakeUnreadable(0);
  Reopen();
  simulator().RunFor(1s);
  EXPECT_TRUE(HasReportedLoss());
  EXPECT_TRUE(store().damage().segments.contains(GetKey(kSegmentCount)));
  EXPECT_FALSE(store().damage().segments.contains(GetKey(1)));
}

TEST_F(LogReplayTest, UnreadableBlockInTheTailLosesOnlyItsRecord) {
  GetContainerFile(0).MakeUnreadable(kDiskBlockSize);
  EXPECT_THAT(ReopenAndListUnreadableSegments(), testing::ElementsAre(1));
  EXPECT_TRUE(HasReportedLoss());
}

TEST_F(LogReplayTest, ReportsATruncatedContainerOfTheIndex) {
  Reopen();
  process().Crash();
  GetContainerFile(0) = SimulatedFile(GetContainerFile(0).Read(0, kDiskBlockSize));
  EXPECT_THAT(ReopenAndListUnreadableSegments(), testing::Contains(2));
  EXPECT_TRUE(HasReportedLoss());
  EXPECT_TRUE(store().damage().is_scrub_needed);
}

TEST_F(LogReplayTest, ReportsZeroedBlocksAtTheEndOfALog) {
  std::string content = GetContainerFile(2).Read(0, kMiB);
  std::fill(content.end() - (2 * kSegmentSize), content.end(), '\0');
  GetContainerFile(2) = SimulatedFile(content);
  EXPECT_THAT(ReopenAndListUnreadableSegments(), testing::Contains(kSegmentCount));
  EXPECT_TRUE(HasReportedLoss());
}

TEST_F(LogReplayTest, ReportsTheLossOfTheNewestContainer) {
  RemoveFiles(disk().ListFiles(kContainerDirectory).at(2));
  EXPECT_THAT(ReopenAndListUnreadableSegments(), testing::Contains(kSegmentCount));
  EXPECT_TRUE(HasReportedLoss());
}

TEST_F(LogReplayTest, DamagedCommitMarksAreNoLoss) {
  SimulatedFile& file = *disk().FindFile("/data/commit-marks");
  for (size_t slot = 0; slot < kLogCount * CommitMarks::kSlotsPerLog; ++slot) {
    file.CorruptByte((slot * kDiskBlockSize) + offsetof(EntryFields, synced_entry_count));
  }
  file.MakeUnreadable(0);
  EXPECT_THAT(ReopenAndListUnreadableSegments(), testing::IsEmpty());
  EXPECT_FALSE(HasReportedLoss());
}

// The store crashes directly after it has acknowledged the record of segment 101.
class AcknowledgedLastCommitTest : public LogReplayTest {
 protected:
  AcknowledgedLastCommitTest() {
    Reopen();
    RunInStore([&]() -> Task<> { EXPECT_OK(co_await Append(101, 0, kSegmentSize)); });
    process().CutPower();
  }
};

TEST_F(AcknowledgedLastCommitTest, DamagedPayloadKeepsTheLength) {
  ASSERT_EQ(disk().CorruptPattern(MakePayload(SegmentId{101}, 800, 16)), 1U);
  Reopen();
  RunInStore([&]() -> Task<> { EXPECT_EQ(co_await GetLength(101), kSegmentSize); });
  EXPECT_TRUE(store().damage().segments.contains(GetKey(101)));
}

TEST_F(AcknowledgedLastCommitTest, DamagedHeaderIsALoss) {
  ASSERT_EQ(disk().CorruptPattern(MakeRecord(SegmentId{101}, 0, 1).metadata), 1U);
  Reopen();
  EXPECT_TRUE(HasReportedLoss());
}

// The commit has no mark, as after a crash during its write, so its damage counts as a torn write.
TEST_F(LogReplayTest, DamageInTheLastCommitKeepsItsIntactRecords) {
  Reopen();
  RunInStore([&]() -> Task<> {
    std::vector<Task<Status>> appends;
    for (const uint64_t number : {101, 102, 103, 104}) {
      appends.push_back(Append(number, 0, kSegmentSize));
    }
    for (const Status& status : co_await WaitForAll(std::move(appends))) EXPECT_OK(status);
  });
  process().Crash();
  RemoveFiles("/data/commit-marks");
  ASSERT_EQ(disk().CorruptPattern(MakePayload(SegmentId{101}, 800, 16)), 1U);
  ASSERT_EQ(disk().CorruptPattern(MakeRecord(SegmentId{103}, 0, 1).metadata), 1U);
  Reopen();
  EXPECT_FALSE(HasReportedLoss());
  RunInStore([&]() -> Task<> {
    for (const uint64_t number : {101, 103}) EXPECT_EQ(co_await GetLength(number), 0U);
    for (const uint64_t number : {102, 104}) {
      EXPECT_OK(co_await ReadAndCompare(number, 0, kSegmentSize));
    }
  });
}

}  // namespace
}  // namespace epochfs
