// A snapshot never changes, and its deletion leaves nothing.
#include <ranges>

#include "base/metrics.h"
#include "runtime/for_each.h"
#include "unit/snapshots/snapshot_fixture.h"

namespace epochfs {
namespace {

class UndoRowTest : public testing::Test, public SnapshotFixture {};

TEST_F(UndoRowTest, PreservesFilesWithManyExtentsThroughEachKindOfRemoval) {
  for (const char* path : {"/a/shortened", "/a/emptied", "/b/punched", "/b/unlinked"})
    WriteFragments(path, 2000);
  const Tree expected = CreateSnapshot("s");
  ExpectSuccess({SetAttributes("/a/shortened", "size: 7"), SetAttributes("/a/emptied", "size: 0"),
                 SetAttributes("/b/punched", "hole_offset: 11 hole_length: 3500"),
                 UnlinkPath("/b/unlinked")});
  WaitAndCheck();
  EXPECT_GT(simulator().GetTracePointCount("deletion.extent_page_purged"), 0);
  EXPECT_EQ(ReadSnapshot("s"), expected);
  ExpectAllSpaceReturns();
}

TEST_F(UndoRowTest, FsckReadsEachSegmentOfAFragmentedFileOnce) {
  WriteFragments("/a/file", 3000);
  const uint64_t live_bytes = RunFsck().verified_replica_bytes;
  CreateSnapshot("s");
  ExpectSuccess({UnlinkPath("/a/file")});
  EXPECT_EQ(WaitAndCheck().verified_replica_bytes, live_bytes);
}

TEST_F(UndoRowTest, PreservesAFileThatIsUnlinkedWhileOpenAndThenOverwritten) {
  const FileHandle file = OpenForWriting("/a/file");
  WriteAt(file, 0, "original");
  ExpectSuccess({SetXattr("/a/file", "user.key", "value")});
  const Tree expected = CreateSnapshot("s");
  ExpectSuccess({UnlinkPath("/a/file")});
  WriteAt(file, 0, "replacement");
  ASSERT_OK(writer().Close(file));
  WaitAndCheck();
  EXPECT_EQ(ReadSnapshot("s"), expected);
  ExpectAllSpaceReturns();
}

TEST_F(UndoRowTest, ChangesDuringThePurgeOfALaterSnapshotKeepAnEarlierOne) {
  ExpectSuccess({MakeFile("/a/file"), SetXattr("/a/file", "user.changed", "1")});
  const Tree expected = CreateSnapshot("first");
  ExpectSuccess({SetXattr("/a/file", "user.absent", "1")});
  CreateSnapshot("second");
  // The purge reaches the extended attributes after these entries.
  CreateFiles("/a", 4000);
  ExpectSuccess(
      {SetXattr("/a/file", "user.changed", "2"), SetXattr("/a/file", "user.absent", "2")});
  const auto deletion = StartTask(admin().DeleteSnapshot("second"));
  RunUntilTracePoint("snapshot.batch_purged");
  for (const PathOperation& operation :
       {SetXattr("/a/file", "user.changed", "3"), SetXattr("/a/file", "user.absent", std::nullopt)})
    ASSERT_OK(RunTask(ExecuteOperation(writer(), {}, operation)));
  ASSERT_LT(simulator().GetTracePointCount("snapshot.batch_purged"), 4000 / 256);
  ASSERT_OK(WaitForResult(deletion));
  WaitAndCheck();
  EXPECT_EQ(ReadSnapshot("first"), expected);
}

TEST_F(UndoRowTest, TemporaryFilesLeaveNoUndoRow) {
  CreateSnapshot("s");
  auto indexes = std::views::iota(0, 3000);
  ASSERT_OK(RunTask(ForEachConcurrently(indexes, 64, [&](int index) -> Task<Status> {
    const std::string path = fmt::format("/a/temporary-{}", index);
    CO_RETURN_IF_ERROR(co_await WriteFile(writer(), path, "data"));
    co_return co_await UnlinkPath(writer(), path);
  })));
  const FsckReport report = WaitAndCheck();
  EXPECT_EQ(report.undo_row_count, 1);  // The inode of /a.
  EXPECT_EQ(report.retained_segment_count, 0);
  EXPECT_EQ(GetUsedBytes(), 0);
}

TEST(UndoScanTest, ListingSkipsAnyNumberOfLaterAndEarlierEntriesWithASmallCache) {
  SnapshotFixture fixture({.shard_count = 1, .metadata = {.memory_budget_bytes = 1 * kMiB}});
  fixture.ExpectSuccess({MakeFile("/a/first"), MakeFile("/a/second")});
  const Tree before = fixture.CreateSnapshot("before");
  fixture.CreateFiles("/a", 6000);
  const Tree after = fixture.CreateSnapshot("after");
  fixture.ExpectSuccess({UnlinkPath("/a/first"), UnlinkPath("/a/file-7"), MakeFile("/a/third")});
  EXPECT_EQ(fixture.ReadSnapshot("before"), before);
  EXPECT_EQ(fixture.ReadSnapshot("after"), after);
}

TEST(UndoScanTest, EachRequestOfAListingSkipsABoundedNumberOfEntries) {
  SnapshotFixture fixture({.shard_count = 1});
  std::map<std::string, Tree> trees;
  fixture.ExpectSuccess({MakeFile("/a/first")});
  trees["one"] = fixture.CreateSnapshot("one");
  for (int index = 0; index < 1000; ++index)
    fixture.ExpectSuccess({MakeFile(fmt::format("/a/old-{}", index))});
  trees["sparse"] = fixture.CreateSnapshot("sparse");
  fixture.CreateFiles("/a", 20000);
  for (const auto& [name, tree] : trees) EXPECT_EQ(fixture.ReadSnapshot(name), tree) << name;

  // A request covers 8,192 rows.
  const auto count_queries = [&](const std::string& path) {
    const double initial_count = GetMetricTotals()["epochfs_metadata_queries_total"];
    EXPECT_OK(fixture.RunTask(ReadTree(fixture.reader(), path)));
    return GetMetricTotals()["epochfs_metadata_queries_total"] - initial_count;
  };
  count_queries("/.snapshots/one/a");  // Caches all but the listing.
  EXPECT_GE(count_queries("/.snapshots/one/a"), 3);
}

// Applies random changes, snapshots, deletions and failovers, and compares with the live trees.
class SnapshotModel {
 public:
  explicit SnapshotModel(uint64_t seed)
      : fixture_({.metadata_server_count = 3,
                  .metadata = {.memory_budget_bytes = seed % 2 == 0 ? 1 * kMiB : 256 * kMiB,
                               .split = seed % 3 == 0 ? kFrequentSplits : DirectorySplitOptions()}},
                 seed) {}

