#include "storage/index/container_catalog.h"

#include "proto/storage_disk.pb.h"
#include "storage/index/index_keys.h"
#include "unit/storage/store_fixture.h"

namespace epochfs {
namespace {

constexpr uint64_t kCatalogedCount = 10;
constexpr uint64_t kContainerCount = ContainerCatalog::kUncatalogedCount + kCatalogedCount;
constexpr size_t kRecordSize = 20'000;

// Each start opens a new container, so segment N is the only content of file N - 1.
class ContainerCatalogTest : public testing::Test, public StoreFixture {
 protected:
  ContainerCatalogTest() {
    for (uint64_t number = 1; number <= kContainerCount; ++number) {
      RunInStore([&]() -> Task<> { EXPECT_OK(co_await Append(number, 0, kRecordSize)); });
      Reopen();
    }
  }

  uint64_t ReopenAndCountHeaderReads() {
    const uint64_t initial_count = simulator().GetTracePointCount("storage.container_header_read");
    Reopen();
    return simulator().GetTracePointCount("storage.container_header_read") - initial_count;
  }

  void ExpectSegments(uint64_t first_number, uint64_t last_number) {
    RunInStore([&]() -> Task<> {
      for (uint64_t number = first_number; number <= last_number; ++number) {
        EXPECT_OK(co_await ReadAndCompare(number, 0, kRecordSize));
      }
    });
  }
};

TEST_F(ContainerCatalogTest, StartReadsOnlyTheNewestHeaders) {
  EXPECT_EQ(ReopenAndCountHeaderReads(), ContainerCatalog::kUncatalogedCount);
  EXPECT_FALSE(store().may_have_lost_records());
  ExpectSegments(1, kContainerCount);
}

TEST_F(ContainerCatalogTest, StaleRowDoesNotHideANewContainer) {
  RunInStore([&]() -> Task<> {
    co_await Delete(1);
    co_await process().Sleep(1s);
    EXPECT_OK(co_await Append(kContainerCount + 1, 0, kRecordSize));
  });
  process().CutPower();
  Reopen();
  EXPECT_FALSE(store().may_have_lost_records());
  ExpectSegments(2, kContainerCount + 1);
}

TEST_F(ContainerCatalogTest, ReleaseSurvivesAPowerLossAtEachStep) {
  uint64_t last_number = 0;
  const auto replace_segments = [&]() -> Task<> {
    last_number = kContainerCount;
    for (const uint64_t number : {1, 2}) {
      co_await Delete(number);
      co_await process().Sleep(1s);
      CO_ASSERT_OK(co_await Append(last_number + 1, 0, kRecordSize));
      ++last_number;
    }
  };
  CutPowerAtEachWakeup(replace_segments, [&] {
    RunInStore([&]() -> Task<> { EXPECT_OK(co_await Append(++last_number, 0, kRecordSize)); });
    Reopen();
    EXPECT_FALSE(store().may_have_lost_records());
    ExpectSegments(3, last_number);
  });
}

TEST_F(ContainerCatalogTest, MissingFileOfARowIsALoss) {
  process().Crash();
  SimulatedDisk::Snapshot snapshot = disk().TakeSnapshot();
  snapshot.erase(disk().ListFiles(kContainerDirectory).front());
  disk().RestoreSnapshot(snapshot);
  Reopen();
  EXPECT_TRUE(store().may_have_lost_records());
}

TEST_F(ContainerCatalogTest, IgnoresTheRowsAfterACheckpointOfAnEarlierRelease) {
  process().Crash();
  SimulatedProcess& editor = simulator().AddProcess("editor");
  editor.Crash();
  editor.disk().RestoreSnapshot(disk().TakeSnapshot());
  bool is_written = false;
  editor.Start([&](Runtime& runtime) -> Task<> {
    CO_ASSERT_OK_AND_ASSIGN(const auto index,
                            co_await runtime.disk().OpenKeyValueStore("/data/index", {}));
    const std::string key = EncodeRowKey(RowKind::kCheckpoint, 0);
    CO_ASSERT_OK_AND_ASSIGN(const auto value, co_await index->Get(key));
    CO_ASSERT_OK_AND_ASSIGN(auto row, ParseRow<pb::IndexCheckpoint>(value.value_or("")));
    row.clear_has_valid_catalog();
    CO_ASSERT_OK(co_await index->Write(std::vector(1, KeyUpdate{key, row.SerializeAsString()})));
    CO_ASSERT_OK(co_await index->Flush());
    is_written = true;
  });
  ASSERT_TRUE(simulator().RunUntil([&] { return is_written; }));
  disk().RestoreSnapshot(editor.disk().TakeSnapshot());
  EXPECT_EQ(ReopenAndCountHeaderReads(), kContainerCount);
  EXPECT_EQ(ReopenAndCountHeaderReads(), ContainerCatalog::kUncatalogedCount);
}

TEST_F(ContainerCatalogTest, RestoresADamagedHeaderBeforeARebuildNeedsIt) {
  SimulatedFile& file = *disk().FindFile(disk().ListFiles(kContainerDirectory).front());
  file.CorruptByte(10);
  file.CorruptByte((kContainerHeaderSize / 2) + 10);
  simulator().RunFor(2 * ContainerChecker::kInterval);
  EXPECT_TRUE(store().damage().is_scrub_needed);
  process().Crash();
  SimulatedDisk::Snapshot snapshot = disk().TakeSnapshot();
  std::erase_if(snapshot, [](const auto& entry) { return entry.first.starts_with("/data/index"); });
  disk().RestoreSnapshot(snapshot);
  Reopen();
  EXPECT_FALSE(store().may_have_lost_records());
  ExpectSegments(1, kContainerCount);
}

// These reads also expose the hung disk of an idle node.
TEST_F(ContainerCatalogTest, IdleNodeKeepsReadingItsContainers) {
  simulator().RunFor(5min);
  ASSERT_FALSE(store().damage().is_scrub_needed);
  disk().SetFaults({.read_error_probability = 1});
  simulator().RunFor(2 * ContainerChecker::kInterval);
  EXPECT_TRUE(store().damage().is_scrub_needed);
}

TEST_F(ContainerCatalogTest, IntactContainersNeedNoScrub) {
  simulator().RunFor(static_cast<int>(kContainerCount + 1) * ContainerChecker::kInterval);
  EXPECT_FALSE(store().damage().is_scrub_needed);
}

}  // namespace
}  // namespace epochfs
