#include <sys/syscall.h>

#include "fake_caller_inspector.h"
#include "fuse/cache/change_reply.h"
#include "fuse/caller/path_calls.h"
#include "support/assertions.h"

namespace epochfs::fuse {
namespace {

constexpr pid_t kThread = 1;

using CallingThreadTest = CallerTest;

bool ReturnTrue(CallerInspector& /*inspector*/, pid_t /*thread_id*/) { return true; }

TEST(RevocableStoreTest, RevocationStopsACopyThatHasPassedItsCheck) {
  const std::shared_ptr<RevocableStore> store = RevocableStore::Create(Bytes::Copy("abcd")).value();
  std::string memory = "----";
  const std::array buffers{iovec{memory.data(), 2}, iovec{&memory[2], 2}};
  EXPECT_FALSE(store->CopyTo(getpid(), buffers, [&] {
    if (memory.starts_with("ab")) store->Revoke();
    return true;
  }));
  EXPECT_EQ(memory, "ab--");
}

TEST_F(CallingThreadTest, InspectionThatEndsAfterTheReplyHasNoResult) {
  FakeRequest request(callers_, kThread);
  EXPECT_EQ(simulator_.Run(request.InspectMemory(ReturnTrue)), true);
  const auto answer_request = [&](CallerInspector&, pid_t) { return request.is_killed = true; };
  EXPECT_EQ(simulator_.Run(request.InspectMemory(answer_request)), std::nullopt);
}

// The writer of a pipe without a reader reports POLLERR, as an aborted connection does.
TEST_F(CallingThreadTest, AbortedConnectionEndsEveryAccess) {
  std::array<int, 2> descriptors{};
  ASSERT_EQ(pipe(descriptors.data()), 0);
  close(descriptors[0]);
  callers_.device = descriptors[1];
  FakeRequest request(callers_, getpid());
  std::string memory = "-";
  EXPECT_FALSE(simulator_.Run(request.StoreInMemory(Bytes::Copy("x"), {iovec{memory.data(), 1}})));
  EXPECT_EQ(memory, "-");
  EXPECT_EQ(simulator_.Run(request.InspectMemory(ReturnTrue)), std::nullopt);
  close(descriptors[1]);
}

TEST_F(CallingThreadTest, WaitForAZeroingDoesNotBlockOnAThreadInExec) {
  GetThread(kThread) = {.state = ThreadState::kUninterruptible, .is_in_exec = true};
  ChangeReply reply(callers_, kThread, /*holds_inode_lock=*/true);
  simulator_.Run(reply.WaitForStage(callers_.runtime, ChangeReply::Stage::kPagesZeroed,
                                    [&] { reply.RecordLockAcquisition(); }));
  EXPECT_TRUE(reply.IsCertainlyApplied());
}

TEST_F(CallingThreadTest, PathIsReadWithoutThePageAfterItsEnd) {
  const size_t page_size = getpagesize();
  std::string memory(3 * page_size, '\0');
  const size_t end = (2 * page_size) - (std::bit_cast<uintptr_t>(memory.data()) % page_size);
  memory.replace(end - 2, 1, "a");
  memory.replace(end - page_size - 2, 4, "long");
  const SystemCall call{.number = SYS_renameat,
                        .arguments = {0, std::bit_cast<uintptr_t>(&memory[end - 2]), 0,
                                      std::bit_cast<uintptr_t>(&memory[end - page_size - 2])}};
  GetThread(kThread).stalled_address = &memory[end];
  FakeRequest request(callers_, kThread);
  const std::optional<RenameNames> names = simulator_.Run(ReadRenameNames(request, call));
  ASSERT_TRUE(names);
  EXPECT_EQ(names->source, "a");
  EXPECT_EQ(names->target, "long");
}

TEST(KeyedWorkersTest, StalledFunctionsDelayOnlyTheirKeyEvenAfterACancellation) {
  struct Executor {
    Task<> RunOnWorker(std::move_only_function<void()> function) {
      function();
      started_functions.push_back(std::move(function));
      co_return;
    }
    std::vector<std::move_only_function<void()>> started_functions;
  } executor;
  Simulator simulator;
  WorkerReference reference(&executor);
  KeyedWorkers workers(reference, /*max_count_per_key=*/2);
  const auto try_start = [&](uint32_t key) {
    KeyedWorkers::Share share = workers.GetShare(key);
    return simulator.Run(RunUntil(share.RunOnWorker([] {}), simulator.driver().Sleep(1s)));
  };
  EXPECT_TRUE(try_start(1));
  EXPECT_TRUE(try_start(1));
  EXPECT_FALSE(try_start(1));
  EXPECT_TRUE(try_start(2));
  executor.started_functions.clear();
  EXPECT_TRUE(try_start(1));
}

}  // namespace
}  // namespace epochfs::fuse
