// A small commit and its copy are written in parallel, and no mark follows them.
#include <array>

#include "unit/storage/node_fixture.h"
#include "unit/storage/store_fixture.h"

namespace epochfs {
namespace {

constexpr const char* kCopiesPath = "/data/commit-copies";
constexpr size_t kRecordSize = 6000;

class CopyingStore : public StoreFixture {
 public:
  explicit CopyingStore(uint64_t seed = 1) : StoreFixture(seed) { EnableCommitCopies(); }
  ~CopyingStore() { simulator().Shutdown(); }

  // Only a log that overwrites a prepared file makes copies.
  Task<> AppendUntilCopied(LogKind log) {
    const uint64_t copy_count = simulator().GetTracePointCount("storage.commit_copied");
    while (simulator().GetTracePointCount("storage.commit_copied") == copy_count)
      CO_ASSERT_OK(co_await Append(++last_number_, 0, 100, pb::SPACE_CLASS_JOURNAL, log));
  }
  // Returns the path of the container file that has `pattern`, and its offset there.
  std::pair<std::string, size_t> FindInContainers(std::string_view pattern) {
    for (const std::string& path : disk().ListFiles(kContainerDirectory)) {
      const size_t offset = disk().FindFile(path)->Read(0, kGiB).find(pattern);
      if (offset != std::string::npos) return {path, offset};
    }
    ADD_FAILURE() << "no container has the pattern";
    return {kCopiesPath, 0};
  }

 private:
  uint64_t last_number_ = 1000;
};

// The power fails directly after the store has acknowledged the record of segment 1.
class CommitCopiesTest : public testing::Test, public CopyingStore {
 protected:
  CommitCopiesTest() {
    RunInStore([&]() -> Task<> {
      co_await AppendUntilCopied(LogKind::kData);
      EXPECT_OK(co_await Append(1, 0, kRecordSize));
    });
    process().CutPower();
    std::tie(container_path_, record_offset_) =
        FindInContainers(MakeRecord(SegmentId{1}, 0, 1).metadata);
  }

  SimulatedFile& GetContainerFile() { return *disk().FindFile(container_path_); }
  void ReopenAndVerifyRecord(bool is_loss_expected) {
    Reopen();
    EXPECT_EQ(store().may_have_lost_records(), is_loss_expected);
    EXPECT_TRUE(store().damage().segments.empty());
    RunInStore([&]() -> Task<> { EXPECT_OK(co_await ReadAndCompare(1, 0, kRecordSize)); });
  }

  std::string container_path_;
  size_t record_offset_ = 0;  // Within the entry's header.
};

TEST_F(CommitCopiesTest, RestoresADamagedHeaderAndPayload) {
  GetContainerFile().CorruptByte(record_offset_);
  GetContainerFile().CorruptByte(record_offset_ + kDiskBlockSize);
  ReopenAndVerifyRecord(/*is_loss_expected=*/false);
}

TEST_F(CommitCopiesTest, RestoresTheEndOfATruncatedContainer) {
  GetContainerFile() = SimulatedFile(GetContainerFile().Read(0, record_offset_));
  ReopenAndVerifyRecord(/*is_loss_expected=*/false);
}

TEST_F(CommitCopiesTest, RestoresForTheRebuildOfTheIndex) {
  GetContainerFile().CorruptByte(record_offset_);
  RemoveFiles("/data/index");
  ReopenAndVerifyRecord(/*is_loss_expected=*/false);
}

TEST_F(CommitCopiesTest, DamagedCopiesAreNoLossAndAreNotRestored) {
  SimulatedFile& file = *disk().FindFile(kCopiesPath);
  for (size_t offset = 0; offset < file.size(); offset += CommitCopies::kSlotSize)
    file.CorruptByte(offset + 100);
  file.MakeUnreadable(0);
  ReopenAndVerifyRecord(/*is_loss_expected=*/false);
}

TEST_F(CommitCopiesTest, ReportsTheLossOfTheContainer) {
  RemoveFiles(container_path_);
  RemoveFiles("/data/commit-marks");
  Reopen();
  EXPECT_TRUE(store().may_have_lost_records());
}

TEST_F(CommitCopiesTest, ReportsABadSectorInTheContainer) {
  GetContainerFile().MakeUnreadable(record_offset_);
  Reopen();
  EXPECT_TRUE(store().may_have_lost_records());
}

TEST_F(CommitCopiesTest, PowerLossAtAnyPointIsNoDamage) {
  GetContainerFile().CorruptByte(record_offset_);
  bool is_acknowledged = false;
  CutPowerAtEachWakeup(
      [&]() -> Task<> {
        co_await AppendUntilCopied(LogKind::kData);
        EXPECT_OK(co_await Append(1, kRecordSize, kRecordSize));
        is_acknowledged = true;
      },
      [&] {
        EXPECT_TRUE(store().damage().segments.empty());
        RunInStore([&]() -> Task<> {
          const uint64_t length = co_await GetLength(1);
          EXPECT_GE(length, is_acknowledged ? 2 * kRecordSize : kRecordSize);
          EXPECT_OK(co_await ReadAndCompare(1, 0, length));
        });
      });
}

// Release 0.2.0 would take damage to a commit without a mark for a torn write.
TEST(CommitCopiesOfANodeTest, NeedFeatureLevel2) {
  for (const FeatureLevel level : {FeatureLevel::kLevel1, FeatureLevel::kLevel2}) {
    NodeFixture nodes(/*seed=*/1, {.map_server = {.feature_level = level}});
    const pb::SegmentGrant grant =
        nodes.GrantSegment(nodes.map().groups(PoolId::kData).front().group_id);
    for (uint64_t offset = 0; offset < 200; ++offset)
      ASSERT_OK(nodes.simulator().Run(nodes.AppendToAllMembers(grant, offset, 1)));
    EXPECT_EQ(nodes.simulator().GetTracePointCount("storage.commit_copied") > 0,
              level == FeatureLevel::kLevel2);
  }
}

// Concurrent writers of records with and without copies, a power loss, and then one fault.
class DamagedLog : public CopyingStore {
 public:
  using CopyingStore::CopyingStore;
  ~DamagedLog() { simulator().Shutdown(); }

