#include "fuse/names/directory_mover.h"

#include <fmt/ranges.h>
#include <sys/syscall.h>

#include "fake_caller_inspector.h"
#include "support/client_files.h"
#include "support/simulated_cluster.h"

namespace epochfs::fuse {
namespace {

constexpr pid_t kCaller = 1;
constexpr pid_t kWorker = 2;

// The kernel knows /old/work, which another client has moved to /new/moved.
class DirectoryMoverTest : public CallerTest {
 protected:
  DirectoryMoverTest() {
    EXPECT_OK(simulator_.Run(RenamePath(other_, "/old/work", "/new/moved")));
    SetPathCall("../file");
  }

  KernelNode AddDirectory(KernelNode parent, const std::filesystem::path& path) {
    const InodeId inode = simulator_.Run(MakeDirectory(other_, path)).value();
    return nodes_.AcquireNode(inode, {parent.id, path.filename()}, /*is_private=*/false);
  }
  void SetPathCall(const std::string& path) {
    GetThread(kCaller).call = {.number = SYS_openat, .arguments = {0, StorePath(path)}};
  }
  // The kernel's side of the worker's walk. Only its last lookup can move an entry.
  Task<int> WalkPath(std::vector<std::string> names, WalkerId walker_id) {
    walked_paths_.push_back(fmt::format("{}", fmt::join(names, "/")));
    if (!walker_id) co_return ENOENT;
    if (auto change = std::exchange(concurrent_change_, nullptr)) EXPECT_OK(co_await change());
    *walker_id = kWorker;
    FakeRequest request(callers_, kWorker);
    const bool is_sent = co_await mover_.TryReplyToLookup(
        request, new_, names.back(),
        [this](KernelNode node, const pb::Attributes&) { return node.id == work_.id; });
    *walker_id = -1;
    co_return !is_sent ? ENOENT : is_locked_ ? ESTALE : 0;
  }
  // The two getattrs of a path walk through `..`, as the kernel has cached it before the first.
  Status WalkToFormerParent() {
    FakeRequest first(callers_, kCaller);
    simulator_.Run(mover_.MoveEntry(first, work_, new_.inode()));
    FakeRequest second(callers_, kCaller);
    return simulator_.Run(DirectoryMover::CheckNotFormerParent(second, old_));
  }
  bool IsMoved() const { return !nodes_.FindOutdatedParent(work_, new_.inode()); }

  SimulatedCluster cluster_{simulator_};
  Client& client_ = cluster_.AddClient();
  Client& other_ = cluster_.AddClient();
  DirectoryNodes nodes_;
  const KernelNode root_ = nodes_.AcquireNode(kRootInodeId, {}, /*is_private=*/true);
  const KernelNode old_ = AddDirectory(root_, "/old");
  const KernelNode new_ = AddDirectory(root_, "/new");
  const KernelNode work_ = AddDirectory(old_, "/old/work");
  bool is_locked_ = false;  // A rename or a change of the old parent keeps the entry from moving.
  std::function<Task<Status>()> concurrent_change_;
  std::vector<std::string> walked_paths_;
  DirectoryMover mover_{simulator_.driver(), client_, nodes_,
                        std::bind_front(&DirectoryMoverTest::WalkPath, this)};
};

TEST_F(DirectoryMoverTest, EntryMovesBeforeTheReplyToItsGetattr) {
  EXPECT_OK(WalkToFormerParent());
  EXPECT_TRUE(nodes_.HasNodeAt({new_.id, "moved"}, work_.inode()));
  EXPECT_EQ(walked_paths_, std::vector<std::string>{"new/moved"});
}

TEST_F(DirectoryMoverTest, SecondRenameDuringTheWalkIsFollowed) {
  concurrent_change_ = [this] { return RenamePath(other_, "/new/moved", "/new/again"); };
  EXPECT_OK(WalkToFormerParent());
  EXPECT_TRUE(nodes_.HasNodeAt({new_.id, "again"}, work_.inode()));
}

TEST_F(DirectoryMoverTest, LockedEntryGivesEstaleAndMovesLater) {
  is_locked_ = true;
  EXPECT_ERROR(WalkToFormerParent(), ErrorCode::kStale);
  EXPECT_FALSE(IsMoved());
  is_locked_ = false;
  simulator_.RunFor(1s);
  EXPECT_TRUE(IsMoved());
  EXPECT_FALSE(mover_.has_moves());
}

TEST_F(DirectoryMoverTest, PathWithoutAParentEntryMayReachTheFormerParent) {
  is_locked_ = true;
  SetPathCall("/old/file");
  EXPECT_OK(WalkToFormerParent());
}

TEST_F(DirectoryMoverTest, AnotherNodeAtTheNewNameStaysAttached) {
  const KernelNode other_node =
      nodes_.AcquireNode(work_.inode(), {new_.id, "moved"}, /*is_private=*/false);
  EXPECT_OK(WalkToFormerParent());
  EXPECT_TRUE(IsMoved());
  EXPECT_EQ(nodes_.FindNode({new_.id, "moved"}).value_or(0).id, other_node.id);
  EXPECT_TRUE(walked_paths_.back().starts_with("new/.epochfs-moved-"));
}

TEST_F(DirectoryMoverTest, CallThatHoldsTheRenameLocksDoesNotWaitForAMove) {
  GetThread(kCaller).call = {.number = SYS_renameat2};
  FakeRequest request(callers_, kCaller);
  request.thread().has_looked_up_destination = true;
  simulator_.Run(mover_.MoveEntry(request, work_, new_.inode()));
  EXPECT_TRUE(walked_paths_.empty());
}

TEST_F(DirectoryMoverTest, RenameIntoAFormerDescendantRestartsAndMovesIt) {
  const auto check_rename = [&] {
    FakeRequest lookup(callers_, kCaller);
    return simulator_.Run(
        mover_.CheckRenameAncestors(lookup, {root_.id, "old"}, {work_.id, "old"}));
  };
  EXPECT_ERROR(check_rename(), ErrorCode::kStale);
  FakeRequest getattr(callers_, kCaller);
  simulator_.Run(mover_.MoveOutdatedAncestor(getattr));
  EXPECT_OK(check_rename());
}

}  // namespace
}  // namespace epochfs::fuse
