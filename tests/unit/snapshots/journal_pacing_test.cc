// Changes that cannot be refused must not outrun the checkpoints of a shard on full nodes.
#include "support/checkpoint_reserve.h"
#include "unit/snapshots/space_fixture.h"

namespace epochfs {
namespace {

constexpr size_t kLargeFileCount = 80;

class JournalPacingTest : public testing::Test, public SpaceFixture {
 protected:
  void SetUp() override { ASSERT_OK(RunTask(feed_client().DeregisterConsumer(kConsumerName))); }

  // Their inodes are on the shard of /a. Their attributes are 2.4 MB together.
  std::vector<std::string> CreateFilesWithLargeXattrs(const std::string& directory) {
    std::vector<std::string> paths;
    while (paths.size() < kLargeFileCount) {
      paths.push_back(fmt::format("{}/file-{}", directory, paths.size()));
      WriteContent("/a/new", "data");
      EXPECT_EQ(SetLargeXattr("/a/new", 0), 0);
      ExpectSuccess({RenamePath("/a/new", paths.back())});
      simulator().RunFor(1s);
    }
    return paths;
  }

  std::string FindDirectoryOnOtherShard() {
    return FindDirectoryOnShard(1 - ToInteger(GetShard(GetInodeId("/a"))));
  }

  void CreateSnapshotAndFillPool() {
    simulator().RunFor(1min);
    ASSERT_OK(RunTask(admin().CreateSnapshot("s")));
    FillPool();
  }

  // No checkpoint commits during an outage of the map service.
  void ExpectBoundedJournal(const std::function<void()>& start_changes) {
    for (SimulatedProcess* map_server : cluster().processes()) map_server->Crash();
    const double initial_bytes = GetJournalBytes();
    start_changes();
    simulator().RunFor(20s);
    EXPECT_LT(GetJournalBytes() - initial_bytes, 640 * kKiB);
    for (SimulatedProcess* map_server : cluster().processes()) map_server->Restart();
    simulator().RunFor(2min);
  }

  void CloseFiles(const std::vector<FileHandle>& files) {
    for (const FileHandle file : files) EXPECT_OK(writer().Close(file));
  }
};

TEST_F(JournalPacingTest, UnlinksOnAnotherShardWaitForCheckpoints) {
  const std::vector<std::string> paths = CreateFilesWithLargeXattrs(FindDirectoryOnOtherShard());
  CreateSnapshotAndFillPool();
  std::vector<std::shared_ptr<std::optional<Status>>> results;
  ExpectBoundedJournal([&] {
    for (const std::string& path : paths) results.push_back(StartTask(UnlinkPath(writer(), path)));
  });
  for (const auto& result : results) EXPECT_OK(WaitForResult(result));
  ExpectAllSpaceReturns();
}

TEST_F(JournalPacingTest, DeletionsOfOrphansWaitForCheckpoints) {
  const std::vector<std::string> paths = CreateFilesWithLargeXattrs("/a");
  CreateSnapshotAndFillPool();
  std::vector<FileHandle> files;
  files.reserve(paths.size());
  for (const std::string& path : paths)
    files.push_back(RunTask(OpenFileHandle(writer(), path, O_RDONLY)).value());
  RemoveFiles(paths);
  ExpectBoundedJournal([&] { CloseFiles(files); });
  ExpectAllSpaceReturns();
}

TEST_F(JournalPacingTest, ClosesOfWrittenFilesWaitForCheckpoints) {
  std::vector<FileHandle> files;
  while (files.size() < 1500) {
    files.push_back(OpenForWriting(fmt::format("/a/file-{}", files.size())));
    WriteAt(files.back(), 0, "data");
  }
  CreateSnapshotAndFillPool();
  ExpectBoundedJournal([&] { CloseFiles(files); });
  EXPECT_EQ(ReadContent("/a/file-1499"), "data");
  WaitAndCheck();
}

TEST_F(JournalPacingTest, RemovalsWithUndoRowsStopWhileNoCheckpointFits) {
  const std::vector<std::string> paths = CreateFilesWithLargeXattrs(FindDirectoryOnOtherShard());
  ASSERT_OK(RunTask(admin().CreateSnapshot("s")));
  std::vector<FileHandle> files;
  for (const std::string& path : std::span(paths).first(kLargeFileCount / 2)) {
    files.push_back(RunTask(OpenFileHandle(writer(), path, O_RDONLY)).value());
    RemoveFiles({path});
  }
  simulator().RunFor(1min);
  StorageTestInstance filler(cluster(), "filler");
  FillCheckpointReserve(filler);
  CloseFiles(files);
  simulator().RunFor(10s);
  EXPECT_EQ(Execute(UnlinkPath(paths.back())), ENOSPC);
  EXPECT_EQ(RunTask(ReadFile(cluster().AddClient(), paths.back())).value_or(""), "data");

  EmptyCheckpointReserve(filler);
  simulator().RunFor(1min);
  ExpectAllSpaceReturns();
}

}  // namespace
}  // namespace epochfs
