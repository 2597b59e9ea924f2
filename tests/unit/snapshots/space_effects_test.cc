// Only an action that really frees space may use a reserve, or the last free space of a pool.
#include "support/checkpoint_reserve.h"
#include "support/test_seeds.h"
#include "unit/snapshots/space_fixture.h"

namespace epochfs {
namespace {

PathOperation PunchHole(std::string path, uint64_t offset, uint64_t length) {
  return SetAttributes(std::move(path),
                       fmt::format("hole_offset: {} hole_length: {}", offset, length));
}

class CodedCompactionTest : public testing::Test, public SpaceFixture {
 protected:
  CodedCompactionTest() : SpaceFixture(/*node_count=*/7) {}

  std::vector<std::string> WriteCodedFiles(size_t file_count, uint64_t size = kFileSize) {
    std::vector<std::string> paths = WriteFiles("/a/coded", file_count, size);
    CodeFiles();
    EXPECT_EQ(GetStatus().coded_bytes(), file_count * size);
    return paths;
  }
};

TEST_F(CodedCompactionTest, FullNodesKeepAStripeWhoseCopyWouldBeLarger) {
  const std::vector<std::string> paths = WriteCodedFiles(24);
  TruncateFiles(paths, kFileSize * 9 / 10);
  FillPool();
  const uint64_t raw_bytes = GetRawBytes();
  simulator().RunFor(2min);
  EXPECT_LE(GetRawBytes(), raw_bytes);
  EXPECT_FALSE(IsFull(PoolId::kMetadata));

  TruncateFiles(paths, kFileSize / 4);
  EXPECT_TRUE(WaitUntilNotFull());
}

TEST_F(CodedCompactionTest, CopiesOfStripesDoNotFillTheNodes) {
  const std::vector<std::string> paths = WriteCodedFiles(12, kMiB);
  std::vector<std::string> fillers = FillPool();
  fillers.resize(24);
  RemoveFiles(fillers);
  ASSERT_TRUE(WaitUntilNotFull());
  // Rebalancing starts 10 s after the last change of the map, and copies fragments too.
  for (Epoch epoch{}; std::exchange(epoch, cluster().map().epoch()) != cluster().map().epoch();)
    simulator().RunFor(15s);
  const uint64_t raw_bytes = GetRawBytes();
  TruncateFiles(paths, kMiB * 6 / 10);
  for (int second = 0; second < 60; ++second) {
    simulator().RunFor(1s);
    ASSERT_LE(GetRawBytes(), raw_bytes);
  }
}

TEST_F(CodedCompactionTest, FullQuotaIsFreedWhileTheNodesHaveSpace) {
  const std::vector<std::string> paths = WriteCodedFiles(12);
  SetQuota(paths.size() * kFileSize);
  TruncateFiles(paths, kFileSize * 8 / 10);
  ASSERT_TRUE(IsFull());
  EXPECT_TRUE(WaitUntilNotFull());
}

class SpaceEffectsTest : public testing::Test, public SpaceFixture {
 protected:
  // The extents of all those holes would exceed the reserves.
  void PunchHolesUntilRefused(const std::vector<std::string>& paths, uint64_t interval,
                              uint64_t file_size) {
    TaskScope tasks;
    for (const std::string& path : paths) {
      tasks.Spawn([&]() -> Task<> {
        Status status;
        for (uint64_t offset = 1; status && offset < file_size; offset += interval) {
          const uint64_t jitter = simulator().random().DrawInteger(interval / 4);
          status = co_await ExecuteOperation(writer(), {},
                                             PunchHole(path, offset + jitter, interval / 2));
        }
        EXPECT_ERROR(status, ErrorCode::kNoSpace);
      });
    }
    simulator().Run(tasks.Join(), 10min);
  }

  void ExpectReadsAndDeletions() {
    simulator().RunFor(1min);
    for (const pb::HealthProblem& problem : GetStatus().problems())
      ASSERT_NE(problem.code(), pb::HealthProblem::CHECKPOINT_FAILED) << problem.message();
    EXPECT_EQ(RunTask(ReadFile(cluster().AddClient(), "/d/filler-0")).value_or("").size(),
              128 * kKiB);
    ExpectAllSpaceReturns();
  }

