#include "fuse/names/directory_timeouts.h"

#include <sys/syscall.h>

#include "fake_caller_inspector.h"
#include "support/client_files.h"
#include "support/simulated_cluster.h"

namespace epochfs::fuse {
namespace {

using enum ThreadState;

constexpr Duration kEntryTimeout = DirectoryTimeouts::kEntryTimeout;
constexpr pid_t kWalker = 1;
constexpr pid_t kChanger = 2;

// The mount's client has listed /parent, which has the directory `child`.
class DirectoryTimeoutsTest : public CallerTest {
 protected:
  DirectoryTimeoutsTest() {
    client_.SetExportObserver(&timeouts_);
    timeouts_.Enable();
    EXPECT_OK(simulator_.Run(ListNames(client_, "/parent")));
  }
  ~DirectoryTimeoutsTest() override { client_.SetExportObserver(nullptr); }

  KernelNode AddDirectory(const std::string& path) {
    return {simulator_.Run(MakeDirectory(other_, path)).value(), 0};
  }
  // The thread then is runnable, and has yet to store the reply.
  Duration ReplyToLookup() {
    FakeRequest request(callers_, kWalker);
    request.lookup_history().BeginLookup(parent_, "child", /*start_sequence=*/0);
    request.lookup_history().RecordEntry(child_.inode(), /*name_change_count=*/0);
    GetThread(kWalker).state = kRunning;
    return timeouts_.GrantEntryTimeout(request, {parent_.id, "child"}, child_, {});
  }
  // Returns the timeout for a lookup that follows the getattr of its parent after `step_delay`.
  Duration ReplyToDelayedLookup(Duration step_delay) {
    const std::shared_ptr<ThreadRecord> thread = callers_.threads.GetRecord(kWalker);
    simulator_.Run(barrier_.PrepareDirectoryReply(thread, parent_));
    simulator_.RunFor(step_delay);
    const RenameBarrier::Guard lookup = barrier_.BeginLookup(thread, {parent_.id, "child"});
    return ReplyToLookup();
  }
  // Returns whether the getattr of `directory` may be answered after `duration`.
  bool RunWalk(KernelNode directory, Duration duration) {
    is_walk_answered_ = false;
    tasks_.Spawn([this, directory]() -> Task<> {
      co_await timeouts_.WaitForOutdatedEntries(directory);
      is_walk_answered_ = true;
    });
    simulator_.RunFor(duration);
    return is_walk_answered_;
  }
  void RenameLocally(KernelNode new_parent, const std::string& new_path) {
    FakeRequest request(callers_, kChanger);
    timeouts_.BeginRemoval({parent_.id, "child"});
    ASSERT_OK(simulator_.Run(RenamePath(client_, "/parent/child", new_path)));
    timeouts_.RecordMove({parent_.id, "child"}, {new_parent.id, "moved"});
    timeouts_.EndRemoval(request, {parent_.id, "child"});
    GetThread(kChanger).state = kRunning;
  }
  std::vector<LookupHistory::Lookup> FindSources(const std::string& name, bool has_found_file,
                                                 uint64_t call_number = SYS_renameat2) {
    GetThread(kChanger).call = {.number = call_number,
                                .arguments = {0, StorePath("a/child/"), 0, StorePath("b/target")}};
    FakeRequest request(callers_, kChanger);
    request.lookup_history().BeginLookup(sibling_, name, /*start_sequence=*/0);
    return simulator_.Run(timeouts_.FindRenameSources(request, has_found_file));
  }

