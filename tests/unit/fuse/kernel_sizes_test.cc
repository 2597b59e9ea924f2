#include <gtest/gtest.h>

#include "fake_inode.h"
#include "fuse/cache/end_of_file_calls.h"
#include "support/assertions.h"
#include "support/client_files.h"
#include "support/simulated_cluster.h"

namespace epochfs::fuse {
namespace {

constexpr pid_t kThread = 1;

// The kernel has cached the size of "abcdef", and another client changes that file.
class KernelSizesTest : public CallerTest {
 protected:
  KernelSizesTest() { simulator_.Run(inode_.Open()); }

  FileHandle OpenFile(Client& client, int flags) {
    if (flags != O_RDONLY) EXPECT_OK(simulator_.Run(WriteFile(client, "file", "abcdef")));
    return simulator_.Run(OpenFileHandle(client, "file", flags)).value();
  }
  Task<> Truncate(uint64_t size) {
    pb::AttributeChanges changes;
    changes.set_size(size);
    EXPECT_OK(co_await writer_.SetAttributes(GetSuperuser(), inode_.node().inode(), changes));
  }
  // These two are the halves of an append: its commit, and the update of the kernel.
  Task<> CommitAppend(std::string data) {
    EXPECT_OK(co_await writer_.Write(writer_file_, std::nullopt, Bytes::Copy(data)));
  }
  Task<> RaiseSize(uint64_t size) { return inode_.sizes().EnsureSize(inode_.node(), size); }
  // Returns once the thread of a stat has stored the size of "ab".
  Task<> TruncateBesideStat(Duration delay) {
    co_await Truncate(2);
    tasks_.Spawn(inode_.RunStat(kThread, delay));
    while (inode_.cached_size() != 2) co_await Sleep(1ms);
  }

