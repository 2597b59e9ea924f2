#include <sys/syscall.h>

#include "fake_caller_inspector.h"
#include "fuse/names/restarted_change.h"
#include "fuse/names/restarted_create.h"
#include "support/client_files.h"
#include "support/simulated_cluster.h"

namespace epochfs::fuse {
namespace {

constexpr pid_t kCaller = 1;
constexpr InodeId kParent{7};

// An open with O_CREAT has found a symbolic link, which another client has removed since.
class RestartedCreateTest : public CallerTest {
 protected:
  void RestartCreate() {
    GetThread(kCaller).call = {.number = SYS_openat};
    FakeRequest request(callers_, kCaller);
    pb::Attributes link;
    link.set_mode(S_IFLNK);
    simulator_.Run(RecordCreateConflict(request, kParent, "name", link));
    request.RecordRestart();
  }
  // Returns whether the lookup of a missing `name` gets the link.
  bool FindsLink(std::string_view name) {
    FakeRequest request(callers_, kCaller);
    Result<pb::Attributes> attributes = MakeError(ErrorCode::kNotFound, "name={}", name);
    simulator_.Run(ApplyCreateConflict(request, kParent, name, attributes));
    return attributes && S_ISLNK(attributes->mode());
  }
};

TEST_F(RestartedCreateTest, SecondAttemptFindsTheLinkInARevalidationAndItsLookup) {
  RestartCreate();
  EXPECT_TRUE(FindsLink("name"));
  EXPECT_TRUE(FindsLink("name"));
  const FakeRequest readlink(callers_, kCaller);
  EXPECT_FALSE(FindsLink("name"));
}

TEST_F(RestartedCreateTest, AnotherCallDoesNotFindTheLink) {
  RestartCreate();
  GetThread(kCaller).call = {.number = SYS_statx};
  EXPECT_FALSE(FindsLink("name"));
}

TEST_F(RestartedCreateTest, EqualCallAfterAFailedAttemptDoesNotFindTheLink) {
  RestartCreate();
  EXPECT_FALSE(FindsLink("ancestor"));
  EXPECT_FALSE(FindsLink("name"));
}

TEST_F(RestartedCreateTest, EqualCallAfterTheTimeoutDoesNotFindTheLink) {
  RestartCreate();
  simulator_.RunFor(ThreadRecord::kRestartTimeout);
  EXPECT_FALSE(FindsLink("name"));
}

TEST_F(RestartedCreateTest, CallThatCannotRestartAgainLeavesNoLink) {
  RestartCreate();
  RestartCreate();
  EXPECT_FALSE(FindsLink("name"));
}

class RestartedChangeTest : public CallerTest {
 protected:
  // Runs an attempt of a chmod, between whose lookup and setattr another client removes the
  // directory and then runs `restore_name`. Returns the error that replaces ESTALE.
  Task<Status> RunAttempt(std::function<Task<Status>()> restore_name = nullptr) {
    CO_ASSIGN_OR_RETURN(const InodeId inode, co_await MakeDirectory(other_, "/name"));
    FakeRequest request(callers_, kCaller);
    request.lookup_history().BeginLookup(ToInteger(kRootInodeId), "name", /*start_sequence=*/0);
    request.lookup_history().RecordEntry(inode, /*name_change_count=*/0);
    CO_RETURN_IF_ERROR(co_await other_.RemoveDirectory(GetSuperuser(), kRootInodeId, "name"));
    if (restore_name) CO_RETURN_IF_ERROR(co_await restore_name());
    co_return co_await CheckNameOfDeletedInode(request, client_, inode, {.number = SYS_fchmodat});
  }

  SimulatedCluster cluster_{simulator_};
  Client& client_ = cluster_.AddClient();
  Client& other_ = cluster_.AddClient();
};

TEST_F(RestartedChangeTest, OnlyTheSecondAttemptGivesEnoent) {
  EXPECT_OK(simulator_.Run(RunAttempt()));
  EXPECT_ERROR(simulator_.Run(RunAttempt()), ErrorCode::kNotFound);
}

TEST_F(RestartedChangeTest, NewlyCreatedEntryProvesThatTheNameWasMissing) {
  EXPECT_OK(simulator_.Run(RunAttempt()));
  EXPECT_ERROR(simulator_.Run(RunAttempt([this] { return WriteFile(other_, "/name", ""); })),
               ErrorCode::kNotFound);
}

TEST_F(RestartedChangeTest, RenamedEntryMayHaveReplacedTheNameAtomically) {
  ASSERT_OK(simulator_.Run(MakeDirectory(other_, "/replacement")));
  EXPECT_OK(simulator_.Run(RunAttempt()));
  EXPECT_OK(
      simulator_.Run(RunAttempt([this] { return RenamePath(other_, "/replacement", "/name"); })));
}

}  // namespace
}  // namespace epochfs::fuse
