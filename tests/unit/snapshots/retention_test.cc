// Snapshots keep exactly the data that they show.
#include <gmock/gmock.h>

#include "stream/storage_methods.h"
#include "support/storage_test_instance.h"
#include "unit/snapshots/snapshot_fixture.h"

namespace epochfs {
namespace {

constexpr uint64_t kFileSize = 100'000;

std::string MakeContent(char character) { return std::string(kFileSize, character); }

class RetentionTest : public testing::Test, public SnapshotFixture {
 protected:
  void SetExclusion(const std::string& path, bool is_excluded) {
    ExpectSuccess(
        {SetAttributes(path, fmt::format("is_excluded_from_snapshots: {}", is_excluded))});
  }
  uint64_t CountStoredFiles() {
    WaitAndCheck();
    return GetUsedBytes() / kFileSize;
  }
};

TEST_F(RetentionTest, OrphanCollectorKeepsRetainedSegments) {
  WriteContent("/a/file", MakeContent('a'));
  CreateSnapshot("s");
  const InodeId inode_id = GetInodeId("/a/file");
  pb::FindUnreferencedSegmentsRequest request;
  request.set_shard_id(ToInteger(GetShard(inode_id)));
  request.add_segment_ids(RunTask(inode_source().DumpInode(inode_id, 0))->extents(0).segment_id());
  const RpcClient rpc(cluster().pool());
  const auto count_unreferenced_segments = [&] {
    WaitAndCheck();
    return RunTask(CallShard(rpc, cluster().follower(), GetShard(inode_id),
                             kFindUnreferencedSegments, request))
        ->segment_ids_size();
  };
  ExpectSuccess({UnlinkPath("/a/file")});
  EXPECT_EQ(count_unreferenced_segments(), 0);
  EXPECT_EQ(ReadContent("/.snapshots/s/a/file"), MakeContent('a'));
  DeleteSnapshot("s");
  EXPECT_EQ(count_unreferenced_segments(), 1);
}

TEST_F(RetentionTest, CompactionKeepsTheOldSegments) {
  const FileHandle file = OpenForWriting("/a/file");
  for (uint64_t index = 200; index > 0; --index) WriteAt(file, index, std::to_string(index % 10));
  ASSERT_OK(writer().Close(file));
  const Tree expected = CreateSnapshot("s");
  RunUntilTracePoint("compaction.file_completed");
  EXPECT_GT(WaitAndCheck().retained_segment_count, 0);
  EXPECT_EQ(ReadSnapshot("s"), expected);
  ExpectAllSpaceReturns();
}

TEST_F(RetentionTest, SegmentsStayReadableIfTheyAreCodedBeforeOrAfterTheirRelease) {
  pb::SetPoolCodingRequest request;
  request.set_is_enabled(true);
  request.set_delay_seconds(60);
  request.set_min_size_bytes(4 * kKiB);
  ASSERT_OK(RunTask(cluster().client().Call(kSetPoolCoding, request)));
  WriteContent("/a/coded", MakeContent('a'));
  simulator().RunFor(3min);
  WriteContent("/a/replicated", MakeContent('b'));
  const Tree expected = CreateSnapshot("s");
  ExpectSuccess({UnlinkPath("/a/coded"), UnlinkPath("/a/replicated")});
  simulator().RunFor(3min);
  EXPECT_GE(RunTask(cluster().client().Call(kGetClusterStatus, {}))->coded_bytes(), 2 * kFileSize);
  EXPECT_EQ(WaitAndCheck().retained_segment_count, 2);
  cluster().nodes()[0]->Pause();
  cluster().nodes()[1]->Pause();
  EXPECT_EQ(ReadSnapshot("s"), expected);
  cluster().nodes()[0]->Resume();
  cluster().nodes()[1]->Resume();
  ASSERT_TRUE(cluster().RunUntilHealthy());
  ExpectAllSpaceReturns();
}

TEST(RetentionOrderTest, EachDeletionOrderFreesExactlyTheUnneededData) {
  std::string order = "012";
  do {
    SCOPED_TRACE("order=" + order);
    SnapshotFixture fixture;
    // The file "ij" is in the snapshots i to j.
    const std::vector<std::string> names = {"00", "01", "02", "11", "12", "22"};
    std::map<char, Tree> trees;
    for (const char index : {'0', '1', '2'}) {
      for (const std::string& name : names) {
        if (name[0] == index) fixture.WriteContent("/a/" + name, MakeContent(name[1]));
      }
      trees[index] = fixture.CreateSnapshot({index});
      for (const std::string& name : names) {
        if (name[1] == index) fixture.ExpectSuccess({UnlinkPath("/a/" + name)});
      }
    }
    for (const char index : order) {
      fixture.DeleteSnapshot({index});
      trees.erase(index);
      fixture.cluster().GetActiveServer(GetShard(fixture.GetInodeId("/a"))).Restart();
      std::map<std::string, uint64_t> expected_bytes;
      size_t file_count = 0;
      for (const std::string& name : names) {
        const auto next = trees.upper_bound(name[1]);
        if (next == trees.begin() || std::prev(next)->first < name[0]) continue;
        expected_bytes[{std::prev(next)->first}] += kFileSize;
        ++file_count;
      }
      EXPECT_EQ(fixture.WaitAndCheck().retained_segment_count, file_count);
      EXPECT_EQ(fixture.GetUsedBytes() / kFileSize, file_count);
      for (const auto& [name, snapshot] : fixture.ListSnapshots()) {
        EXPECT_EQ(snapshot.retained_bytes(), expected_bytes[name]) << "name=" << name;
        EXPECT_EQ(fixture.ReadSnapshot(name), trees[name[0]]);
      }
    }
  } while (std::ranges::next_permutation(order).found);
}

TEST_F(RetentionTest, ExcludedTreeRetainsNoData) {
  SetExclusion("/a", true);
  std::string directory = "/a";
  for (int depth = 0; depth < 70; ++depth) ExpectSuccess({MakeDirectory(directory += "/x")});
  const std::vector<std::string> paths = {"/a/file", directory + "/file", "/b/file"};
  for (const std::string& path : paths) WriteContent(path, MakeContent('a'));
  CreateSnapshot("first");
  CreateSnapshot("second");
  for (const std::string& path : paths) ExpectSuccess({UnlinkPath(path)});
  EXPECT_EQ(CountStoredFiles(), 1);
  EXPECT_EQ(ListSnapshots()["second"].retained_bytes(), kFileSize);
  EXPECT_EQ(ReadContent("/.snapshots/first/b/file"), MakeContent('a'));
}

TEST_F(RetentionTest, ExclusionIsEvaluatedInEachSnapshot) {
  SetExclusion("/a", true);
  ExpectSuccess({MakeDirectory("/a/tree")});
  for (const char* path : {"/a/tree/moved", "/a/linked", "/a/unflagged", "/a/never"})
    WriteContent(path, MakeContent('a'));
  ExpectSuccess({RenamePath("/a/never", "/c/never")});
  SetExclusion("/c", true);
  CreateSnapshot("before");
  ExpectSuccess({RenamePath("/a/tree", "/b/tree"), LinkPath("/a/linked", "/b/linked")});
  CreateSnapshot("outside");
  ExpectSuccess({RenamePath("/b/tree", "/c/tree"), RenamePath("/b/linked", "/c/linked"),
                 UnlinkPath("/a/linked")});
  SetExclusion("/a", false);
  CreateSnapshot("unflagged");
  SetExclusion("/a", true);
  CreateSnapshot("after");
  for (const char* path : {"/c/tree/moved", "/c/linked", "/a/unflagged", "/c/never"})
    ExpectSuccess({UnlinkPath(path)});
  EXPECT_EQ(CountStoredFiles(), 3);
  for (const char* path : {"outside/b/tree/moved", "outside/b/linked", "unflagged/a/unflagged"})
    EXPECT_EQ(ReadContent(fmt::format("/.snapshots/{}", path)), MakeContent('a'));
  DeleteSnapshot("outside");
  DeleteSnapshot("unflagged");
  EXPECT_EQ(CountStoredFiles(), 0);
}

TEST_F(RetentionTest, RenameOfTheDirectoryEndsItsExclusion) {
  for (const std::string path : {"/a/renamed", "/a/moved"}) {
    ExpectSuccess({MakeDirectory(path)});
    SetExclusion(path, true);
    WriteContent(path + "/file", MakeContent('a'));
  }
  ExpectSuccess({RenamePath("/a/renamed", "/a/archive"), RenamePath("/a/moved", "/b/archive")});
  CreateSnapshot("after");
  for (const std::string path : {"/a/archive/file", "/b/archive/file"}) {
    ExpectSuccess({UnlinkPath(path)});
    EXPECT_EQ(ReadContent("/.snapshots/after" + path), MakeContent('a'));
  }
}

TEST_F(RetentionTest, OnlyTheOwnerOfADirectoryMayExcludeIt) {
  const std::string changes = "is_excluded_from_snapshots: true";
  Credentials user;
  user.set_uid(1000);
  ExpectSuccess({MakeDirectory("/a/own"), MakeFile("/a/file")}, user);
  EXPECT_EQ(Execute(SetAttributes("/a", changes), user), EPERM);
  EXPECT_EQ(Execute(SetAttributes("/a/file", changes), user), ENOTDIR);
  EXPECT_EQ(Execute(SetAttributes("/a/own", changes), user), 0);
}

TEST_F(RetentionTest, FsckReportsLostDataThatOnlyASnapshotHas) {
  WriteContent("/a/file", MakeContent('a'));
  CreateSnapshot("s");
  const pb::Extent extent = RunTask(inode_source().DumpInode(GetInodeId("/a/file"), 0))->extents(0);
  ExpectSuccess({UnlinkPath("/a/file")});
  WaitAndCheck();
  StorageTestInstance instance(cluster(), "deleter");
  ASSERT_OK(instance.Run(instance.storage().DeleteSegments(
      {{SegmentId{extent.segment_id()}, GroupId{extent.group_id()}}})));
  EXPECT_THAT(RunFsck().problems, testing::Contains(testing::StartsWith("snapshot=\"s\" inode=")));
}

class FullPoolTest : public testing::Test, public SnapshotFixture {
 protected:
  FullPoolTest()
      : SnapshotFixture(
            {.shard_count = 1, .storage_node_count = 3, .storage = {.quota_bytes = 64 * kMiB}}) {}

