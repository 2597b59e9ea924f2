#include "protocol/limits.h"
#include "stream/extent_map.h"
#include "unit/metadata/single_shard_fixture.h"

namespace epochfs {
namespace {

// Commits extents that no storage node holds, and compares the shard's state with a model.
class ExtentModelTest : public SingleShardFixture {
 protected:
  void SetUp() override {
    ASSERT_OK_AND_ASSIGN(file, CreateWithStream(session, "a"));
    for (const pb::SegmentGrant& grant : file.stream().segments()) UseSegment(grant);
  }

  void UseSegment(const pb::SegmentGrant& grant) {
    segment = grant;
    segment_length = 0;
    segment_ids.insert(grant.segment_id());
  }

  void CommitRandomWrites(int write_count, uint64_t file_size) {
    Runtime& runtime = simulator.driver();
    ExtentMap writes;
    for (int index = 0; index < write_count; ++index) {
      const uint64_t length = 1 + runtime.GetRandom(8 * kKiB);
      writes.Insert(MakeExtent(segment, runtime.GetRandom(file_size), length, segment_length));
      segment_length += length;
    }
    pb::CommitStreamRequest commit = MakeCommitRequest(file);
    for (const pb::Extent& extent : writes.GetExtents())
      model.Insert(*commit.add_extents() = extent);
    commit.add_finished_segments(segment.segment_id());
    ASSERT_OK(session.Mutate(methods::kCommitStream, commit));

    pb::AddSegmentsRequest request;
    request.set_inode(commit.inode());
    request.set_stream_id(commit.stream_id());
    ASSERT_OK_AND_ASSIGN(const auto added, session.Mutate(methods::kAddSegments, request));
    UseSegment(added.segments(0));
  }

  void SetAttributes(const pb::AttributeChanges& changes) {
    pb::SetAttributesRequest request;
    request.mutable_header()->add_exempt_inodes(file.entry().inode());
    request.set_inode(file.entry().inode());
    *request.mutable_changes() = changes;
    ASSERT_OK(session.Mutate(methods::kSetAttributes, request));
  }

  void TruncateFile(uint64_t size) {
    pb::AttributeChanges changes;
    changes.set_size(size);
    SetAttributes(changes);
    model.Truncate(size);
  }

  void PunchHole(uint64_t offset, uint64_t length) {
    pb::AttributeChanges changes;
    changes.set_hole_offset(offset);
    changes.set_hole_length(length);
    SetAttributes(changes);
    model.Erase(offset, std::min(length, UINT64_MAX - offset));
  }

  // Returns the file's state with all pages of its extents.
  pb::InodeState GetFullState() {
    pb::InodeState state;
    pb::GetInodeRequest request;
    request.set_inode(file.entry().inode());
    do {
      request.set_extents_offset(state.extents_end());
      state.MergeFrom(session.Call(methods::kGetInode, request).value().state());
    } while (state.extents_end() < state.attributes().size());
    return state;
  }

  void ExpectExtentsMatchModel() {
    const pb::InodeState state = GetFullState();
    const std::vector<pb::Extent> expected = model.GetExtents();
    ASSERT_EQ(state.extents_size(), std::ssize(expected));
    uint64_t allocated_bytes = 0;
    for (int index = 0; index < state.extents_size(); ++index) {
      ASSERT_EQ(state.extents(index).SerializeAsString(), expected[index].SerializeAsString());
      allocated_bytes += expected[index].length();
    }
    EXPECT_EQ(state.attributes().allocated_bytes(), allocated_bytes);
  }

  void CloseAndCheckReferences() {
    pb::CommitStreamRequest commit = MakeCommitRequest(file);
    commit.set_should_close(true);
    ASSERT_OK(session.Mutate(methods::kCommitStream, commit));
    std::set<uint64_t> unreferenced_ids = segment_ids;
    for (const pb::Extent& extent : model.GetExtents()) unreferenced_ids.erase(extent.segment_id());
    simulator.RunFor(2s);
    EXPECT_EQ(FindUnreferencedSegments(segment_ids), unreferenced_ids);
    TruncateFile(0);
    simulator.RunFor(5s);
    EXPECT_EQ(FindUnreferencedSegments(segment_ids), segment_ids);
  }