  SimulatedCluster cluster_{simulator_};
  Client& client_ = cluster_.AddClient();
  Client& other_ = cluster_.AddClient();
  const KernelNode sibling_ = AddDirectory("/sibling");
  const KernelNode parent_ = AddDirectory("/parent");
  const KernelNode child_ = AddDirectory("/parent/child");
  ReplyTable table_;
  // A lease is a time of the client's clock, and each simulated process has its own.
  CallerContext client_callers_{cluster_.GetClientProcess(client_), inspector_,
                                WorkerReference(&workers_)};
  DirectoryTimeouts timeouts_{client_callers_, client_, table_, [] {}};
  RenameBarrier barrier_{callers_, [] { return false; }, [](KernelNode) {}};
  bool is_walk_answered_ = false;
  TaskScope tasks_;
};

TEST_F(DirectoryTimeoutsTest, SuspensionRefusesTimeouts) {
  ASSERT_EQ(ReplyToLookup(), kEntryTimeout);
  timeouts_.SuspendAllTimeouts();
  EXPECT_EQ(ReplyToLookup(), 0s);
}

TEST_F(DirectoryTimeoutsTest, WalkWaitsForAWholeTimeoutAfterADelayedThreadStoresAnOutdatedEntry) {
  ASSERT_EQ(ReplyToLookup(), kEntryTimeout);
  ASSERT_OK(simulator_.Run(RenamePath(other_, "/parent/child", "/sibling/moved")));
  EXPECT_FALSE(RunWalk(parent_, 20s));
  GetThread(kWalker).state = kSleeping;
  simulator_.RunFor(kEntryTimeout - 1ms);
  EXPECT_FALSE(is_walk_answered_);
  simulator_.RunFor(10ms);
  EXPECT_TRUE(is_walk_answered_);
}

TEST_F(DirectoryTimeoutsTest, OnlyRepeatedlySlowStepsLengthenTheTimeout) {
  simulator_.RunFor(2s);  // The grant gets its full lease once the shard has recorded it.
  EXPECT_EQ(ReplyToDelayedLookup(500ms), kEntryTimeout);
  for (int count = 0; count < 64; ++count) ReplyToDelayedLookup(8ms);
  EXPECT_NEAR(ToSeconds(ReplyToDelayedLookup(8ms)), 0.8, 0.02);
  for (int count = 0; count < 64; ++count) ReplyToDelayedLookup(30ms);
  EXPECT_LE(ReplyToDelayedLookup(30ms), DirectoryTimeouts::kMaxEntryTimeout);
  EXPECT_EQ(ReplyToDelayedLookup(1ms), kEntryTimeout);
}

TEST_F(DirectoryTimeoutsTest, WalkWaitsForALongTimeoutThatAShortOneHasFollowed) {
  for (int count = 0; count < 16; ++count) ReplyToDelayedLookup(20ms);
  const Duration timeout = ReplyToDelayedLookup(20ms);
  ASSERT_GT(timeout, 1s);
  ASSERT_EQ(ReplyToDelayedLookup(0s), kEntryTimeout);
  GetThread(kWalker).state = kSleeping;
  ASSERT_OK(simulator_.Run(RenamePath(other_, "/parent/child", "/sibling/moved")));
  EXPECT_FALSE(RunWalk(parent_, timeout - 100ms));
  simulator_.RunFor(200ms);
  EXPECT_TRUE(is_walk_answered_);
}

TEST_F(DirectoryTimeoutsTest, ThreadInUninterruptibleSleepMayNotHaveStoredItsEntry) {
  ASSERT_EQ(ReplyToLookup(), kEntryTimeout);
  GetThread(kWalker).state = kUninterruptible;
  ASSERT_OK(simulator_.Run(RenamePath(other_, "/parent/child", "/sibling/moved")));
  EXPECT_FALSE(RunWalk(parent_, 500ms));
  simulator_.RunFor(1s);
  EXPECT_TRUE(is_walk_answered_) << "the thread may wait for the lock of the walk";
}

TEST_F(DirectoryTimeoutsTest, RevokedEntryThatIsUnchangedDelaysNoWalk) {
  ASSERT_EQ(ReplyToLookup(), kEntryTimeout);
  AddDirectory("/parent/other");
  const auto get_row_expiry = [&] { return timeouts_.GetGrantExpiry(parent_.inode()); };
  EXPECT_LE(get_row_expiry(), client_callers_.runtime.GetTime());
  EXPECT_TRUE(RunWalk(parent_, 100ms));
  EXPECT_GT(get_row_expiry(), client_callers_.runtime.GetTime());
}

TEST_F(DirectoryTimeoutsTest, EvictionMakesWalksCheckTheEntries) {
  ASSERT_EQ(ReplyToLookup(), kEntryTimeout);
  client_.SetExportObserver(nullptr);  // An evicted client gets no revocation.
  ASSERT_OK(simulator_.Run(RenamePath(other_, "/parent/child", "/sibling/moved")));
  timeouts_.RecordEviction();
  EXPECT_FALSE(RunWalk(parent_, kEntryTimeout - 1ms));
}

TEST_F(DirectoryTimeoutsTest, OwnRenameDelaysWalksOnlyUntilTheKernelHasMovedTheEntry) {
  ASSERT_EQ(ReplyToLookup(), kEntryTimeout);
  RenameLocally(sibling_, "/sibling/moved");
  EXPECT_FALSE(RunWalk(parent_, 1s));
  GetThread(kChanger).state = kSleeping;
  simulator_.RunFor(5ms);
  EXPECT_TRUE(is_walk_answered_);
  EXPECT_TRUE(RunWalk(sibling_, 100ms));
}

TEST_F(DirectoryTimeoutsTest, EntryKeepsItsTimeoutAfterAnOwnRename) {
  ASSERT_EQ(ReplyToLookup(), kEntryTimeout);
  RenameLocally(sibling_, "/sibling/moved");
  ASSERT_OK(simulator_.Run(RenamePath(other_, "/sibling/moved", "/last")));
  EXPECT_FALSE(RunWalk(sibling_, 1s));
}

TEST_F(DirectoryTimeoutsTest, WalkDuringAnOwnRenameWaitsForTheEntryThatItWillMove) {
  ASSERT_EQ(ReplyToLookup(), kEntryTimeout);
  std::shared_ptr<void> move = timeouts_.BeginMove({parent_.id, "child"}, {sibling_.id, "moved"});
  EXPECT_EQ(timeouts_.GetGrantExpiry(sibling_.inode()), TimePoint::min());
  EXPECT_EQ(ReplyToLookup(), 0s);
  EXPECT_FALSE(RunWalk(sibling_, 10ms));
  ASSERT_OK(simulator_.Run(RenamePath(other_, "/parent/child", "/last")));
  timeouts_.RecordMove({parent_.id, "child"}, {sibling_.id, "moved"});
  move.reset();
  simulator_.RunFor(kEntryTimeout / 2);
  EXPECT_FALSE(is_walk_answered_);
  simulator_.RunFor(kEntryTimeout);
  EXPECT_TRUE(is_walk_answered_);
}

TEST_F(DirectoryTimeoutsTest, FailedRenameEndsTheWaitOfAWalk) {
  ASSERT_EQ(ReplyToLookup(), kEntryTimeout);
  std::shared_ptr<void> move = timeouts_.BeginMove({parent_.id, "child"}, {sibling_.id, "moved"});
  EXPECT_FALSE(RunWalk(sibling_, 10ms));
  move.reset();
  simulator_.RunFor(5ms);
  EXPECT_TRUE(is_walk_answered_);
}

TEST_F(DirectoryTimeoutsTest, FindsTheCachedSourceOnlyForTheTargetOfARename) {
  ASSERT_EQ(ReplyToLookup(), kEntryTimeout);
  EXPECT_TRUE(FindSources("b", /*has_found_file=*/false).empty());
  const auto sources = FindSources("target", /*has_found_file=*/false);
  ASSERT_EQ(sources.size(), 1U);
  EXPECT_EQ(sources[0].inode, child_.inode());
  EXPECT_EQ(sources[0].parent_node_id, parent_.id);
  EXPECT_TRUE(FindSources("target", /*has_found_file=*/true).empty());
  ASSERT_OK(simulator_.Run(RenamePath(other_, "/parent/child", "/last")));
  EXPECT_EQ(FindSources("target", /*has_found_file=*/true).size(), 1U);
}

TEST_F(DirectoryTimeoutsTest, RenameOfAFileDoesNotWaitForTheMemoryOfItsCaller) {
  ASSERT_EQ(ReplyToLookup(), kEntryTimeout);
  AddDirectory("/parent/other");  // Revokes the grant on the entry.
  workers_.delay = 1s;
  const TimePoint start_time = callers_.runtime.GetTime();
  EXPECT_TRUE(FindSources("target", /*has_found_file=*/true, SYS_renameat).empty());
  GetThread(kChanger).kernel_function = "link_path_walk";
  EXPECT_TRUE(FindSources("target", /*has_found_file=*/false, SYS_renameat).empty());
  EXPECT_LT(callers_.runtime.GetTime() - start_time, workers_.delay);
}

TEST_F(DirectoryTimeoutsTest, FindsTheCachedSourceWithoutAKernelStack) {
  ASSERT_EQ(ReplyToLookup(), kEntryTimeout);
  GetThread(kChanger).kernel_function.reset();
  EXPECT_EQ(FindSources("target", /*has_found_file=*/false, SYS_renameat).size(), 1U);
}

}  // namespace
}  // namespace epochfs::fuse
