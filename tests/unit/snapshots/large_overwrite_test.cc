// An overwrite of more extents than one transaction may change is atomic.
#include "metadata/files/content_editor.h"
#include "unit/snapshots/snapshot_fixture.h"

namespace epochfs {
namespace {

constexpr uint64_t kExtentCount = ContentEditor::kMaxChangedExtentCount + 1500;
constexpr uint64_t kFileSize = 2 * kExtentCount;
constexpr std::string_view kPageApplied = "commit.page_applied";

// The parameter is whether the overwriting stream is shared.
class LargeOverwriteTest : public testing::TestWithParam<bool>, public SnapshotFixture {
 protected:
  void SetUp() override {
    WriteFragments(path, kExtentCount);
    old_content = ReadContent(path);
    ASSERT_EQ(old_content.size(), kFileSize - 1);
    ASSERT_OK(RunTask(admin().CreateSnapshot("old")));
    if (GetParam()) {
      const FileHandle file = OpenForWriting(path);
      WriteAt(file, 0, "a");
      ASSERT_OK(writer().Close(file));
    } else {
      simulator().RunFor(8s);  // The file is then no longer contended.
    }
    ASSERT_OK_AND_ASSIGN(target, RunTask(OpenFileHandle(overwriter, path, O_RDWR)));
  }

  // The commit of an exclusive stream follows within seconds.
  void StartOverwrite() {
    cluster().GetClientProcess(overwriter).Spawn([this]() -> Task<> {
      EXPECT_OK(co_await overwriter.Write(target, 0, Bytes::FromString(new_content)));
      has_write_returned = true;
    });
  }

  void RunUntilCommitIsPartial() {
    RunUntilTracePoint(kPageApplied);
    ASSERT_EQ(has_write_returned, !GetParam()) << "the stream has the wrong capability";
  }

  void ExpectOverwritten() {
    EXPECT_TRUE(ReadContent(path) == new_content);
    EXPECT_EQ(RunTask(StatPath(reader(), path))->allocated_bytes(), kFileSize);
    EXPECT_TRUE(ReadContent("/.snapshots/old" + path) == old_content);
    EXPECT_EQ(simulator().GetTracePointCount("commit.pages_completed"), 1);
    WaitAndCheck();
    ExpectAllSpaceReturns();
  }