  void SetUp() override { ASSERT_OK(RunTask(feed_client().DeregisterConsumer(kConsumerName))); }
};

TEST_F(SpaceEffectsTest, HolesInClonesStopBeforeTheReserves) {
  WriteContent("/a/source", std::string(2 * kMiB, 'x'));
  std::vector<std::string> paths;
  while (paths.size() < 400) {
    paths.push_back(fmt::format("/a/clone-{}", paths.size()));
    ASSERT_EQ(RunTask(CloneFile(writer(), "/a/source", paths.back())), 2 * kMiB);
  }
  FillPool();
  PunchHolesUntilRefused(paths, 8 * kKiB, 2 * kMiB);
  ExpectReadsAndDeletions();
}

// The deletion of the clone's 60,000 extents would take twice the reserve for journals.
class FragmentedCloneTest : public SpaceEffectsTest {
 protected:
  void ExpectWritableJournalWithoutCheckpoint(const PathOperation& removal) {
    WriteContent("/a/source", std::string(kMiB, 'x'));
    ASSERT_EQ(RunTask(CloneFile(writer(), "/a/source", "/a/first")), kMiB);  // Prevents a merge.
    for (uint64_t offset = 1; offset < 1000 * kKiB; offset += kKiB)
      ExpectSuccess({PunchHole("/a/source", offset, 1)});
    const FileHandle source = RunTask(OpenFileHandle(writer(), "/a/source", O_RDONLY)).value();
    const FileHandle clone = OpenForWriting("/a/clone");
    for (uint64_t offset = 0; offset < 60 * kMiB; offset += kMiB) {
      ASSERT_EQ(RunTask(writer().CloneRange(GetSuperuser(), {source, 0}, {clone, offset}, kMiB)),
                kMiB);
      simulator().RunFor(1s);
    }
    for (const FileHandle file : {source, clone}) ASSERT_OK(writer().Close(file));
    WriteContent("/a/kept", "content");
    simulator().RunFor(1min);
    StorageTestInstance filler(cluster(), "filler");
    FillCheckpointReserve(filler);
    const double initial_bytes = GetJournalBytes();
    ExpectSuccess({removal});
    simulator().RunFor(1min);
    EXPECT_LT(GetJournalBytes() - initial_bytes, 640 * kKiB);
    ASSERT_EQ(RunTask(ReadFile(cluster().AddClient(), "/a/kept")).value_or(""), "content");
    RemoveFiles({"/a/kept"});
    EmptyCheckpointReserve(filler);
    simulator().RunFor(1min);
    ExpectAllSpaceReturns();
  }
};

TEST_F(FragmentedCloneTest, RemovalLeavesTheJournalWritableWithoutACheckpoint) {
  ExpectWritableJournalWithoutCheckpoint(UnlinkPath("/a/clone"));
}

TEST_F(FragmentedCloneTest, TruncationLeavesTheJournalWritableWithoutACheckpoint) {
  ExpectWritableJournalWithoutCheckpoint(SetAttributes("/a/clone", "size: 1"));
}

TEST_F(SpaceEffectsTest, SmallHolesBesideASnapshotStopBeforeTheReserves) {
  const std::vector<std::string> paths = WriteFiles("/a/file", 12);
  ASSERT_OK(RunTask(admin().CreateSnapshot("s")));
  FillPool();
  PunchHolesUntilRefused(paths, 64, kFileSize);
  ExpectReadsAndDeletions();
}

TEST_F(SpaceEffectsTest, FullMetadataPoolAdmitsAHoleOnlyIfItFreesDataOrAddsNoExtent) {
  WriteContent("/a/retained", std::string(kFileSize, 'x'));
  ASSERT_OK(RunTask(admin().CreateSnapshot("s")));
  WriteContent("/a/source", std::string(kMiB, 'x'));
  ASSERT_EQ(RunTask(CloneFile(writer(), "/a/source", "/b/clone")), kMiB);
  FillPool();
  FillMetadataPool("/a");
  for (const char* path : {"/a/retained", "/a/source", "/b/clone"}) {
    EXPECT_EQ(Execute(PunchHole(path, 4096, 8192)), ENOSPC) << path;
    EXPECT_EQ(Execute(PunchHole(path, 0, 4096)), 0) << path;
    EXPECT_EQ(Execute(SetAttributes(path, "size: 500000")), 0) << path;
  }
  EXPECT_EQ(Execute(PunchHole("/d/filler-0", 4096, 100)), ENOSPC);
  EXPECT_EQ(Execute(PunchHole("/d/filler-0", 4096, 4096)), 0);
}

TEST_F(SpaceEffectsTest, CopiesBesideASnapshotLeaveAQuarterOfThePool) {
  SetQuota(16 * kFileSize);
  const std::vector<std::string> paths = WriteFiles("/a/file", 10);
  ASSERT_OK(RunTask(admin().CreateSnapshot("s")));
  TruncateFiles(paths, kFileSize * 4 / 10);
  simulator().RunFor(2min);
  EXPECT_LE(GetUsedBytes(), 12 * kFileSize);

  DeleteSnapshot("s");
  simulator().RunFor(1min);
  EXPECT_LE(GetUsedBytes(), 4 * kFileSize);
}

TEST_F(SpaceEffectsTest, FullPoolFreesTheGarbageOfAnExcludedTree) {
  ExpectSuccess({SetAttributes("/a", "is_excluded_from_snapshots: true")});
  const std::vector<std::string> paths = WriteFiles("/a/file", 10);
  FillPool();
  ASSERT_OK(RunTask(admin().CreateSnapshot("s")));
  TruncateFiles(paths, kFileSize / 8);
  EXPECT_TRUE(WaitUntilNotFull());
}

// Each source is on shard 0, and its clone on shard 1.
class RemoteCloneTest : public testing::Test, public SpaceFixture {
 protected:
  RemoteCloneTest() : SpaceFixture(/*node_count=*/7) {}