  bool IsFull(PoolId pool_id) { return cluster().map().pool(pool_id).is_full(); }
  bool WaitUntilNoPoolIsFull() {
    return simulator().RunUntil([&] {
      return std::ranges::none_of(kAllPools, [&](PoolId pool_id) { return IsFull(pool_id); });
    });
  }
  std::vector<std::string> FillDataPool() {
    std::vector<std::string> paths;
    do {
      paths.push_back(fmt::format("/a/file-{}", paths.size()));
    } while (RunTask(WriteFile(writer(), paths.back(), std::string(kMiB, 'x'))));
    paths.pop_back();
    EXPECT_TRUE(simulator().RunUntil([&] { return IsFull(PoolId::kData); }));
    return paths;
  }
};

TEST_F(FullPoolTest, DeletingASnapshotFreesAFullDataPool) {
  const std::vector<std::string> paths = FillDataPool();
  ASSERT_OK(RunTask(admin().CreateSnapshot("s")));
  for (const std::string& path : paths) ExpectSuccess({UnlinkPath(path)});
  EXPECT_THAT(ListProblemCodes(), testing::Contains("snapshots_retain_space"));
  EXPECT_TRUE(IsFull(PoolId::kData));
  DeleteSnapshot("s");
  EXPECT_TRUE(WaitUntilNoPoolIsFull());
  EXPECT_THAT(ListProblemCodes(), testing::IsEmpty());
}

TEST_F(FullPoolTest, CompactionOfAFullPoolWaitsForTheDeletionOfTheSnapshot) {
  const std::vector<std::string> paths = FillDataPool();
  ASSERT_OK(RunTask(admin().CreateSnapshot("s")));
  for (const std::string& path : paths) ExpectSuccess({SetAttributes(path, "size: 100000")});
  simulator().RunFor(1min);
  EXPECT_EQ(WaitAndCheck().retained_segment_count, 0);
  DeleteSnapshot("s");
  EXPECT_TRUE(WaitUntilNoPoolIsFull());
}

TEST_F(FullPoolTest, ScheduleMayExpireItsSnapshotsOnAFullPool) {
  const std::vector<std::string> paths = FillDataPool();
  const std::string rules = "rules { interval: 'monthly' retention_count: 5 }";
  ASSERT_OK(RunTask(admin().SetSchedule(rules)));
  RunUntilTracePoint("snapshot.completed");
  for (const std::string& path : paths) ExpectSuccess({UnlinkPath(path)});
  ASSERT_OK(RunTask(admin().CreateSnapshot("manual")));
  simulator().RunFor(1min);
  EXPECT_EQ(ListSnapshots().size(), 2);
  ASSERT_OK(RunTask(admin().SetSchedule(rules + " should_expire_on_full_pool: true")));
  EXPECT_TRUE(WaitUntilNoPoolIsFull());
  simulator().RunFor(1min);
  EXPECT_THAT(ListSnapshots(), testing::ElementsAre(testing::Key("manual")));
}

// Two of the six full nodes fail before a takeover, so no checkpoint fits. Each removal would then
// copy the file's extended attribute or extents into the journal's last reserve.
class RefusedCheckpointTest : public testing::Test, public SnapshotFixture {
 protected:
  RefusedCheckpointTest()
      : SnapshotFixture({.shard_count = 1, .storage = {.quota_bytes = 16 * kMiB}}) {}