  const std::string path = FindDirectoryOnShard(1) + "/file";
  const std::string new_content = std::string(kFileSize, '#');
  std::string old_content;
  Client& overwriter = cluster().AddClient();
  FileHandle target{};
  bool has_write_returned = false;
};

INSTANTIATE_TEST_SUITE_P(SharedAndExclusive, LargeOverwriteTest, testing::Bool());

TEST_P(LargeOverwriteTest, ReaderAndSnapshotSeeNoPartOfIt) {
  StartOverwrite();
  RunUntilCommitIsPartial();
  const auto snapshot = StartTask(admin().CreateSnapshot("new"));
  EXPECT_TRUE(ReadContent(path) == new_content);
  ASSERT_OK(WaitForResult(snapshot));
  EXPECT_TRUE(ReadContent("/.snapshots/new" + path) == new_content);
  ASSERT_OK(overwriter.Close(target));
  ExpectOverwritten();
}

TEST_P(LargeOverwriteTest, WaitsForASnapshotWhoseWritersAreSynchronized) {
  RunRound(&SnapshotFixture::SynchronizeWriters);
  StartOverwrite();
  simulator().RunFor(500ms);
  EXPECT_EQ(simulator().GetTracePointCount(kPageApplied), 0);
  ASSERT_OK(RunTask(DeleteCut(1)));
  ASSERT_TRUE(simulator().RunUntil([&] { return has_write_returned; }));
  ASSERT_OK(overwriter.Close(target));
  ExpectOverwritten();
}

TEST_P(LargeOverwriteTest, SuccessorAppliesTheRepeatedRequestOnce) {
  StartOverwrite();
  RunUntilCommitIsPartial();
  cluster().GetActiveServer(ShardId{1}).Restart();
  EXPECT_TRUE(ReadContent(path) == new_content);
  ASSERT_TRUE(simulator().RunUntil([&] { return has_write_returned; }));
  ASSERT_OK(overwriter.Close(target));
  ExpectOverwritten();
}

TEST_P(LargeOverwriteTest, SuccessorCompletesItWithoutItsWriter) {
  StartOverwrite();
  RunUntilCommitIsPartial();
  cluster().CrashClient(overwriter);
  cluster().GetActiveServer(ShardId{1}).Restart();
  ExpectOverwritten();
}

class LargeRecoveryTest : public LargeOverwriteTest {};
INSTANTIATE_TEST_SUITE_P(Exclusive, LargeRecoveryTest, testing::Values(false));

TEST_P(LargeRecoveryTest, RecoveryOfADeadWriterSurvivesAFailover) {
  StartOverwrite();
  ASSERT_TRUE(simulator().RunUntil([&] { return has_write_returned; }));
  cluster().CrashClient(overwriter);
  ASSERT_EQ(simulator().GetTracePointCount(kPageApplied), 0);
  RunUntilCommitIsPartial();
  cluster().GetActiveServer(ShardId{1}).Restart();
  ExpectOverwritten();
}

class SlowJournalTest : public testing::Test, public SnapshotFixture {};

TEST_F(SlowJournalTest, PagesOfAnOverwriteShareJournalWrites) {
  constexpr uint64_t kPageCount = 30;
  constexpr uint64_t kCount = kPageCount * 1024;
  constexpr Duration kLatency = 40ms;
  WriteFragments("/a/file", kCount);
  const FileHandle file = OpenForWriting("/a/file");
  const std::string content(2 * kCount, '#');
  WriteAt(file, 0, content);
  for (SimulatedProcess* node : cluster().nodes()) node->disk().SetLatency({kLatency, kLatency});
  RunUntilTracePoint(kPageApplied);
  const TimePoint start_time = simulator().driver().GetTime();
  RunUntilTracePoint("commit.pages_completed");
  // Each journal write takes at least a write and a sync of the disks.
  EXPECT_LT((simulator().driver().GetTime() - start_time) / kLatency, 2 * (kPageCount - 1));
  ASSERT_OK(writer().Close(file));
  EXPECT_TRUE(ReadContent("/a/file") == content);
}

// The parameter is whether a truncation removes the extents instead of a write.
class JournalHeadroomTest : public testing::TestWithParam<bool>, public SnapshotFixture {
 protected:
  JournalHeadroomTest()
      : SnapshotFixture({.shard_count = 1, .storage = {.quota_bytes = 32 * kMiB}}) {}
};
INSTANTIATE_TEST_SUITE_P(WriteAndTruncation, JournalHeadroomTest, testing::Bool());

// The journal's quota is 4 MiB and its limit 8 MiB. The extents' undo rows take about 4 MiB.
TEST_P(JournalHeadroomTest, OtherChangesDoNotWaitForACheckpoint) {
  constexpr uint64_t kCount = 30'000;
  WriteFragments("/a/file", kCount);
  WriteContent("/b/other", "");
  ASSERT_OK(RunTask(admin().CreateSnapshot("s")));
  simulator().RunFor(1min);
  for (SimulatedProcess* map_server : cluster().processes()) map_server->Pause();
  for (int index = 0; index < 90; ++index)
    ExpectSuccess({SetXattr("/b/other", "user.key", std::string(30'000, 'a' + (index % 2)))});
  if (GetParam()) {
    ExpectSuccess({SetAttributes("/a/file", "size: 1")});
  } else {
    const FileHandle file = OpenForWriting("/a/file");
    WriteAt(file, 0, std::string(2 * kCount, '#'));
    ASSERT_OK(writer().Close(file));
  }
  simulator().RunFor(2s);
  const auto change =
      StartTask(ExecuteOperation(reader(), {}, SetAttributes("/b/other", "mode: 0600")));
  simulator().RunFor(1s);
  EXPECT_TRUE(change->has_value());

  for (SimulatedProcess* map_server : cluster().processes()) map_server->Resume();
  EXPECT_OK(WaitForResult(change));
  EXPECT_EQ(ReadContent("/a/file").size(), GetParam() ? 1 : 2 * kCount);
}

}  // namespace
}  // namespace epochfs
