#include <fcntl.h>
#include <sys/syscall.h>

#include "fake_caller_inspector.h"
#include "fuse/names/create_barrier.h"

namespace epochfs::fuse {
namespace {

using enum ThreadState;

constexpr KernelNode kParent = 7;
constexpr pid_t kChanger = 1;
constexpr pid_t kWalker = 2;

// Each Start function makes a request, whose reply is due when its flag is set.
class BarrierTest : public CallerTest {
 protected:
  void StartGetattr(KernelNode directory = kParent) {
    is_walk_answered_ = false;
    tasks_.Spawn([this, directory]() -> Task<> {
      FakeRequest request(callers_, kWalker);
      co_await create_barrier_.PrepareDirectoryReply(request, directory);
      is_walk_answered_ = true;
      GetThread(kWalker).state = kRunning;
    });
    simulator_.RunFor(10ms);
  }
  void StartChange(std::function<Task<RenameBarrier::Guard>(FakeRequest&)> prepare_reply) {
    tasks_.Spawn([this, prepare_reply]() -> Task<> {
      FakeRequest request(callers_, kChanger);
      const RenameBarrier::Guard guard = co_await prepare_reply(request);
      is_change_answered_ = true;
      GetThread(kChanger).state = kRunning;
    });
    simulator_.RunFor(10ms);
  }
  void StartRename() {
    StartChange([this](FakeRequest& request) {
      return rename_barrier_.PrepareRenameReply(request.shared_thread(), {kParent.id, "old"});
    });
  }
  // Its commit ends with `commit_status_` at `committed_`.
  void StartContendedRename() {
    StartChange([this](FakeRequest& request) -> Task<RenameBarrier::Guard> {
      const auto commit = [this]() -> Task<Status> {
        co_await committed_.Wait();
        co_return commit_status_;
      };
      co_return (co_await rename_barrier_.RunContendedRename(request.shared_thread(),
                                                             {kParent.id, "old"}, commit()))
          .value_or(nullptr);
    });
  }
  void StartNegativeLookup(uint64_t open_flags) {
    SetOpenCall(kChanger, "new", open_flags);
    StartChange([this](FakeRequest& request) {
      return create_barrier_.PrepareNegativeReply(request, kParent, "new");
    });
  }
  RenameBarrier::Guard BeginLookup(const std::string& name) {
    const FakeRequest request(callers_, kWalker);
    GetThread(kWalker).state = kSleeping;
    return rename_barrier_.BeginLookup(request.shared_thread(), {kParent.id, name});
  }
  RenameBarrier::Guard BeginCreate() {
    FakeRequest request(callers_, kChanger);
    GetThread(kChanger).state = kSleeping;
    return create_barrier_.BeginCreate(request, kParent, "new");
  }
  void SetOpenCall(pid_t thread_id, const std::string& path, uint64_t flags) {
    GetThread(thread_id).call = {.number = SYS_openat, .arguments = {0, StorePath(path), flags}};
  }
  void SetState(pid_t thread_id, ThreadState state) {
    GetThread(thread_id).state = state;
    simulator_.RunFor(10ms);
  }