  void CreateFilesWithLargeXattrs() {
    for (int refusal_count = 0; paths.size() < 1400 && refusal_count < 60;) {
      const std::string path = fmt::format("/a/file-{}", paths.size());
      if (RunTask(WriteFile(writer(), path, "data")) &&
          Execute(SetXattr(path, "user.key", simulator().driver().GetSecureRandomBytes(4000))) ==
              0) {
        paths.push_back(path);
      } else {
        ++refusal_count;
        simulator().RunFor(1s);
      }
    }
  }

  void FillNodesAndFailTwo() {
    for (int index = 0;
         RunTask(WriteFile(writer(), fmt::format("/b/{}", index), std::string(128 * kKiB, 'x')));)
      ++index;
    cluster().nodes()[0]->Crash();
    cluster().nodes()[1]->Crash();
    for (SimulatedProcess* server : cluster().metadata_servers()) {
      server->Crash();
      server->disk().Erase();
      server->Restart();
    }
  }

  void UnlinkUntilRefused() {
    // A compaction of the journal ends the first refusals.
    for (int refusal_count = 0; refusal_count < 10;) {
      ASSERT_GT(paths.size(), 1);
      if (const int error = Execute(UnlinkPath(paths.back())); error != 0) {
        ASSERT_EQ(error, ENOSPC);
        ++refusal_count;
        simulator().RunFor(5s);
      } else {
        paths.pop_back();
        refusal_count = 0;
      }
    }
  }

