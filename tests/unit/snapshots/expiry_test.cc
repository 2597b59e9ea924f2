// On a full pool, a scheduled snapshot expires only if that leads to enough free space.
#include <gmock/gmock.h>

#include "unit/snapshots/space_fixture.h"

namespace epochfs {
namespace {

class ExpiryTest : public testing::Test, public SpaceFixture {
 protected:
  // Adds a rule, and waits for its first snapshot.
  void Schedule(std::string_view interval) {
    rules_ += fmt::format("rules {{ interval: '{}' retention_count: 5 }} ", interval);
    ASSERT_OK(RunTask(admin().SetSchedule(rules_ + "should_expire_on_full_pool: true")));
    RunUntilTracePoint("snapshot.completed");
  }

  // Returns those of the remaining scheduled snapshots.
  std::set<std::string> WaitAndListIntervals() {
    simulator().RunFor(3min);
    std::set<std::string> intervals;
    for (const auto& [name, snapshot] : ListSnapshots()) {
      if (!snapshot.schedule_interval().empty()) intervals.insert(snapshot.schedule_interval());
    }
    return intervals;
  }

  void WriteClonedFile(const std::string& clone_directory) {
    WriteContent("/a/source", std::string(2 * kMiB, 'x'));
    ASSERT_EQ(RunTask(CloneFile(writer(), "/a/source", clone_directory + "/clone")), 2 * kMiB);
  }

 private:
  std::string rules_;
};

using testing::ElementsAre;
using testing::IsEmpty;

TEST_F(ExpiryTest, KeepsSnapshotsWhoseDataAManualOneHasToo) {
  const std::vector<std::string> paths = WriteFiles("/a/file", 4);
  ASSERT_OK(RunTask(admin().CreateSnapshot("manual")));
  Schedule("monthly");
  RemoveFiles(paths);
  FillPool();
  EXPECT_THAT(WaitAndListIntervals(), ElementsAre("monthly"));

  DeleteSnapshot("manual");
  EXPECT_THAT(WaitAndListIntervals(), IsEmpty());
  EXPECT_FALSE(IsFull());
}

TEST_F(ExpiryTest, KeepsSnapshotsThatRetainTooLittleToClearTheFlag) {
  WriteContent("/a/small", "content");
  Schedule("monthly");
  RemoveFiles({"/a/small"});
  FillPool();
  EXPECT_THAT(WaitAndListIntervals(), ElementsAre("monthly"));
}

TEST_F(ExpiryTest, KeepsSnapshotsThatCannotBringThePoolBelowItsQuota) {
  const std::vector<std::string> paths = WriteFiles("/a/file", 12);
  Schedule("monthly");
  RemoveFiles({paths[0], paths[1]});
  SetQuota(10 * kFileSize);
  EXPECT_THAT(WaitAndListIntervals(), ElementsAre("monthly"));

  RemoveFiles({paths[2]});
  EXPECT_THAT(WaitAndListIntervals(), IsEmpty());
  EXPECT_FALSE(IsFull());
}

TEST_F(ExpiryTest, DeletesOnlyTheSnapshotsThatHaveTheData) {
  WriteContent("/a/small", "content");
  Schedule("monthly");
  const std::vector<std::string> paths = WriteFiles("/a/file", 4);
  Schedule("weekly");
  Schedule("daily");
  RemoveFiles(paths);
  RemoveFiles({"/a/small"});
  FillPool();
  EXPECT_THAT(WaitAndListIntervals(), ElementsAre("monthly"));
  EXPECT_FALSE(IsFull());
}

TEST_F(ExpiryTest, CountsAClonedSegmentOnlyOnceNoShardUsesIt) {
  const std::string directory = FindDirectoryOnShard(1 - ToInteger(GetShard(GetInodeId("/a"))));
  WriteClonedFile(directory);
  Schedule("monthly");
  RemoveFiles({directory + "/clone"});
  FillPool();
  EXPECT_THAT(WaitAndListIntervals(), ElementsAre("monthly"));

  RemoveFiles({"/a/source"});
  EXPECT_THAT(WaitAndListIntervals(), IsEmpty());
  EXPECT_FALSE(IsFull());
}

TEST_F(ExpiryTest, DeletesASnapshotThatKeepsGarbageFromItsCompaction) {
  const std::vector<std::string> paths = WriteFiles("/a/file", 8);
  FillPool();
  Schedule("monthly");
  TruncateFiles(paths, kFileSize / 8);
  ASSERT_OK(RunTask(admin().CreateSnapshot("manual")));
  EXPECT_THAT(WaitAndListIntervals(), ElementsAre("monthly"));

  DeleteSnapshot("manual");
  EXPECT_THAT(WaitAndListIntervals(), IsEmpty());
  EXPECT_FALSE(IsFull());
}

TEST_F(ExpiryTest, FullMetadataPoolExpiresOnlyASnapshotWithLargeUndoRows) {
  ExpectSuccess({MakeFile("/a/attributes")});
  for (int index = 0; index < 20; ++index) ASSERT_EQ(SetLargeXattr("/a/attributes", index), 0);
  Schedule("monthly");
  ExpectSuccess({MakeFile("/a/later")});
  FillPool();
  FillMetadataPool("/a/later");
  EXPECT_THAT(WaitAndListIntervals(), ElementsAre("monthly"));

  RemoveFiles({"/a/attributes"});
  EXPECT_THAT(WaitAndListIntervals(), IsEmpty());
  EXPECT_FALSE(IsFull(PoolId::kMetadata));
}

TEST_F(ExpiryTest, KeepsSnapshotsWhileANodeWithSpaceRestarts) {
  cluster().AddNode({.quota_bytes = 256 * kMiB});
  cluster().AddNode({.quota_bytes = 256 * kMiB});
  ASSERT_TRUE(cluster().RunUntilHealthy());
  const std::vector<std::string> paths = WriteFiles("/a/file", 12);
  Schedule("monthly");
  RemoveFiles(paths);
  const auto is_node_full = [](const auto& entry) { return entry.second.is_full(); };
  for (int index = 0; std::ranges::count_if(cluster().map().nodes(), is_node_full) < 2; ++index) {
    WriteContent(fmt::format("/b/{}", index), std::string(128 * kKiB, 'x'));
    simulator().RunFor(200ms);
  }
  ASSERT_FALSE(IsFull());
  cluster().nodes().back()->Crash();
  ASSERT_TRUE(simulator().RunUntil([&] { return IsFull(); }));
  simulator().RunFor(30s);
  cluster().nodes().back()->Restart();
  EXPECT_THAT(WaitAndListIntervals(), ElementsAre("monthly"));
}

}  // namespace
}  // namespace epochfs