  void WriteUntilPowerLoss(LogKind log) {
    RunInStore([&] { return AppendUntilCopied(log); });
    for (size_t index = 0; index < lengths_.size(); ++index)
      process().Spawn(AppendRecords(index, log));
    simulator().RunFor(random().DrawDuration({5ms, 40ms}));
    process().CutPower();
  }

  // Applies one fault at or before the last acknowledged record.
  void DamageContainer() {
    const auto [path, record_offset] = FindInContainers(last_pattern_);
    const size_t distance = random().DrawBoolean(0.5) ? 0 : random().DrawInteger(record_offset);
    const size_t offset = record_offset - distance;
    SimulatedFile& file = *disk().FindFile(path);
    std::string content = file.Read(0, offset);
    switch (random().DrawInteger(4)) {
      case 0:
        return file.CorruptByte(offset);
      case 1:
        return RemoveFiles(path);
      case 2:
        content.resize(file.size());
        [[fallthrough]];
      default:
        file = SimulatedFile(content);
    }
  }

  // A record with an intact header keeps its length, and its read reports the damage.
  Task<> VerifyAcknowledgedLengths() {
    for (size_t index = 0; index < lengths_.size(); ++index) {
      EXPECT_GE(co_await GetLength(index + 1), lengths_[index]);
      const Status status = co_await ReadAndCompare(index + 1, 0, lengths_[index]);
      if (!status) EXPECT_ERROR(status, ErrorCode::kCorrupt);
    }
  }

 private:
  RandomSource& random() { return simulator().random(); }

  Task<> AppendRecords(size_t index, LogKind log) {
    while (true) {
      const size_t size = 64 + random().DrawInteger(random().DrawBoolean(0.1) ? 30'000 : 5000);
      CO_ASSERT_OK(co_await Append(index + 1, lengths_[index], size, pb::SPACE_CLASS_JOURNAL, log));
      last_pattern_ = MakePayload(SegmentId{index + 1}, lengths_[index], size);
      lengths_[index] += size;
      co_await process().Sleep(random().DrawDuration({0s, 300us}));
    }
  }

  std::array<uint64_t, 4> lengths_{};  // Acknowledged, by segment number - 1.
  std::string last_pattern_;           // The payload of the last acknowledged record.
};

TEST(DamagedLogTest, LosesNoAcknowledgedRecordWithoutAReport) {
  int restoration_count = 0;
  int loss_count = 0;
  for (const uint64_t seed : GetTestSeeds(/*default_seed_count=*/200)) {
    DamagedLog log(seed);
    log.WriteUntilPowerLoss(seed % 2 == 0 ? LogKind::kJournal : LogKind::kData);
    log.DamageContainer();
    log.Reopen();
    if (log.store().may_have_lost_records()) {
      ++loss_count;
      continue;
    }
    log.RunInStore([&] { return log.VerifyAcknowledgedLengths(); });
    restoration_count +=
        static_cast<int>(log.simulator().GetTracePointCount("storage.commit_restored"));
  }
  EXPECT_GT(restoration_count, 20);
  EXPECT_GT(loss_count, 20);
}

}  // namespace
}  // namespace epochfs