  std::vector<std::string> paths;
};

TEST_F(RefusedCheckpointTest, RemovalsThatPreserveRowsLeaveSpaceToDeleteTheSnapshot) {
  ASSERT_OK(RunTask(feed_client().DeregisterConsumer(kConsumerName)));
  const FileHandle file = OpenForWriting("/c/fragmented");
  for (uint64_t index = 0; index < 40; ++index) WriteAt(file, 2 * index, "x");
  CreateFilesWithLargeXattrs();
  simulator().RunFor(1min);
  ASSERT_OK(RunTask(admin().CreateSnapshot("s")));
  // The file's extent rows are deleted, and so preserved, only after it is closed.
  ExpectSuccess({UnlinkPath("/c/fragmented")});
  FillNodesAndFailTwo();
  ASSERT_NO_FATAL_FAILURE(UnlinkUntilRefused());
  ASSERT_OK(writer().Close(file));
  RunUntilTracePoint("deletion.partition_refused");
  EXPECT_EQ(ReadContent("/.snapshots/s/a/file-0"), "data");

  DeleteSnapshot("s");
  for (const std::string& path : paths) ExpectSuccess({UnlinkPath(path)});
  cluster().nodes()[0]->Restart();
  cluster().nodes()[1]->Restart();
  ASSERT_TRUE(cluster().RunUntilHealthy());
  ExpectAllSpaceReturns();
  for (const PoolId pool_id : kAllPools) EXPECT_FALSE(cluster().map().pool(pool_id).is_full());
  EXPECT_THAT(ListProblemCodes(), testing::IsEmpty());
  WriteContent("/a/new", MakeContent('a'));
  CreateSnapshot("new");
}

TEST_F(RefusedCheckpointTest, RemovalBehindARefusedPurgeFailsInsteadOfWaiting) {
  ASSERT_OK(RunTask(feed_client().DeregisterConsumer(kConsumerName)));
  for (const uint64_t offset : {2'000'000, 4'000'000})
    WriteFragments("/c/fragmented", 1100, offset);
  CreateFilesWithLargeXattrs();
  simulator().RunFor(1min);
  ASSERT_OK(RunTask(admin().CreateSnapshot("s")));
  // The inode and the first extents of each removed range then need no undo row, but the purge
  // does.
  const FileHandle file = OpenForWriting("/c/fragmented");
  for (const uint64_t offset : {1'000'000, 3'000'000}) {
    for (uint64_t index = 0; index < 40; ++index)
      WriteAt(file, offset + (index * 2 * kKiB), std::string(kKiB, 'x'));
  }
  ASSERT_OK(writer().Close(file));
  FillNodesAndFailTwo();
  ASSERT_NO_FATAL_FAILURE(UnlinkUntilRefused());
  ExpectSuccess({SetAttributes("/c/fragmented", "size: 3000000")});

  const PathOperation truncation = SetAttributes("/c/fragmented", "size: 1000000");
  const auto result = StartTask(ExecuteOperation(writer(), {}, truncation));
  simulator().RunFor(10s);
  ASSERT_TRUE(result->has_value());
  EXPECT_ERROR(**result, ErrorCode::kNoSpace);
  DeleteSnapshot("s");
  simulator().RunFor(5s);
  ExpectSuccess({truncation});
}

// No pool is full, and the removals journal too little to make a checkpoint due.
TEST_F(RetentionTest, IdleShardReturnsTheSpaceOfDeletedRows) {
  for (int index = 0; index < 100; ++index) {
    const std::string path = fmt::format("/a/file-{}", index);
    ExpectSuccess({MakeFile(path),
                   SetXattr(path, "user.key", simulator().driver().GetSecureRandomBytes(30'000))});
  }
  CreateSnapshot("s");
  simulator().RunFor(2min);
  DeleteSnapshot("s");
  ExpectAllSpaceReturns();
}

}  // namespace
}  // namespace epochfs
