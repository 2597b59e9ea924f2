#include <gtest/gtest.h>

#include "unit/storage/store_fixture.h"

namespace epochfs {
namespace {

constexpr uint64_t kRecordCount = 40;
constexpr size_t kRecordSize = 500'000;
constexpr uint64_t kLastOffset = (kRecordCount - 1) * kRecordSize;

// Starts with a store whose segment 1 has lost its first record, and has the others detached.
class DetachedRecordsTest : public testing::Test, public StoreFixture {
 protected:
  DetachedRecordsTest() {
    RunInStore([&]() -> Task<> {
      for (uint64_t index = 0; index < kRecordCount; ++index) {
        CO_ASSERT_OK(co_await Append(1, index * kRecordSize, kRecordSize));
      }
    });
    process().Crash();
    EXPECT_EQ(disk().CorruptPattern(MakeRecord(SegmentId{1}, 0, 1).metadata), 1U);
    Reopen();
  }

  void WaitForReclamation() {
    RunInStore([&]() -> Task<> { co_await process().Sleep(2min); });
  }
};

TEST_F(DetachedRecordsTest, SurviveReclamationAndRestartsUntilTheyAreDiscarded) {
  for (int pass = 0; pass < 2; ++pass) {
    WaitForReclamation();
    Reopen();
  }
  RunInStore([&]() -> Task<> {
    CO_ASSERT_EQ(co_await GetLength(1), 0U);
    for (uint64_t offset = kRecordSize; offset <= kLastOffset; offset += kRecordSize) {
      const std::vector<Record> records = co_await store().ReadDetachedRecord(GetKey(1), offset);
      CO_ASSERT_EQ(records.size(), 1U);
      EXPECT_EQ(records[0].checksum(), MakeRecord(SegmentId{1}, offset, kRecordSize).checksum());
    }
    store().detached_records().DiscardGroup(GetKey(1).group_id);
  });
  WaitForReclamation();
  EXPECT_LT(disk().GetUsedBytes(kContainerDirectory), 4 * kRecordSize);
}

TEST_F(DetachedRecordsTest, AreDiscardedWhenARepairNeedsTheirSpace) {
  RunInStore([&]() -> Task<> {
    CO_ASSERT_TRUE(!store().detached_records().empty());
    for (uint64_t number = 2; number < 92; ++number) {
      CO_ASSERT_OK(co_await Append(number, 0, kRecordSize, pb::SPACE_CLASS_REPAIR));
    }
    EXPECT_TRUE(store().detached_records().empty());
  });
}

}  // namespace
}  // namespace epochfs