  void RunSteps(int step_count) {
    for (int step = 0; step < step_count && !testing::Test::HasFailure(); ++step) {
      const uint64_t choice = random_.DrawInteger(100);
      if (choice < 5) {
        const std::string name = fmt::format("step-{}", step);
        trees_[name] = fixture_.CreateSnapshot(name);
      } else if (choice < 9 && !trees_.empty()) {
        const auto entry = std::next(trees_.begin(), random_.DrawInteger(trees_.size()));
        fixture_.StartTask(fixture_.admin().DeleteSnapshot(entry->first));
        trees_.erase(entry);
        if (choice == 8) fixture_.RunUntilTracePoint("snapshot.cut_deleted");
      } else if (choice == 9) {
        fixture_.InjectRandomFault();
      } else if (choice == 10) {
        ExpectSnapshotsMatch();
      } else if (choice < 40) {
        WriteRandomRanges();
      } else {
        ChangeRandomName();
      }
    }
    fixture_.WaitAndCheck();
    ExpectSnapshotsMatch();
    fixture_.ExpectConsistency();
    fixture_.ExpectAllSpaceReturns();
  }

 private:
  static constexpr DirectorySplitOptions kFrequentSplits{
      .max_entry_count = 2, .batch_entry_count = 1, .window = 10ms};

  std::string DrawPath() {
    std::string path = fmt::format("/{}", "ab"[random_.DrawInteger(2)]);
    do {
      path += fmt::format("/{}", "xyz"[random_.DrawInteger(3)]);
    } while (random_.DrawInteger(4) == 0);
    return path;
  }

  void WriteRandomRanges() {
    const auto file =
        fixture_.RunTask(OpenFileHandle(fixture_.writer(), DrawPath(), O_RDWR | O_CREAT));
    if (!file) return;
    for (uint64_t count = 1 + random_.DrawLogUniformInteger(6); count > 0; --count) {
      fixture_.WriteAt(*file, random_.DrawInteger(4000),
                       std::string(1 + random_.DrawLogUniformInteger(10), 'a' + (count % 26)));
    }
    EXPECT_OK(fixture_.writer().Close(*file));
  }

  // Conflicts are frequent, and their errors are no concern of this test.
  void ChangeRandomName() {
    const std::string xattr_name = fmt::format("user.{}", random_.DrawInteger(2));
    const uint64_t value = random_.DrawInteger(3000);
    const std::array operations = {
        MakeDirectory(DrawPath()),
        MakeSymlink(DrawPath(), "/missing/target"),
        LinkPath(DrawPath(), DrawPath()),
        RenamePath(DrawPath(), DrawPath()),
        UnlinkPath(DrawPath()),
        UnlinkPath(DrawPath()),
        RemoveDirectory(DrawPath()),
        SetAttributes(DrawPath(), fmt::format("size: {}", value % 2 * value)),
        SetAttributes(DrawPath(), fmt::format("hole_offset: {} hole_length: 900", value)),
        SetAttributes(DrawPath(), fmt::format("uid: {}", value)),
        SetXattr(DrawPath(), xattr_name, std::to_string(value)),
        SetXattr(DrawPath(), xattr_name, std::nullopt)};
    fixture_.Execute(operations[random_.DrawInteger(operations.size())]);
  }

  void ExpectSnapshotsMatch() {
    for (const auto& [name, tree] : trees_) EXPECT_EQ(fixture_.ReadSnapshot(name), tree) << name;
  }

  SnapshotFixture fixture_;
  RandomSource& random_ = fixture_.simulator().random();
  std::map<std::string, Tree> trees_;
};

TEST(SnapshotModelTest, SnapshotsEqualTheLiveTreeOfTheirTime) {
  for (const uint64_t seed : GetTestSeeds(12)) SnapshotModel(seed).RunSteps(400);
}

}  // namespace
}  // namespace epochfs
