// A full disk makes a log abandon its container, which then has no seal. Damage to the commits that
// were acknowledged before must not look like a torn write, even after their marks are overwritten.
#include "unit/storage/store_fixture.h"

namespace epochfs {
namespace {

constexpr size_t kRecordSize = 6000;

// The parameter tells whether commit copies are enabled.
class RefusedWriteTest : public testing::TestWithParam<bool>, public StoreFixture {
 protected:
  RefusedWriteTest() {
    if (GetParam()) EnableCommitCopies();
  }
  ~RefusedWriteTest() override { simulator().Shutdown(); }

  // The journal's class is admitted while the disk counts as full.
  Task<Status> AppendSegment(size_t size) {
    return Append(++last_number_, 0, size, pb::SPACE_CLASS_JOURNAL, LogKind::kJournal);
  }
  Task<> AppendSmallSegments(size_t count) {
    for (size_t index = 0; index < count; ++index) CO_ASSERT_OK(co_await AppendSegment(100));
  }
  Task<> AppendUntilRefused() {
    disk().SetFaults({.is_full = true});
    Status status;
    while (status) status = co_await AppendSegment(kRecordSize);
    EXPECT_ERROR(status, ErrorCode::kNoSpace);
    disk().SetFaults({});
  }

  // Overwrites all marks and copies of the log, and cuts the power.
  void AppendAndCutPower() {
    RunInStore([&] { return AppendSmallSegments(2 * CommitCopies::kSlotsPerLog); });
    process().CutPower();
  }
  // Zeroes the container of segment `number` from that segment's entry on.
  void ZeroContainerEnd(uint64_t number) {
    const std::string pattern = MakeRecord(SegmentId{number}, 0, 1).metadata;
    for (const std::string& path : disk().ListFiles(kContainerDirectory)) {
      SimulatedFile& file = *disk().FindFile(path);
      std::string content = file.Read(0, kGiB);
      const size_t offset = content.find(pattern);
      if (offset == std::string::npos) continue;
      std::ranges::fill(std::span(content).subspan(offset), '\0');
      file = SimulatedFile(content);
      return;
    }
    FAIL() << "no container has segment=" << number;
  }

  uint64_t last_number_ = 0;
};

TEST_P(RefusedWriteTest, IsNoLoss) {
  RunInStore([&]() -> Task<> {
    for (int index = 0; index < 10; ++index) {
      co_await AppendSmallSegments(index % 3);
      co_await AppendUntilRefused();
    }
  });
  AppendAndCutPower();
  Reopen();
  EXPECT_FALSE(store().may_have_lost_records());
}

TEST_P(RefusedWriteTest, DamageAtTheEndOfTheAbandonedContainerIsReported) {
  uint64_t acknowledged_number = 0;
  RunInStore([&]() -> Task<> {
    co_await AppendSmallSegments(2);
    co_await AppendUntilRefused();
    acknowledged_number = last_number_ - 1;
    for (int index = 0; index < 10; ++index) co_await AppendUntilRefused();
  });
  AppendAndCutPower();
  ZeroContainerEnd(acknowledged_number);
  Reopen();
  EXPECT_TRUE(store().may_have_lost_records());
}

TEST_P(RefusedWriteTest, DamageAtTheEndOfAnEarlierSealedContainerIsReported) {
  RunInStore([&]() -> Task<> {
    // The second record fills the container of 512 KiB.
    for (int index = 0; index < 2; ++index) CO_ASSERT_OK(co_await AppendSegment(300 * kKiB));
    co_await AppendSmallSegments(2);
    co_await AppendUntilRefused();
  });
  AppendAndCutPower();
  ZeroContainerEnd(2);
  Reopen();
  EXPECT_TRUE(store().may_have_lost_records());
}

INSTANTIATE_TEST_SUITE_P(CommitCopies, RefusedWriteTest, testing::Bool());

}  // namespace
}  // namespace epochfs