  RawSession& session = AddPollingSession();
  pb::EntryResponse file;
  pb::SegmentGrant segment;
  uint64_t segment_length = 0;
  std::set<uint64_t> segment_ids;
  ExtentMap model;
};

TEST_F(ExtentModelTest, RandomOverwritesHolesAndTruncationsMatchTheModel) {
  Runtime& runtime = simulator.driver();
  for (int step = 0; step < 400; ++step) {
    CommitRandomWrites(1 + runtime.GetRandom(3), 128 * kKiB);
    if (step % 10 == 3) TruncateFile(runtime.GetRandom(256 * kKiB));
    if (step % 4 == 1) PunchHole(runtime.GetRandom(160 * kKiB), runtime.GetRandom(16 * kKiB));
    if (step % 70 == 20) PunchHole(runtime.GetRandom(160 * kKiB), UINT64_MAX);
    if (step % 70 == 50) TruncateFile(0);
    ASSERT_NO_FATAL_FAILURE(ExpectExtentsMatchModel()) << "step=" << step;
  }
  CloseAndCheckReferences();
}

TEST_F(ExtentModelTest, SparseTerabyteFileWithManyExtentsSurvivesAFailover) {
  for (int step = 0; step < 200; ++step) {
    CommitRandomWrites(500, 1024 * kGiB);
    if (step != 190) continue;
    FailOver();
    ASSERT_OK(session.Open());
    session.StartPolling();
  }
  TruncateFile(512 * kGiB);
  ExpectExtentsMatchModel();
  CloseAndCheckReferences();
}

TEST_F(ExtentModelTest, RemovalOfManyExtentsIsAtomicAndUsesBoundedTransactions) {
  for (int step = 0; step < 100; ++step) CommitRandomWrites(500, 1024 * kGiB);
  PunchHole(100 * kGiB, 200 * kGiB);
  ExpectExtentsMatchModel();
  TruncateFile(400 * kGiB);
  FailOver();
  ASSERT_OK(session.Open());
  session.StartPolling();
  ExpectExtentsMatchModel();
  CommitRandomWrites(500, 1024 * kGiB);
  TruncateFile(50 * kGiB);
  CommitRandomWrites(500, 1024 * kGiB);
  ExpectExtentsMatchModel();
  CloseAndCheckReferences();
  EXPECT_GT(simulator.GetTracePointCount("deletion.extent_page_purged"), 40U);
}

TEST_F(ExtentModelTest, CommitOfAnySizeUsesBoundedTransactions) {
  const auto count_pages = [&] { return simulator.GetTracePointCount("commit.page_applied"); };
  CommitRandomWrites(20'000, 1024 * kGiB);
  EXPECT_GE(count_pages(), 19U);
  ExpectExtentsMatchModel();

  // No extent of this commit replaces many, but together they do.
  const uint64_t page_count = count_pages();
  pb::CommitStreamRequest commit = MakeCommitRequest(file);
  for (uint64_t offset = 0; offset < 900 * kGiB; offset += 10 * kGiB)
    model.Insert(*commit.add_extents() = MakeExtent(segment, offset, 9 * kGiB, offset));
  commit.add_finished_segments(segment.segment_id());
  const uint64_t content_version = GetFullState().attributes().content_version();
  ASSERT_OK(session.Mutate(methods::kCommitStream, commit));
  ASSERT_OK(session.Call(methods::kCommitStream, commit));
  EXPECT_GE(count_pages() - page_count, 15U);
  EXPECT_EQ(GetFullState().attributes().content_version(), content_version + 1);
  ExpectExtentsMatchModel();
  CloseAndCheckReferences();
}

TEST_F(ExtentModelTest, InvalidLargeCommitChangesNothing) {
  CommitRandomWrites(5000, 1024 * kGiB);
  pb::CommitStreamRequest commit = MakeCommitRequest(file);
  *commit.add_extents() = MakeExtent(segment, 0, 1024 * kGiB);
  *commit.add_extents() = MakeExtent(segment, kMaxFileSize, 1);
  EXPECT_ERROR(session.Mutate(methods::kCommitStream, commit), ErrorCode::kFileTooLarge);
  ExpectExtentsMatchModel();
}

TEST_F(ExtentModelTest, SequentialCommitsCoalesce) {
  for (uint64_t offset = 0; offset < 1000; offset += 10) {
    pb::CommitStreamRequest commit = MakeCommitRequest(file);
    model.Insert(*commit.add_extents() = MakeExtent(segment, offset, 10, offset));
    ASSERT_OK(session.Mutate(methods::kCommitStream, commit));
  }
  EXPECT_EQ(GetFullState().extents_size(), 1);
  CloseAndCheckReferences();
}

TEST_F(ExtentModelTest, InvalidCommitChangesNothing) {
  ASSERT_OK_AND_ASSIGN(const auto other_file, CreateWithStream(session, "b"));
  for (const auto& [extent, expected_code] : std::vector<std::pair<pb::Extent, ErrorCode>>{
           {MakeExtent(other_file.stream().segments(0), 10, 1), ErrorCode::kInvalidArgument},
           {MakeExtent(segment, 10, 0), ErrorCode::kInvalidArgument},
           {MakeExtent(segment, 10, 2, UINT64_MAX), ErrorCode::kInvalidArgument},
           {MakeExtent(segment, kMaxFileSize, 1), ErrorCode::kFileTooLarge},
           {MakeExtent(segment, UINT64_MAX, 2), ErrorCode::kFileTooLarge}}) {
    pb::CommitStreamRequest commit = MakeCommitRequest(file);
    *commit.add_extents() = MakeExtent(segment, 0, 10);
    *commit.add_extents() = extent;
    commit.set_should_close(true);
    EXPECT_ERROR(session.Mutate(methods::kCommitStream, commit), expected_code);
  }
  ExpectExtentsMatchModel();
  const uint64_t unissued_id = 1'000'000;
  EXPECT_TRUE(FindUnreferencedSegments({segment.segment_id(), unissued_id}).empty());
}

using FileSpaceTest = SingleShardFixture;

TEST_F(FileSpaceTest, UnlinkOfAClosedFileFreesItsSpaceWithoutAnOrphan) {
  Client& writer = cluster.AddClient();
  Client& reader = cluster.AddClient();
  for (Client* remover : {&writer, &reader}) {
    ASSERT_OK(RunTask(WriteFile(writer, "/a", std::string(kMiB, 'x'))));
    ASSERT_OK(RunTask(ReadFile(reader, "/a")));
    simulator.RunFor(5s);
    EXPECT_GE(GetUsedBytes(), kMiB);
    ASSERT_OK(RunTask(UnlinkPath(*remover, "/a")));
    simulator.RunFor(5s);
    EXPECT_EQ(GetUsedBytes(), 0U);
  }
  EXPECT_EQ(simulator.GetTracePointCount("file.orphaned"), 0U);
}

TEST_F(FileSpaceTest, SpaceUsageOutlastsTheMapService) {
  Client& client = cluster.AddClient();
  SetDataQuota(10 * kMiB);
  ASSERT_OK(RunTask(WriteFile(client, "/a", std::string(kMiB, 'x'))));
  simulator.RunFor(5s);
  EXPECT_EQ(RunTask(client.GetSpaceUsage()).value().available_bytes, 9 * kMiB);
  for (SimulatedProcess* map_server : cluster.processes()) map_server->Crash();
  simulator.RunFor(5s);
  EXPECT_EQ(RunTask(client.GetSpaceUsage()).value().available_bytes, 9 * kMiB);
}

TEST_F(FileSpaceTest, TakeoverResumesDeletions) {
  Client& client = cluster.AddClient();
  ASSERT_OK(RunTask(WriteFile(client, "/a", std::string(kMiB, 'x'))));
  SimulatedProcess& server = cluster.GetActiveServer(ShardId{0});
  server.CrashAtTracePoint("deletion.batch_read");
  ASSERT_OK(RunTask(UnlinkPath(client, "/a")));
  simulator.RunFor(15s);
  EXPECT_FALSE(server.is_running());
  EXPECT_EQ(GetUsedBytes(), 0U);
}

TEST_F(FileSpaceTest, UnlinkedFileStaysUsableThroughAFailoverUntilItIsClosed) {
  Client& remover = cluster.AddClient();
  Client& opener = cluster.AddClient();
  ASSERT_OK(RunTask(WriteFile(remover, "/a", "content")));
  ASSERT_OK_AND_ASSIGN(const FileHandle file, RunTask(OpenFileHandle(opener, "/a", O_RDWR)));
  ASSERT_OK_AND_ASSIGN(const InodeId inode_id, opener.GetInodeId(file));
  ASSERT_OK(RunTask(UnlinkPath(remover, "/a")));
  FailOver();
  simulator.RunFor(30s);
  ASSERT_OK(RunTask(opener.Write(file, std::nullopt, Bytes::Copy("s"))));
  EXPECT_EQ(RunTask(ReadFile(opener, file)), "contents");

  ASSERT_OK(opener.Close(file));
  simulator.RunFor(5s);
  EXPECT_EQ(GetUsedBytes(), 0U);
  EXPECT_ERROR(RunTask(remover.GetAttributes(inode_id)), ErrorCode::kStale);
}

TEST_F(FileSpaceTest, EvictionDeletesTheClientsOrphans) {
  Client& client = cluster.AddClient();
  ASSERT_OK(WriteWithoutClosing(client, "a", "content"));
  ASSERT_OK(RunTask(UnlinkPath(client, "/a")));
  cluster.CrashClient(client);
  simulator.RunFor(5s);
  EXPECT_GT(GetUsedBytes(), 0U);
  simulator.RunFor(15s);
  EXPECT_EQ(GetUsedBytes(), 0U);
}

TEST_F(FileSpaceTest, WriteThatWaitsForItsReplicasFailsOnceThePoolIsFull) {
  Client& writer = cluster.AddClient();
  ASSERT_OK_AND_ASSIGN(const FileHandle file, WriteWithoutClosing(writer, "a", "first"));
  // No node refuses the write, and the shard refuses a segment to resend it to.
  for (const SimulatedProcess* node : cluster.nodes()) {
    simulator.network().Block(cluster.GetClientProcess(writer), *node);
  }
  const auto write = StartTask(writer.Write(file, 0, Bytes::Copy("later")));
  simulator.RunFor(2s);
  SetDataQuota(1);

  simulator.RunFor(20s);
  ASSERT_TRUE(write->has_value());
  EXPECT_ERROR(**write, ErrorCode::kNoSpace);
  EXPECT_EQ(RunTask(ReadFile(cluster.AddClient(), "/a")), "first");
}

TEST_F(FileSpaceTest, FullPoolRefusesOnlyNewSpace) {
  Client& writer = cluster.AddClient();
  const std::string content(2 * kMiB, 'x');
  ASSERT_OK(WriteWithoutClosing(writer, "a", content));
  cluster.CrashClient(writer);
  SetDataQuota(kMiB);
  const auto is_full = [&] { return cluster.map().pool(PoolId::kData).is_full(); };
  ASSERT_TRUE(simulator.RunUntil(is_full));

  Client& client = cluster.AddClient();
  EXPECT_ERROR(RunTask(WriteFile(client, "/b", "x")), ErrorCode::kNoSpace);
  EXPECT_EQ(RunTask(ReadFile(client, "/b")), "");
  EXPECT_TRUE(RunTask(ReadFile(client, "/a")) == content);
  ASSERT_OK(RunTask(UnlinkPath(client, "/a")));
  ASSERT_TRUE(simulator.RunUntil(std::not_fn(is_full)));
  simulator.RunFor(1s);
  EXPECT_OK(RunTask(WriteFile(client, "/b", "x")));
}

class CompactionTest : public SingleShardFixture {
 protected:
  void SetUp() override {
    ASSERT_OK_AND_ASSIGN(const FileHandle file, WriteWithoutClosing(writer, "a", content));
    for (int index = 0; index < 1500; ++index) {
      const std::string data(300, static_cast<char>('a' + index % 26));
      const uint64_t offset = simulator.driver().GetRandom(content.size() - data.size());
      ASSERT_OK(RunTask(writer.Write(file, offset, Bytes::Copy(data))));
      content.replace(offset, data.size(), data);
    }
    ASSERT_OK(writer.Close(file));
    ASSERT_OK_AND_ASSIGN(read_handle, RunTask(OpenFileHandle(reader, "/a", O_RDONLY)));
    EXPECT_GT(RunTask(reader.ListExtents(read_handle)).value().size(), 1024U);
  }

  void ExpectCompacted() {
    ASSERT_TRUE(simulator.RunUntil(
        [&] { return simulator.GetTracePointCount("compaction.file_completed") > 0; }));
    simulator.RunFor(5s);
    EXPECT_TRUE(RunTask(ReadFile(reader, read_handle)) == content);
    EXPECT_LE(RunTask(reader.ListExtents(read_handle)).value().size(), 4U);
    EXPECT_EQ(GetUsedBytes(), content.size());
  }

  Client& writer = cluster.AddClient();
  Client& reader = cluster.AddClient();
  std::string content = std::string(kMiB, '.');
  FileHandle read_handle{};
};

TEST_F(CompactionTest, MergesExtentsAndFreesOverwrittenBytes) {
  ASSERT_OK_AND_ASSIGN(const pb::Attributes before, RunTask(StatPath(reader, "/a")));
  ExpectCompacted();
  ASSERT_OK_AND_ASSIGN(pb::Attributes after, RunTask(StatPath(reader, "/a")));
  after.set_content_version(before.content_version());
  EXPECT_EQ(after.SerializeAsString(), before.SerializeAsString());
}

TEST_F(CompactionTest, SkipsAFileWhoseCopyCouldFillThePool) {
  SetDataQuota(2 * kMiB);
  simulator.RunFor(1min);
  EXPECT_GT(simulator.GetTracePointCount("compaction.abandoned"), 0U);
  EXPECT_EQ(simulator.GetTracePointCount("compaction.window_copied"), 0U);
}

TEST_F(CompactionTest, FreesGarbageOfAFullPoolAfterATakeover) {
  FailOver();  // Loses the schedule.
  SetDataQuota(content.size() * 5 / 4);
  const auto is_full = [&] { return cluster.map().pool(PoolId::kData).is_full(); };
  ASSERT_TRUE(simulator.RunUntil(is_full));
  ASSERT_TRUE(simulator.RunUntil(std::not_fn(is_full), 2min));
  EXPECT_TRUE(RunTask(ReadFile(reader, read_handle)) == content);
}

TEST_F(CompactionTest, KeepsAWriteThatRacesWithTheCopy) {
  RawSession& holder = AddPollingSession();  // Its read grant delays the commit of the copy.
  ASSERT_OK(holder.Call(methods::kLookup, MakeLookupRequest("a")));
  ASSERT_OK_AND_ASSIGN(const FileHandle file, RunTask(OpenFileHandle(writer, "/a", O_WRONLY)));
  simulator.RunFor(8s);
  const auto write = StartTask(writer.Write(file, 5, Bytes::Copy("RACE")));
  content.replace(5, 4, "RACE");
  ASSERT_TRUE(simulator.RunUntil(
      [&] { return simulator.GetTracePointCount("compaction.window_copied") > 0; }));
  ASSERT_OK(ReleaseGrant(holder, holder.revocations().at(0)));
  ASSERT_OK(WaitForResult(write));
  EXPECT_EQ(simulator.GetTracePointCount("compaction.abandoned"), 1U);
  ASSERT_OK(writer.Close(file));
  ExpectCompacted();
}

TEST_F(CompactionTest, TakeoverDeletesUncommittedCopies) {
  SimulatedProcess& server = cluster.GetActiveServer(ShardId{0});
  server.CrashAtTracePoint("compaction.window_copied");
  ASSERT_TRUE(simulator.RunUntil([&] { return !server.is_running(); }));
  simulator.RunFor(5s);
  EXPECT_TRUE(RunTask(ReadFile(writer, "/a")) == content);  // Schedules the file again.
  ExpectCompacted();
}

}  // namespace
}  // namespace epochfs
