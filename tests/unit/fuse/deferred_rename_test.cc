#include "fuse/names/deferred_rename.h"

#include <sys/syscall.h>

#include "fake_caller_inspector.h"

namespace epochfs::fuse {
namespace {

constexpr pid_t kCaller = 1;
constexpr InodeId kParent{7};

// A shard is unresponsive, so only a rename that may wait succeeds.
class DeferredRenameTest : public CallerTest {
 protected:
  Status Rename(SystemCall call, bool may_restart) {
    GetThread(kCaller).call = call;
    FakeRequest request(callers_, kCaller);
    const auto rename = [](bool is_deferrable) -> Task<Status> {
      if (is_deferrable) co_return MakeError(ErrorCode::kWouldBlock, "is_deferrable=true");
      co_return {};
    };
    const Status status =
        simulator_.Run(RenameOrDefer(request, {.parent = kParent}, may_restart, rename));
    EXPECT_EQ(request.thread().deferred_rename != nullptr, !status);
    return status;
  }
};

TEST_F(DeferredRenameTest, FirstAttemptRestarts) {
  EXPECT_ERROR(Rename({.number = SYS_renameat2}, /*may_restart=*/true), ErrorCode::kStale);
}

TEST_F(DeferredRenameTest, SecondAttemptWaits) {
  EXPECT_OK(Rename({.number = SYS_renameat2}, /*may_restart=*/false));
}

TEST_F(DeferredRenameTest, CallerThatMayNotRestartWaits) {
  EXPECT_OK(Rename({}, /*may_restart=*/true));
  EXPECT_OK(Rename({.number = SYS_io_uring_enter}, /*may_restart=*/true));
}

}  // namespace
}  // namespace epochfs::fuse