  SimulatedCluster cluster_{simulator_, {}};
  Client& writer_ = cluster_.AddClient();
  const FileHandle writer_file_ = OpenFile(writer_, O_WRONLY);
  Client& reader_ = cluster_.AddClient();
  FakeInode inode_{callers_, inspector_, reader_, OpenFile(reader_, O_RDONLY)};
  TaskScope tasks_;
};

TEST_F(KernelSizesTest, PaddingOfTheLastPageDoesNotBecomeContent) {
  simulator_.Run([&]() -> Task<> {
    CO_ASSERT_OK(co_await inode_.RunSplice());
    co_await CommitAppend("gh");
    co_await RaiseSize(8);
    CO_ASSERT_OK_AND_ASSIGN(const auto buffer, co_await inode_.RunSplice());
    EXPECT_EQ(buffer.ReadContent(), "abcdefgh");
  });
}

TEST_F(KernelSizesTest, LateReplyToAChmodDoesNotUndoARaise) {
  simulator_.Run([&]() -> Task<> {
    tasks_.Spawn(inode_.RunChmod(kThread, /*delay=*/1s));
    co_await Sleep(100ms);
    co_await CommitAppend("gh");
    co_await RaiseSize(8);
    co_await tasks_.Join();
    EXPECT_EQ(inode_.cached_size(), 8);
  });
}

TEST_F(KernelSizesTest, ReadOfAnAppendWaitsForAThreadThatHasYetToZeroThePage) {
  simulator_.Run([&]() -> Task<> {
    co_await TruncateBesideStat(/*delay=*/1s);
    co_await CommitAppend("XYZWV");
    co_await RaiseSize(7);
    CO_ASSERT_OK_AND_ASSIGN(const auto buffer, co_await inode_.RunSplice());
    co_await tasks_.Join();
    EXPECT_EQ(buffer.ReadContent(), "abXYZWV");
  });
}

TEST_F(KernelSizesTest, ThreadOutsideThePidNamespaceZeroesNoAppend) {
  simulator_.Run([&]() -> Task<> {
    co_await Truncate(2);
    tasks_.Spawn(inode_.RunStat(/*thread_id=*/0, /*delay=*/1s));
    co_await Sleep(100ms);
    co_await CommitAppend("XYZWV");
    co_await RaiseSize(7);
    CO_ASSERT_OK_AND_ASSIGN(const auto buffer, co_await inode_.RunSplice());
    co_await tasks_.Join();
    EXPECT_EQ(buffer.ReadContent(), "abXYZWV");
  });
}

TEST_F(KernelSizesTest, PageThatIsReadBeforeTheRaiseIsDroppedByIt) {
  simulator_.Run([&]() -> Task<> {
    co_await TruncateBesideStat(/*delay=*/1s);
    co_await CommitAppend(std::string(getpagesize(), 'X'));
    CO_ASSERT_OK_AND_ASSIGN(const auto first_buffer, co_await inode_.RunSplice());
    EXPECT_EQ(inode_.failed_read_count(), 0);
    co_await RaiseSize(4);
    CO_ASSERT_OK_AND_ASSIGN(const auto buffer, co_await inode_.RunSplice());
    co_await tasks_.Join();
    EXPECT_FALSE(first_buffer.ReadContent().contains('\0'));
    EXPECT_TRUE(buffer.ReadContent().starts_with("abXX"));
  });
}

TEST_F(KernelSizesTest, SlowReadaheadPassesItsLockToTheZeroingThread) {
  simulator_.Run([&]() -> Task<> {
    Result<FakeInode::PipeBuffer> buffer;
    tasks_.Spawn([&]() -> Task<> { buffer = co_await inode_.RunSplice(/*delay=*/5s); });
    co_await TruncateBesideStat(/*delay=*/0s);
    co_await CommitAppend("XYZWV");
    co_await RaiseSize(7);
    co_await tasks_.Join();
    CO_ASSERT_OK(buffer);
    EXPECT_EQ(buffer->ReadContent(), "abXYZWV");
    EXPECT_EQ(inode_.failed_read_count(), 1);
  });
}

TEST_F(KernelSizesTest, ThreadWithoutCpuTimeMakesTheCallFailInsteadOfShowingZeros) {
  simulator_.Run([&]() -> Task<> {
    co_await TruncateBesideStat(/*delay=*/1min);
    co_await CommitAppend("XYZWV");
    co_await RaiseSize(7);
    EXPECT_ERROR(co_await inode_.RunSplice(), ErrorCode::kInterrupted);
  });
}

TEST_F(KernelSizesTest, PageFaultBesideAZeroingThreadSucceedsAndLeavesNoZeros) {
  simulator_.Run([&]() -> Task<> {
    co_await TruncateBesideStat(/*delay=*/1s);
    co_await CommitAppend("XYZWV");
    co_await RaiseSize(7);
    EXPECT_OK(co_await inode_.RunPageFault());
    co_await tasks_.Join();
    CO_ASSERT_OK_AND_ASSIGN(const auto buffer, co_await inode_.RunSplice());
    EXPECT_EQ(buffer.ReadContent(), "abXYZWV");
  });
}

TEST_F(KernelSizesTest, ThreadThatIsInExecAfterItsStatBlocksNoRead) {
  simulator_.Run([&]() -> Task<> {
    co_await TruncateBesideStat(/*delay=*/0s);
    co_await tasks_.Join();
    GetThread(kThread) = {.state = ThreadState::kUninterruptible, .is_in_exec = true};
    co_await CommitAppend("XYZWV");
    co_await RaiseSize(7);
    CO_ASSERT_OK(co_await inode_.RunSplice());
    EXPECT_EQ(inode_.failed_read_count(), 0);
  });
}

class LaterCallTest : public KernelSizesTest, public testing::WithParamInterface<uint64_t> {};
INSTANTIATE_TEST_SUITE_P(Calls, LaterCallTest, testing::Values(SYS_sendfile, SYS_mmap));

TEST_P(LaterCallTest, ThreadThatWaitsForThePageFailsNoRead) {
  simulator_.Run([&]() -> Task<> {
    co_await TruncateBesideStat(/*delay=*/0s);
    co_await tasks_.Join();
    GetThread(kThread) = {.state = ThreadState::kUninterruptible,
                          .call = {.number = GetParam()},
                          .is_blocked_on_page = true};
    co_await CommitAppend("XYZWV");
    co_await RaiseSize(7);
    CO_ASSERT_OK(co_await inode_.RunSplice());
    EXPECT_EQ(inode_.failed_read_count(), 0);
  });
}

// The kernel has taken the cached size for the offset of a call, and another client appends first.
class EndOfFileCallTest : public KernelSizesTest {
 protected:
  EndOfFileCallTest() {
    simulator_.Run(inode_.sizes().PrepareOpenReply(inode_.node(), file_, 6, O_WRONLY, kThread));
    simulator_.Run(CommitAppend("gh"));
  }

  EndOfFileCall BeginCall(const SystemCall& call) {
    GetThread(kThread).call = call;
    return {request_.emplace(callers_, kThread), reader_, inode_.sizes(), file_, inode_.node()};
  }
  Result<uint64_t> WriteAtFormerEnd(const SystemCall& call) {
    return simulator_.Run(
        WriteOrAppend(BeginCall(call), 6, Bytes::Copy("X"), /*has_append_flag=*/false));
  }
  std::string ReadContent() {
    const FileHandle file = OpenFile(writer_, O_RDONLY);
    return simulator_.Run(ReadFile(writer_, file, 0, 100)).value();
  }