  Event committed_;
  Status commit_status_;
  bool has_queued_requests_ = false;
  bool is_walk_answered_ = false;
  bool is_change_answered_ = false;
  RenameBarrier rename_barrier_{callers_, [this] { return has_queued_requests_; },
                                [](KernelNode) {}};
  CreateBarrier create_barrier_{callers_, rename_barrier_};
  TaskScope tasks_;
};

using RenameBarrierTest = BarrierTest;
using CreateBarrierTest = BarrierTest;

TEST_F(RenameBarrierTest, RenameWaitsUntilAWalkHasAppliedItsLookupOfTheOldName) {
  StartGetattr();
  StartRename();
  EXPECT_FALSE(is_change_answered_) << "the walk may be about to revalidate the entry";
  RenameBarrier::Guard lookup = BeginLookup("old");
  simulator_.RunFor(100ms);
  EXPECT_FALSE(is_change_answered_) << "the lookup has no reply yet";
  lookup.reset();
  SetState(kWalker, kRunning);
  EXPECT_FALSE(is_change_answered_) << "the walk has yet to apply ENOENT";
  SetState(kWalker, kSleeping);
  EXPECT_TRUE(is_change_answered_);
}

TEST_F(RenameBarrierTest, RenameWaitsForABlockedWalkWhoseReplyFromTheTableIsUnsent) {
  std::atomic<uint32_t> unsent_reply_count = 1;
  const std::shared_ptr<ThreadRecord> walker = callers_.threads.GetRecord(kWalker);
  walker->unsent_reply_count = &unsent_reply_count;
  rename_barrier_.RecordStep(walker, {kParent.id, "old"}, callers_.runtime.GetTime());
  StartRename();
  EXPECT_FALSE(is_change_answered_);
  unsent_reply_count = 0;
  simulator_.RunFor(10ms);
  EXPECT_TRUE(is_change_answered_);
}

TEST_F(RenameBarrierTest, RenameIgnoresOtherNamesAndDirectories) {
  StartGetattr(/*directory=*/8);
  const RenameBarrier::Guard lookup = BeginLookup("other");
  StartRename();
  EXPECT_TRUE(is_change_answered_);
}

TEST_F(RenameBarrierTest, RenameWaitsForTheCpuTimeOfAWalkThatNeverBlocks) {
  StartGetattr();
  StartRename();
  GetThread(kWalker).cpu_time += 1ms;
  simulator_.RunFor(100ms);
  EXPECT_FALSE(is_change_answered_);
  GetThread(kWalker).cpu_time += 1ms;
  simulator_.RunFor(20ms);
  EXPECT_TRUE(is_change_answered_);
}

TEST_F(RenameBarrierTest, RenameWaitsForALookupThatIsStillInTheKernelsQueue) {
  StartGetattr();
  GetThread(kWalker).state = kSleeping;
  has_queued_requests_ = true;
  RenameBarrier::Guard lookup;
  tasks_.Spawn([&]() -> Task<> {
    co_await Sleep(200us);
    lookup = BeginLookup("old");
    has_queued_requests_ = false;
  });
  StartRename();
  EXPECT_FALSE(is_change_answered_);
  lookup.reset();
  simulator_.RunFor(20ms);
  EXPECT_TRUE(is_change_answered_);
}

TEST_F(RenameBarrierTest, LaterWalkWaitsUntilTheKernelHasMovedTheEntry) {
  StartRename();
  ASSERT_TRUE(is_change_answered_);
  StartGetattr();
  EXPECT_FALSE(is_walk_answered_);
  SetState(kChanger, kSleeping);
  EXPECT_TRUE(is_walk_answered_);
}

TEST_F(RenameBarrierTest, ExchangeWaitsForAWalkThatAnEndedRenameHasHeld) {
  StartRename();
  StartGetattr();
  ASSERT_FALSE(is_walk_answered_);
  bool is_exchange_sent = false;
  const auto send_exchange = [&]() -> Task<Status> {
    is_exchange_sent = true;
    co_return {};
  };
  StartChange([&](FakeRequest& request) -> Task<RenameBarrier::Guard> {
    // The exchange's own getattr ends the rename before the walk's next poll.
    co_await rename_barrier_.PrepareDirectoryReply(request.shared_thread(), kParent);
    co_return *co_await rename_barrier_.RunRename(
        request.shared_thread(), {{kParent.id, "first"}, {kParent.id, "second"}}, send_exchange());
  });
  EXPECT_TRUE(is_walk_answered_);
  EXPECT_FALSE(is_exchange_sent) << "the walk may be about to revalidate an entry";
  SetState(kWalker, kSleeping);
  EXPECT_TRUE(is_exchange_sent);
}

TEST_F(RenameBarrierTest, StarvedThreadDelaysARenameForOneSecond) {
  StartGetattr();
  StartRename();
  simulator_.RunFor(900ms);
  EXPECT_FALSE(is_change_answered_);
  simulator_.RunFor(100ms);
  EXPECT_TRUE(is_change_answered_);
}

TEST_F(RenameBarrierTest, ContendedRenameDrainsTheWalksDuringItsCommit) {
  has_queued_requests_ = true;
  StartGetattr();
  StartContendedRename();
  SetState(kWalker, kSleeping);
  simulator_.RunFor(20ms);
  StartGetattr();
  committed_.Set();
  simulator_.RunFor(1us);
  EXPECT_TRUE(is_change_answered_);
  simulator_.RunFor(200ms);
  EXPECT_FALSE(is_walk_answered_) << "the kernel has yet to move the entry";
  SetState(kChanger, kSleeping);
  EXPECT_TRUE(is_walk_answered_);
}

TEST_F(RenameBarrierTest, ContendedRenameWaitsForAWalkThatPassedDuringASlowCommit) {
  StartContendedRename();
  StartGetattr();
  EXPECT_FALSE(is_walk_answered_);
  simulator_.RunFor(100ms);
  EXPECT_TRUE(is_walk_answered_);
  committed_.Set();
  simulator_.RunFor(100ms);
  EXPECT_FALSE(is_change_answered_) << "the walk may be about to revalidate the entry";
  SetState(kWalker, kSleeping);
  EXPECT_TRUE(is_change_answered_);
}

TEST_F(RenameBarrierTest, ContendedRenameWaitsForALookupThatIsQueuedAtTheEndOfItsCommit) {
  StartGetattr();
  GetThread(kWalker).state = kSleeping;
  has_queued_requests_ = true;
  RenameBarrier::Guard lookup;
  tasks_.Spawn([&]() -> Task<> {
    co_await Sleep(10us);
    committed_.Set();
    co_await Sleep(50us);
    lookup = BeginLookup("old");
  });
  StartContendedRename();
  EXPECT_FALSE(is_change_answered_);
  lookup.reset();
  simulator_.RunFor(50ms);
  EXPECT_TRUE(is_change_answered_);
}

TEST_F(RenameBarrierTest, FailedContendedRenameReleasesTheWalks) {
  StartContendedRename();
  StartGetattr();
  commit_status_ = MakeError(ErrorCode::kNotFound, "name=old is missing");
  committed_.Set();
  simulator_.RunFor(1ms);
  SetState(kChanger, kSleeping);
  EXPECT_TRUE(is_walk_answered_);
}

TEST_F(CreateBarrierTest, LookupOfACreateWaitsForAnEarlierWalk) {
  StartGetattr();
  StartNegativeLookup(O_CREAT);
  EXPECT_FALSE(is_change_answered_);
  SetState(kWalker, kUninterruptible);
  EXPECT_TRUE(is_change_answered_);
}

TEST_F(CreateBarrierTest, LookupOfAPlainOpenDoesNotWait) {
  StartGetattr();
  StartNegativeLookup(O_RDONLY);
  EXPECT_TRUE(is_change_answered_);
}

TEST_F(CreateBarrierTest, WalkToTheNewNameWaitsFromTheLookupUntilTheCreateIsApplied) {
  StartNegativeLookup(O_CREAT);
  SetOpenCall(kWalker, "directory/new", O_RDONLY);
  StartGetattr();
  EXPECT_FALSE(is_walk_answered_) << "the kernel has a negative entry";
  SetState(kChanger, kSleeping);
  EXPECT_FALSE(is_walk_answered_) << "the create is queued";
  RenameBarrier::Guard create = BeginCreate();
  simulator_.RunFor(1s);
  create.reset();
  SetState(kChanger, kRunning);
  EXPECT_FALSE(is_walk_answered_) << "the entry is still negative";
  SetState(kChanger, kExited);
  EXPECT_TRUE(is_walk_answered_);
}

TEST_F(CreateBarrierTest, WalkDoesNotWaitForAThreadThatIsInExecAfterItsLookup) {
  StartNegativeLookup(O_CREAT);
  GetThread(kChanger) = {.call = {.number = SYS_execve}, .is_in_exec = true};
  SetOpenCall(kWalker, "directory/new", O_RDONLY);
  StartGetattr();
  EXPECT_TRUE(is_walk_answered_);
}

TEST_F(CreateBarrierTest, WalkToAnotherNameDoesNotWait) {
  const RenameBarrier::Guard create = BeginCreate();
  SetOpenCall(kWalker, "directory/other", O_RDONLY);
  StartGetattr();
  EXPECT_TRUE(is_walk_answered_);
}

TEST_F(CreateBarrierTest, WalkWhosePathIsBehindAPageFaultWaits) {
  RenameBarrier::Guard create = BeginCreate();
  SetOpenCall(kWalker, "directory/other", O_RDONLY);
  workers_.delay = 1h;
  StartGetattr();
  simulator_.RunFor(1s);
  EXPECT_FALSE(is_walk_answered_);
  create.reset();
  simulator_.RunFor(10ms);
  EXPECT_TRUE(is_walk_answered_);
}

TEST_F(CreateBarrierTest, WalkOfTheMountItselfDoesNotWait) {
  const RenameBarrier::Guard create = BeginCreate();
  SetOpenCall(kWalker, "new", O_PATH);
  GetThread(kWalker).process_id = getpid();
  StartGetattr();
  EXPECT_TRUE(is_walk_answered_);
}

}  // namespace
}  // namespace epochfs::fuse