  void CloneSources() {
    const std::string directory = FindDirectoryOnShard(1);
    for (const std::string& source : sources) {
      clones.push_back(fmt::format("{}/clone-{}", directory, clones.size()));
      ASSERT_EQ(RunTask(CloneFile(writer(), source, clones.back())), kMiB);
    }
  }

  void ExpectNoCopy() {
    const double copied_bytes = GetCopiedBytes();
    TruncateFiles(clones, kMiB / 8);
    simulator().RunFor(1min);
    EXPECT_EQ(GetCopiedBytes(), copied_bytes);
  }

  static double GetCopiedBytes() {
    return GetMetricTotals().at("epochfs_metadata_compacted_bytes_total");
  }

  const std::vector<std::string> sources =
      WriteFiles(FindDirectoryOnShard(0) + "/source", 10, kMiB);
  std::vector<std::string> clones;
};

TEST_F(RemoteCloneTest, NearlyFullPoolFreesTheGarbageOfTheLastReference) {
  CloneSources();
  SetQuota(11 * kMiB);
  RemoveFiles(sources);
  TruncateFiles(clones, kMiB / 8);
  simulator().RunFor(1min);
  EXPECT_LE(GetUsedBytes(), 2 * kMiB);
}

TEST_F(RemoteCloneTest, FullPoolFreesStripesOnceTheSourcesAreRemoved) {
  CloneSources();
  CodeFiles();
  FillPool();
  ExpectNoCopy();
  RemoveFiles(sources);
  EXPECT_TRUE(WaitUntilNotFull());
}

TEST_F(RemoteCloneTest, SnapshotOfTheSourcesPreventsACopy) {
  ASSERT_OK(RunTask(admin().CreateSnapshot("s")));
  CloneSources();
  RemoveFiles(sources);
  FillPool();
  ExpectNoCopy();
  DeleteSnapshot("s");
  EXPECT_TRUE(WaitUntilNotFull());
}

// Changes files at random, beside clones, snapshots and stripes, and knows their content.
class RandomMix : public SpaceFixture {
 public:
  explicit RandomMix(uint64_t seed) : SpaceFixture(/*node_count=*/7, seed) {
    if (Draw(2) == 0) SetQuota((14 + Draw(8)) * kMiB);
    while (files_.size() < 8) {
      const std::string path = DrawNewPath();
      WriteContent(path, files_[path] = simulator().driver().GetSecureRandomBytes(kMiB));
    }
    if (Draw(4) != 0) CodeFiles(/*later_delay_seconds=*/Draw(2) * 86400);
  }

