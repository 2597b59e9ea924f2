#include "fuse/names/directory_timeouts.h"

#include <fcntl.h>
#include <sys/syscall.h>

#include "base/file_descriptor.h"
#include "fake_caller_inspector.h"
#include "support/client_files.h"
#include "support/simulated_cluster.h"

namespace epochfs::fuse {
namespace {

using enum ThreadState;

constexpr Duration kTimeout = DirectoryTimeouts::kTimeout;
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
  Duration ReplyToGetattr(pid_t thread_id = kWalker) {
    FakeRequest request(callers_, thread_id);
    const auto exported = client_.ExportAttributes(parent_.inode());
    return exported ? timeouts_.GrantAttributeTimeout(request, parent_, *exported) : 0s;
  }
  void CacheAttributes() {
    ReplyToGetattr();
    ReplyToGetattr();
    ASSERT_EQ(ReplyToGetattr(), kTimeout);
  }
  // The thread then is runnable, and has yet to store the reply.
  Duration ReplyToLookup() {
    FakeRequest request(callers_, kWalker);
    request.lookup_history().BeginLookup(parent_, "child", /*start_sequence=*/0);
    request.lookup_history().RecordEntry(child_.inode(), /*name_change_count=*/0);
    GetThread(kWalker).state = kRunning;
    return timeouts_.GrantEntryTimeout(request, {parent_.id, "child"}, child_, {});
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
  std::vector<LookupHistory::Lookup> FindSources(const std::string& name, bool has_found_file) {
    GetThread(kChanger).call = {.number = SYS_renameat2,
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
  PageLeaseTable leases_;
  std::vector<uint64_t> invalidated_node_ids_;
  DirectoryTimeouts timeouts_{
      callers_,
      client_,
      table_,
      {.invalidate_attributes =
           [this](KernelNode node) { invalidated_node_ids_.push_back(node.id); },
       .add_watchdog_lease = [this](KernelNode node) { return leases_.AddAttributeLease(node.id); },
       .apply_table_hits = [] {}}};
  bool is_walk_answered_ = false;
  TaskScope tasks_;
};

TEST_F(DirectoryTimeoutsTest, AttributeTimeoutFollowsTwoRepliesToOneThread) {
  EXPECT_EQ(ReplyToGetattr(kWalker), 0s);
  EXPECT_EQ(ReplyToGetattr(kChanger), 0s);
  EXPECT_EQ(ReplyToGetattr(kWalker), 0s);
  EXPECT_EQ(ReplyToGetattr(kWalker), kTimeout);
  EXPECT_EQ(ReplyToGetattr(kChanger), kTimeout);
}

TEST_F(DirectoryTimeoutsTest, AttributesAreInvalidatedBeforeARemoteChangeReturns) {
  CacheAttributes();
  const TimePoint start_time = simulator_.driver().GetTime();
  AddDirectory("/parent/other");
  ASSERT_LT(simulator_.driver().GetTime() - start_time, 100ms) << "the sweep may have run";
  EXPECT_EQ(invalidated_node_ids_, std::vector{parent_.id});
  for (int index = 0; index < 3; ++index)
    EXPECT_EQ(ReplyToGetattr(), 0s) << "no grant on the times";
}

TEST_F(DirectoryTimeoutsTest, IdleAttributesAreInvalidatedForADelayedThread) {
  CacheAttributes();
  simulator_.RunFor(201ms);
  EXPECT_EQ(invalidated_node_ids_, std::vector{parent_.id});
}

TEST_F(DirectoryTimeoutsTest, AttributesGetNoTimeoutNearTheEndOfTheLease) {
  CacheAttributes();
  ExportedAttributes exported = client_.ExportAttributes(parent_.inode()).value();
  exported.lease.expiry = simulator_.driver().GetDeadline(599ms);
  FakeRequest request(callers_, kWalker);
  EXPECT_EQ(timeouts_.GrantAttributeTimeout(request, parent_, exported), 0s);
}

TEST_F(DirectoryTimeoutsTest, SuspensionInvalidatesAttributesAndRefusesTimeouts) {
  CacheAttributes();
  timeouts_.SuspendAttributes(parent_.inode());
  EXPECT_EQ(invalidated_node_ids_, std::vector{parent_.id});
  for (int index = 0; index < 3; ++index) EXPECT_EQ(ReplyToGetattr(), 0s);
}

TEST_F(DirectoryTimeoutsTest, WatchdogInvalidatesTheAttributesOfAStoppedMount) {
  CacheAttributes();
  std::array<int, 2> pipe_ends{};
  ASSERT_EQ(pipe2(pipe_ends.data(), O_NONBLOCK), 0);
  const FileDescriptor read_end(pipe_ends[0]);
  const FileDescriptor write_end(pipe_ends[1]);
  for (Duration delay{}; delay != Duration::max();) {
    ASSERT_LT(delay, 600ms) << "the lease may end first";
    usleep(delay / 1us);
    delay = leases_.DropExpiredPages({.visible = write_end.get()});
  }
  struct {
    fuse_out_header header;
    fuse_notify_inval_inode_out inode;
  } message{};
  ASSERT_EQ(read(read_end.get(), &message, sizeof(message)), ssize_t{sizeof(message)});
  EXPECT_EQ(message.header.error, FUSE_NOTIFY_INVAL_INODE);
  EXPECT_EQ(message.inode.ino, parent_.id);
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
  const auto get_row_expiry = [&] {
    return timeouts_.GetRowExpiry(client_.ExportAttributes(parent_.inode()).value());
  };
  EXPECT_LE(get_row_expiry(), simulator_.driver().GetTime());
  EXPECT_TRUE(RunWalk(parent_, 100ms));
  EXPECT_GT(get_row_expiry(), simulator_.driver().GetTime());
}

TEST_F(DirectoryTimeoutsTest, EvictionEndsAttributesAndMakesWalksCheckTheEntries) {
  ASSERT_EQ(ReplyToLookup(), kEntryTimeout);
  CacheAttributes();
  client_.SetExportObserver(nullptr);  // An evicted client gets no revocation.
  ASSERT_OK(simulator_.Run(RenamePath(other_, "/parent/child", "/sibling/moved")));
  ASSERT_EQ(invalidated_node_ids_.size(), 0U);
  timeouts_.RecordEviction();
  EXPECT_EQ(invalidated_node_ids_, std::vector{parent_.id});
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

}  // namespace
}  // namespace epochfs::fuse
