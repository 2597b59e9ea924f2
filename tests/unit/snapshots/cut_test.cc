// A snapshot is one instant of all shards and all open files.
#include <gmock/gmock.h>

#include "client/synchronous_commits.h"
#include "support/raw_session.h"
#include "unit/snapshots/snapshot_fixture.h"

namespace epochfs {
namespace {

class CutTest : public testing::Test, public SnapshotFixture {
 protected:
  uint64_t CountTracePoint(std::string_view name) { return simulator().GetTracePointCount(name); }

  const std::string directory = FindDirectoryOnShard(1);
  const std::string path = directory + "/file";
};

TEST_F(CutTest, HasTheUncommittedWritesOfOpenFiles) {
  const FileHandle file = OpenForWriting(path);
  WriteAt(file, 0, "before");
  ASSERT_EQ(GetCommittedSize(file), 0);
  ASSERT_OK(RunTask(admin().CreateSnapshot("s")));
  WriteAt(file, 0, "after!");
  EXPECT_EQ(ReadContent("/.snapshots/s" + path), "before");
  EXPECT_EQ(ReadContent(path), "after!");
}

TEST_F(CutTest, HasTheWrittenBackPagesOfAPageStream) {
  WriteContent(path, "0000");
  const FileHandle file = OpenForWriting(path);
  ASSERT_OK(RunTask(writer().AcquirePageGrant(file)));
  ASSERT_OK(RunTask(writer().WriteBackPages(file, 0, Bytes::FromString("1111"))));
  ASSERT_OK(RunTask(admin().CreateSnapshot("s")));
  ASSERT_OK(RunTask(writer().WriteBackPages(file, 0, Bytes::FromString("2222"))));
  EXPECT_EQ(ReadContent("/.snapshots/s" + path), "1111");
}

TEST_F(CutTest, WaitsForTheRecoveryOfADeadWriter) {
  Client& client = cluster().AddClient();
  ASSERT_OK_AND_ASSIGN(const FileHandle file,
                       RunTask(OpenFileHandle(client, path, O_RDWR | O_CREAT)));
  ASSERT_OK(RunTask(client.Write(file, 0, Bytes::FromString("acknowledged"))));
  cluster().CrashClient(client);
  ASSERT_OK(RunTask(admin().CreateSnapshot("s")));
  EXPECT_EQ(CountTracePoint("snapshot.attempt_failed"), 0);
  EXPECT_EQ(ReadContent("/.snapshots/s" + path), "acknowledged");
}

// The session renews its lease, but answers no check and no revocation.
void OpenIgnoredStream(RawSession& session) {
  session.StartPolling();
  pb::CreateRequest request;
  request.set_parent(ToInteger(kRootInodeId));
  request.set_name("file");
  request.set_mode(S_IFREG | 0644);
  request.set_should_open_stream(true);
  ASSERT_OK(session.Mutate(metadata_methods::kCreate, request));
}

TEST_F(CutTest, LiveClientThatDoesNotCommitIsEvicted) {
  RawSession session(cluster());
  OpenIgnoredStream(session);
  const FileHandle file = OpenForWriting(path);
  WriteAt(file, 0, "data");
  const Duration start_time = simulator().elapsed();
  ASSERT_OK(RunTask(admin().CreateSnapshot("s")));
  EXPECT_LT(simulator().elapsed() - start_time, 40s);
  EXPECT_TRUE(cluster().map().IsBlocklisted(session.instance_id()));
  WriteAt(file, 4, "more");
  EXPECT_EQ(ReadContent("/.snapshots/s" + path), "data");
}

TEST_F(CutTest, ErrorNamesAClientThatCannotBeEvicted) {
  RawSession session(cluster());
  OpenIgnoredStream(session);
  for (SimulatedProcess* server : cluster().processes()) server->Crash();
  const Result<pb::Snapshot> result = RunTask(admin().CreateSnapshot("s"));
  ASSERT_TRUE(HasErrorCode(result, ErrorCode::kBusy));
  EXPECT_THAT(result.error().message,
              testing::HasSubstr(fmt::format("evict {}", session.instance_id())));
  EXPECT_EQ(CountTracePoint("snapshot.freezing"), 0);
}

TEST_F(CutTest, SuccessorRefusesTheRoundsOfItsPredecessor) {
  pb::SynchronizeWritersRequest request;
  request.set_snapshot_id(kManualSnapshotId);
  request.set_writer_instance_id(cluster().map().FindShard(ShardId{1})->writer_instance_id());
  ASSERT_OK(RunTask(CallAsPeer(1, kSynchronizeWriters, request)));
  cluster().GetActiveServer(ShardId{1}).Restart();
  ASSERT_TRUE(RunTask(cluster().WaitUntilShardsServe()));
  EXPECT_ERROR(RunTask(FreezeShard(1)), ErrorCode::kVersionMismatch);
  EXPECT_ERROR(RunTask(CallAsPeer(1, kSynchronizeWriters, request)), ErrorCode::kVersionMismatch);
}

TEST_F(CutTest, StreamThatOpensDuringTheRoundsCommitsEachWrite) {
  RunRound(&SnapshotFixture::SynchronizeWriters);
  const FileHandle file = OpenForWriting(path);
  WriteAt(file, 0, "data");
  EXPECT_EQ(GetCommittedSize(file), 4);
}

TEST(CutRaceTest, CheckThatOvertakesACreateResponseCoversItsStream) {
  SnapshotFixture fixture;
  const std::string directory = fixture.FindDirectoryOnShard(1);
  fixture.WriteContent(directory + "/first", "");
  fixture.simulator().RunFor(1s);
  // The shard opens the stream at once, but responds only when its journal has that.
  for (SimulatedProcess* node : fixture.cluster().nodes()) node->Pause();
  const auto file = fixture.StartTask(
      OpenFileHandle(fixture.writer(), directory + "/file", O_RDWR | O_CREAT | O_EXCL));
  fixture.simulator().RunFor(10ms);
  ASSERT_OK(fixture.RunTask(fixture.SynchronizeWriters(1)));
  ASSERT_FALSE(file->has_value());
  for (SimulatedProcess* node : fixture.cluster().nodes()) node->Resume();
  ASSERT_OK_AND_ASSIGN(const FileHandle handle, fixture.WaitForResult(file));
  fixture.WriteAt(handle, 0, "data");
  EXPECT_EQ(fixture.GetCommittedSize(handle), 4);
}

TEST(SynchronousCommitsTest, OnlyTheEndOfTheSameOrALaterSnapshotEndsTheMode) {
  SynchronousCommits commits;
  commits.RecordPending(ShardId{1}, 7);
  commits.RecordFinished(ShardId{1}, 0);
  commits.RecordFinished(ShardId{1}, 6);
  commits.RecordFinished(ShardId{2}, 7);
  commits.RecordPending(ShardId{1}, 5);
  EXPECT_EQ(commits.GetPendingId(ShardId{1}), 7);
  commits.RecordFinished(ShardId{1}, 7);
  commits.RecordPending(ShardId{1}, 7);  // From a replayed response.
  EXPECT_EQ(commits.GetPendingId(ShardId{1}), 0);
}

TEST_F(CutTest, SynchronousCommitsLastExactlyUntilTheCut) {
  const FileHandle file = OpenForWriting(path);
  RunRound(&SnapshotFixture::SynchronizeWriters);
  for (uint64_t size = 1; size <= 3; ++size) {
    WriteAt(file, size - 1, "x");
    EXPECT_EQ(GetCommittedSize(file), size);
  }
  RunRound(&SnapshotFixture::FreezeShard);
  RunRound(&SnapshotFixture::CutShard);
  WriteAt(file, 3, "x");  // Its response ends the mode.
  WriteAt(file, 4, "x");
  EXPECT_EQ(GetCommittedSize(file), 4);
}

TEST_F(CutTest, WriterDoesNotSeeItsOwnWriteWhileAFreezeDelaysIt) {
  const FileHandle file = OpenForWriting(path);
  WriteAt(file, 0, "old");
  RunRound(&SnapshotFixture::SynchronizeWriters);
  RunRound(&SnapshotFixture::FreezeShard);
  const auto write = StartTask(writer().Write(file, 0, Bytes::FromString("newer")));
  simulator().RunFor(100ms);
  EXPECT_EQ(RunTask(ReadFile(writer(), file)), "old");
  EXPECT_FALSE(write->has_value());
  RunRound(&SnapshotFixture::CutShard);
  EXPECT_OK(WaitForResult(write));
  EXPECT_EQ(RunTask(ReadFile(writer(), file)), "newer");
}

TEST_F(CutTest, FreezeDelaysOnlyChangesAndExpires) {
  WriteContent(path, "data");
  simulator().RunFor(
      1s);  // A read waits for the close of another client's stream, which is a change.
  RunRound(&SnapshotFixture::SynchronizeWriters);
  RunRound(&SnapshotFixture::FreezeShard);
  const Duration start_time = simulator().elapsed();
  EXPECT_EQ(ReadContent(path), "data");
  EXPECT_LT(simulator().elapsed() - start_time, 100ms);
  ExpectSuccess({MakeFile(directory + "/new")});
  EXPECT_GT(simulator().elapsed() - start_time, kMaxFreezeDuration - 100ms);
  EXPECT_LT(simulator().elapsed() - start_time, kMaxFreezeDuration + 100ms);
  EXPECT_ERROR(RunTask(CutShard(1)), ErrorCode::kVersionMismatch);
  EXPECT_ERROR(RunTask(SynchronizeWriters(1)), ErrorCode::kVersionMismatch);
}

TEST_F(CutTest, CutThatArrivesAfterTheDeletionIsRefused) {
  RunRound(&SnapshotFixture::SynchronizeWriters);
  RunRound(&SnapshotFixture::FreezeShard);
  ASSERT_OK(RunTask(DeleteCut(1)));
  EXPECT_ERROR(RunTask(CutShard(1)), ErrorCode::kVersionMismatch);
  EXPECT_TRUE(ListSnapshots().empty());
}

TEST(CutRaceTest, RenameBetweenShardsIsWhollyInOrOutAtEachStep) {
  for (const char* step : {"transaction.begun", "transaction.preparing", "transaction.prepared",
                           "transaction.deciding", "transaction.decided"}) {
    for (const uint32_t first_shard : {0, 1}) {
      SCOPED_TRACE(fmt::format("step={} first_shard={}", step, first_shard));
      SnapshotFixture fixture;
      const std::string path = fixture.FindDirectoryOnShard(0) + "/old";
      const std::string new_path = fixture.FindDirectoryOnShard(1) + "/new";
      fixture.WriteContent(path, "data");
      fixture.RunRound(&SnapshotFixture::SynchronizeWriters);
      const auto rename = fixture.StartTask(RenamePath(fixture.writer(), path, new_path));
      fixture.RunUntilTracePoint(step);
      // The freeze arrives before the transaction's next message.
      Simulator& simulator = fixture.simulator();
      SimulatedProcess& first_server = fixture.cluster().GetActiveServer(ShardId{0});
      simulator.network().Partition(first_server, fixture.cluster().GetActiveServer(ShardId{1}));
      const auto first_freeze = fixture.StartTask(fixture.FreezeShard(0));
      const auto second_freeze = fixture.StartTask(fixture.FreezeShard(1));
      simulator.RunFor(20ms);
      const bool is_frozen = first_freeze->has_value() && second_freeze->has_value();
      if (!is_frozen) simulator.network().Heal();
      ASSERT_OK(fixture.WaitForResult(first_freeze));
      ASSERT_OK(fixture.WaitForResult(second_freeze));
      ASSERT_OK(fixture.RunTask(fixture.CutShard(first_shard)));
      if (first_shard == 1 && is_frozen) ASSERT_OK(fixture.RunTask(fixture.CutShard(0)));
      simulator.network().Heal();
      simulator.RunFor(300ms);
      ASSERT_OK(fixture.RunTask(fixture.CutShard(1 - first_shard)));
      ASSERT_OK(fixture.WaitForResult(rename));
      fixture.ListSnapshots();
      const Tree tree = fixture.ReadSnapshot(SnapshotFixture::kManualName);
      EXPECT_EQ(tree.count(path) + tree.count(new_path), 1);
    }
  }
}

TEST(CutRaceTest, SplitMovesNoEntryAcrossTheCut) {
  for (const bool is_sender_first : {true, false}) {
    SnapshotFixture fixture(
        {.metadata_server_count = 3,
         .metadata = {.split = {.max_entry_count = 300, .batch_entry_count = 1, .window = 10ms}}});
    Simulator& simulator = fixture.simulator();
    const std::string directory = fixture.FindDirectoryOnShard(0);
    fixture.RunRound(&SnapshotFixture::SynchronizeWriters);
    fixture.CreateFiles(directory, 290);
    size_t file_count = 290;
    while (simulator.GetTracePointCount("split.moved") < 3 && file_count < 1000)
      fixture.ExpectSuccess({MakeFile(fmt::format("{}/file-{}", directory, file_count++))});
    fixture.RunUntilTracePoint("split.moving");
    fixture.RunRound(&SnapshotFixture::FreezeShard);
    const uint64_t batch_count = simulator.GetTracePointCount("split.receiving");
    EXPECT_EQ(batch_count, simulator.GetTracePointCount("split.moving"));
    ASSERT_OK(fixture.RunTask(fixture.CutShard(is_sender_first ? 0 : 1)));
    simulator.RunFor(500ms);
    EXPECT_EQ(simulator.GetTracePointCount("split.receiving"), batch_count);
    ASSERT_OK(fixture.RunTask(fixture.CutShard(is_sender_first ? 1 : 0)));
    fixture.RunUntilTracePoint("split.finished");
    fixture.ListSnapshots();
    EXPECT_EQ(fixture.ReadSnapshot(SnapshotFixture::kManualName).size(), 5 + file_count);
  }
}

TEST_F(CutTest, ShardThatIsAddedDuringTheRoundsFailsTheAttempt) {
  Client& slow_client = cluster().AddClient();
  ASSERT_OK(RunTask(OpenFileHandle(slow_client, path, O_RDWR | O_CREAT)));
  cluster().GetClientProcess(slow_client).Pause();
  const auto snapshot = StartTask(admin().CreateSnapshot("s"));
  RunUntilTracePoint("snapshot.synchronized");
  ASSERT_OK(RunTask(cluster().AddShards(1)));
  std::string new_directory;
  do {
    new_directory = fmt::format("/new-{}", simulator().elapsed().count());
    ExpectSuccess({MakeDirectory(new_directory)});
    simulator().RunFor(100ms);
  } while (GetShard(GetInodeId(new_directory)) != ShardId{2});
  ASSERT_FALSE(snapshot->has_value());
  cluster().GetClientProcess(slow_client).Resume();
  ASSERT_OK(WaitForResult(snapshot));
  EXPECT_EQ(CountTracePoint("snapshot.attempt_failed"), 1);
  EXPECT_TRUE(ReadSnapshot("s").contains(new_directory));
}

TEST(CutRaceTest, CreationAndDeletionSurviveACrashAtEachStep) {
  for (const char* step : kSnapshotSteps) {
    for (const uint32_t shard_index : {0, 1}) {
      SCOPED_TRACE(fmt::format("step={} shard_index={}", step, shard_index));
      SnapshotFixture fixture;
      const std::string path = fixture.FindDirectoryOnShard(1) + "/file";
      const FileHandle file = fixture.OpenForWriting(path);
      fixture.WriteAt(file, 0, "data");
      bool has_crashed = false;
      fixture.simulator().AddTracePointObserver([&](SimulatedProcess&, std::string_view name) {
        if (name == step && !std::exchange(has_crashed, true))
          fixture.cluster().GetActiveServer(ShardId{shard_index}).Restart();
      });
      const Tree expected = fixture.CreateSnapshot("s");
      ASSERT_OK(fixture.writer().Close(file));
      fixture.ExpectSuccess({UnlinkPath(path)});
      EXPECT_EQ(fixture.ReadSnapshot("s"), expected);
      fixture.ExpectAllSpaceReturns();
      EXPECT_TRUE(has_crashed);
    }
  }
}

}  // namespace
}  // namespace epochfs