  void MakeChanges() {
    for (int step = 0; step < 16; ++step) MakeChange();
  }

  // Returns the most that the replicas and fragments have grown by.
  uint64_t RunBackgroundWork() {
    simulator().RunFor(200ms);  // For the nodes' reports.
    const uint64_t raw_bytes = GetRawBytes();
    simulator().RunFor(90s);
    return std::max(GetRawBytes(), raw_bytes) - raw_bytes;
  }

  void ExpectContent() {
    for (const auto& files : {files_, snapshot_files_}) {
      for (const auto& [path, content] : files) EXPECT_TRUE(ReadContent(path) == content) << path;
    }
  }

 private:
  uint64_t Draw(uint64_t bound) { return simulator().random().DrawInteger(bound); }
  std::string DrawNewPath() { return fmt::format("/{}/{}", "abc"[Draw(3)], name_count_++); }

  void MakeChange() {
    auto& [path, content] =
        *std::next(files_.begin(), std::ssize(files_) - 1 - Draw(files_.size()));
    const uint64_t offset = Draw(content.size());
    const uint64_t kind = Draw(10);
    if (kind < 3) {
      content.resize(content.size() - (offset / (1 + Draw(4))));
      TruncateFiles({path}, content.size());
    } else if (kind < 6) {
      const uint64_t length = 1 + Draw(content.size() - offset);
      ExpectSuccess({PunchHole(path, offset, length)});
      content.replace(offset, length, length, '\0');
    } else if (kind < 8) {
      const std::string target = DrawNewPath();
      if (content.size() == kMiB && RunTask(CloneFile(writer(), path, target)))
        files_[target] = content;
    } else if (kind == 8 && files_.size() > 4) {
      RemoveFiles({path});
      files_.erase(std::string(path));
    } else if (snapshot_files_.empty()) {
      EXPECT_OK(RunTask(admin().CreateSnapshot("s")));
      for (const auto& file : files_) snapshot_files_["/.snapshots/s" + file.first] = file.second;
    } else {
      DeleteSnapshot("s");
      snapshot_files_.clear();
    }
  }

  std::map<std::string, std::string> files_;
  std::map<std::string, std::string> snapshot_files_;
  size_t name_count_ = 0;
};

TEST(SpacePropertyTest, BackgroundWorkNeverFillsAPoolOrGrowsAFullOne) {
  for (const uint64_t seed : GetTestSeeds(3)) {
    SCOPED_TRACE(fmt::format("seed={}", seed));
    RandomMix mix(seed);
    mix.MakeChanges();
    mix.RunBackgroundWork();
    EXPECT_EQ(mix.cluster().map().pool(PoolId::kData).last_full_epoch(), 0U);
    for (int round = 0; round < 2; ++round) {
      mix.MakeChanges();
      mix.FillPool();
      const uint64_t added_bytes = mix.RunBackgroundWork();
      // Below a quota, the nodes may have space for replicas of stripes.
      if (mix.IsFull() && mix.cluster().map().pool(PoolId::kData).quota_bytes() == 0)
        EXPECT_EQ(added_bytes, 0U);
      EXPECT_FALSE(mix.IsFull(PoolId::kMetadata));
      mix.ExpectContent();
    }
    mix.ExpectAllSpaceReturns();
  }
}

}  // namespace
}  // namespace epochfs