  const FileHandle file_ = simulator_.Run(OpenFileHandle(reader_, "file", O_WRONLY)).value();
  std::optional<FakeRequest> request_;
};

TEST_F(EndOfFileCallTest, AppendFollowsTheRemoteOne) {
  EXPECT_OK(WriteAtFormerEnd({.type = SystemCall::Type::kSynchronous, .write_flags = RWF_APPEND}));
  EXPECT_EQ(ReadContent(), "abcdefghX");
}

TEST_F(EndOfFileCallTest, UnreadableWriteFailsOnceWithoutAnEffect) {
  EXPECT_ERROR(WriteAtFormerEnd({.type = SystemCall::Type::kIoUring}), ErrorCode::kInterrupted);
  EXPECT_EQ(ReadContent(), "abcdefgh");
  EXPECT_EQ(inode_.cached_size(), 8);
  EXPECT_OK(WriteAtFormerEnd({.type = SystemCall::Type::kIoUring}));
  EXPECT_EQ(ReadContent(), "abcdefXh");
}

TEST_F(EndOfFileCallTest, IoUringWriteAtTheEndOfAnotherCallKeepsTheRemoteAppend) {
  GetThread(kThread).kernel_function = "tctx_task_work";
  EXPECT_ERROR(WriteAtFormerEnd({.type = SystemCall::Type::kSynchronous, .number = SYS_pwrite64}),
               ErrorCode::kInterrupted);
  EXPECT_EQ(ReadContent(), "abcdefgh");
}

TEST_F(EndOfFileCallTest, IoUringRollbackAtTheEndOfAnotherCallKeepsTheRemoteAppend) {
  GetThread(kThread).kernel_function = "tctx_task_work";
  pb::AttributeChanges changes;
  changes.set_size(6);
  const SystemCall call{.type = SystemCall::Type::kSynchronous, .number = SYS_pread64};
  EXPECT_ERROR(simulator_.Run(TruncateOpenFile(BeginCall(call), changes)), ErrorCode::kInterrupted);
  EXPECT_EQ(ReadContent(), "abcdefgh");
}

TEST_F(EndOfFileCallTest, WriteWithAnUnreadableStackAndAQueueKeepsTheRemoteAppend) {
  GetThread(kThread) = {.queues = IoUringQueues{.has_queue = true}, .kernel_function = {}};
  EXPECT_ERROR(WriteAtFormerEnd({.type = SystemCall::Type::kSynchronous, .number = SYS_pwrite64}),
               ErrorCode::kInterrupted);
  EXPECT_EQ(ReadContent(), "abcdefgh");
}

TEST_F(EndOfFileCallTest, RollbackWithAnUnreadableStackAndUnknownQueuesKeepsTheRemoteAppend) {
  GetThread(kThread) = {.queues = std::nullopt, .kernel_function = {}};
  pb::AttributeChanges changes;
  changes.set_size(6);
  const SystemCall call{.type = SystemCall::Type::kSynchronous, .number = SYS_pread64};
  EXPECT_ERROR(simulator_.Run(TruncateOpenFile(BeginCall(call), changes)), ErrorCode::kInterrupted);
  EXPECT_EQ(ReadContent(), "abcdefgh");
}

// A queue with IORING_SETUP_NO_MMAP has no mapping.
TEST_F(EndOfFileCallTest, WriteWithAnUnreadableStackAndNoVisibleQueueKeepsTheRemoteAppend) {
  GetThread(kThread).kernel_function.reset();
  EXPECT_ERROR(WriteAtFormerEnd({.type = SystemCall::Type::kSynchronous, .number = SYS_pread64}),
               ErrorCode::kInterrupted);
  EXPECT_EQ(ReadContent(), "abcdefgh");
}

TEST_F(EndOfFileCallTest, RollbackOfAFailedAioWriteKeepsTheRemoteAppend) {
  pb::AttributeChanges changes;
  changes.set_size(6);
  EXPECT_ERROR(
      simulator_.Run(TruncateOpenFile(BeginCall({.type = SystemCall::Type::kAio}), changes)),
      ErrorCode::kInterrupted);
  EXPECT_EQ(ReadContent(), "abcdefgh");
}

}  // namespace
}  // namespace epochfs::fuse
