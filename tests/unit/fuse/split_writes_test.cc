#include "fuse/caller/split_writes.h"

#include <sys/syscall.h>

#include "fake_caller_inspector.h"
#include "fuse/caller/io_uring_guard.h"

namespace epochfs::fuse {
namespace {

using enum SystemCall::Type;

constexpr pid_t kWriter = 1;
constexpr int kDescriptor = 3;
constexpr FileHandle kFile{1};
constexpr InodeId kInode{7};
constexpr uint64_t kMaxPageCount = 256;

class SplitWritesTest : public CallerTest {
 protected:
  SplitWritesTest() { writer_.file_positions[kDescriptor] = 0; }

  uint64_t GetAddress() const { return std::bit_cast<uintptr_t>(buffer_); }
  void BeginCall(uint64_t size) {
    writer_.call = {
        .type = kSynchronous, .number = SYS_write, .arguments = {kDescriptor, GetAddress(), size}};
  }
  void AddSubmission(uint32_t size, bool may_be_unconsumed, uint64_t offset = 0) {
    writer_.call = {.type = kIoUring};
    writer_.queues->has_queue = true;
    if (!writer_.queues->submissions) writer_.queues->submissions.emplace();
    io_uring_sqe entry{};
    io_uring_prep_write(&entry, kDescriptor, buffer_, size, offset);
    writer_.queues->submissions->push_back({entry, may_be_unconsumed});
  }
  // Returns how many bytes the request for that range of the buffer must write.
  Result<size_t> PrepareWrite(uint64_t offset, size_t size = 0) {
    request_.emplace(callers_, kWriter);
    const Bytes data = Bytes::Copy({buffer_ + offset, size == 0 ? part_size_ : size});
    const Transfer transfer{kFile, kLargeFileFlag, /*is_write=*/true, offset};
    ASSIGN_OR_RETURN(const SplitWrites::PreparedWrite write,
                     simulator_.Run(writes_.PrepareWrite(*request_, kInode, transfer, data,
                                                         /*may_be_lazy=*/false)));
    return write.data.size();
  }
  void RunLater(Duration delay, std::function<void()> action) {
    tasks_.Spawn([=, this]() -> Task<> {
      co_await Sleep(delay);
      action();
    });
  }

  static constexpr int kLargeFileFlag = 0100000;
  const size_t page_size_ = getpagesize();
  const size_t part_size_ = kMaxPageCount * page_size_;
  std::string memory_ = std::string(5 * part_size_, 'a');
  char* const buffer_ =
      &memory_[page_size_ - (std::bit_cast<uintptr_t>(memory_.data()) % page_size_)];
  FakeCallerInspector::Thread& writer_ = GetThread(kWriter);
  std::optional<FakeRequest> request_;
  SplitWrites writes_{kMaxPageCount};
  TaskScope tasks_;
};

TEST_F(SplitWritesTest, FirstRequestWritesTheWholeCallAndAnEqualCallWritesAgain) {
  BeginCall((2 * part_size_) + 1);
  for (int call_index = 0; call_index < 2; ++call_index) {
    EXPECT_EQ(PrepareWrite(0), (2 * part_size_) + 1);
    EXPECT_EQ(PrepareWrite(part_size_), 0);
    EXPECT_EQ(PrepareWrite(2 * part_size_, 1), 0);
  }
}

TEST_F(SplitWritesTest, CallAfterAFailureIsNotTakenForItsRemainder) {
  BeginCall(2 * part_size_);
  EXPECT_EQ(PrepareWrite(0), 2 * part_size_);
  writes_.RecordFailure(kFile, kWriter);
  EXPECT_EQ(PrepareWrite(part_size_), 2 * part_size_);
}

TEST_F(SplitWritesTest, OtherCallOfAReusedThreadIdIsNotTakenForTheRemainder) {
  BeginCall(2 * part_size_);
  EXPECT_EQ(PrepareWrite(0), 2 * part_size_);
  BeginCall(10);
  EXPECT_EQ(PrepareWrite(part_size_, 10), 10);
}

TEST_F(SplitWritesTest, CallEndsAtTheFileSizeLimit) {
  BeginCall(3 * part_size_);
  writer_.file_size_limit = part_size_ + 5;
  EXPECT_EQ(PrepareWrite(0), part_size_ + 5);
}

TEST_F(SplitWritesTest, CallWithAnUnreadablePartIsWrittenRequestByRequest) {
  BeginCall(3 * part_size_);
  writer_.unreadable_address = buffer_ + (2 * part_size_);
  EXPECT_EQ(PrepareWrite(0), part_size_);
  writer_.unreadable_address = nullptr;
  EXPECT_EQ(PrepareWrite(part_size_), part_size_) << "this is no first request";
}

TEST_F(SplitWritesTest, BufferThatChangesBeforeItsCopyIsNotUsed) {
  BeginCall(2 * part_size_);
  workers_.delay = 1s;
  RunLater(500ms, [this] { buffer_[0] = 'b'; });
  EXPECT_EQ(PrepareWrite(0), part_size_);
}

TEST_F(SplitWritesTest, CallWhoseBufferLoadsSlowlyIsWholeUnlessItsCallerIsKilled) {
  BeginCall(2 * part_size_);
  workers_.delay = 1min;
  EXPECT_EQ(PrepareWrite(0), 2 * part_size_);
  EXPECT_EQ(PrepareWrite(part_size_), 0);
  workers_.delay = 24h;
  const TimePoint deadline = simulator_.driver().GetDeadline(1min);
  RunLater(10s, [this] { request_->is_killed = true; });
  EXPECT_ERROR(PrepareWrite(0), ErrorCode::kInterrupted);
  EXPECT_LT(simulator_.driver().GetTime(), deadline);
}

TEST_F(SplitWritesTest, CallWhoseBufferListLoadsSlowlyIsWhole) {
  const std::array<iovec, 2> buffers{{{buffer_, part_size_}, {buffer_, part_size_}}};
  writer_.call = {.type = kSynchronous,
                  .number = SYS_writev,
                  .arguments = {kDescriptor, std::bit_cast<uintptr_t>(&buffers), buffers.size()}};
  workers_.delay = 1min;
  EXPECT_EQ(PrepareWrite(0), 2 * part_size_);
}

TEST_F(SplitWritesTest, StalledBuffersDoNotKeepTheCopyMemoryFromAnotherCall) {
  BeginCall(256 * kMiB);
  workers_.delay = 24h;
  TaskScope stalled_writes;
  for (const pid_t thread_id : {kWriter + 1, kWriter + 2}) {
    GetThread(thread_id).call = writer_.call;
    stalled_writes.Spawn([this, thread_id]() -> Task<> {
      FakeRequest request(callers_, thread_id);
      const Transfer transfer{kFile, kLargeFileFlag, /*is_write=*/true, /*offset=*/0};
      std::ignore = co_await writes_.PrepareWrite(
          request, kInode, transfer, Bytes::Copy({buffer_, part_size_}), /*may_be_lazy=*/true);
      ADD_FAILURE() << "the write of thread_id=" << thread_id << " did not stall";
    });
  }
  simulator_.Run(Sleep(1s));
  workers_.delay = 0s;
  const TimePoint deadline = simulator_.driver().GetDeadline(1min);
  RunLater(1min, [&] { stalled_writes.Cancel(); });
  BeginCall(4 * part_size_);
  EXPECT_EQ(PrepareWrite(0), 4 * part_size_);
  EXPECT_LT(simulator_.driver().GetTime(), deadline);
}

TEST_F(SplitWritesTest, StalledLazyWritesDoNotKeepTheChunkMemoryFromAnotherCall) {
  BeginCall(300 * kMiB);
  const auto load_first_chunk = [this](pid_t thread_id) -> Task<Status> {
    GetThread(thread_id).call = writer_.call;
    FakeRequest request(callers_, thread_id);
    const Transfer transfer{kFile, kLargeFileFlag, /*is_write=*/true, /*offset=*/0};
    CO_ASSIGN_OR_RETURN(
        const SplitWrites::PreparedWrite write,
        co_await writes_.PrepareWrite(request, kInode, transfer, Bytes::Copy({buffer_, part_size_}),
                                      /*may_be_lazy=*/true));
    CO_RETURN_IF_ERROR(co_await write.data.LoadChunk(0));
    co_return {};
  };
  workers_.delay = 24h;
  TaskScope stalled_writes;
  for (pid_t thread_id = kWriter + 1; thread_id <= kWriter + 48; ++thread_id) {
    stalled_writes.Spawn(
        [&, thread_id]() -> Task<> { std::ignore = co_await load_first_chunk(thread_id); });
  }
  simulator_.RunFor(1s);
  workers_.delay = 0s;
  const TimePoint deadline = simulator_.driver().GetDeadline(100ms);
  EXPECT_OK(simulator_.Run(load_first_chunk(kWriter)));
  EXPECT_LT(simulator_.driver().GetTime(), deadline);
}

TEST_F(SplitWritesTest, CallerThatIsKilledDuringTheCopyWritesNothing) {
  BeginCall(2 * part_size_);
  workers_.delay = 1s;
  RunLater(500ms, [this] { request_->is_killed = true; });
  EXPECT_ERROR(PrepareWrite(0), ErrorCode::kInterrupted);
}

TEST_F(SplitWritesTest, IoUringWriteWithinItsSubmissionUsesOnlyItsOwnEntry) {
  AddSubmission(4 * part_size_, /*may_be_unconsumed=*/false);
  AddSubmission(2 * part_size_, /*may_be_unconsumed=*/true);
  EXPECT_EQ(PrepareWrite(0), 2 * part_size_);
  EXPECT_EQ(PrepareWrite(part_size_), 0);
}

TEST_F(SplitWritesTest, IoUringWriteWithTwoPossibleEntriesIsRefused) {
  AddSubmission(4 * part_size_, /*may_be_unconsumed=*/true);
  AddSubmission(2 * part_size_, /*may_be_unconsumed=*/true);
  EXPECT_ERROR(PrepareWrite(0), ErrorCode::kUnsupported);
}

TEST_F(SplitWritesTest, IoUringWorkerNeverWritesTheBufferOfAnEntry) {
  AddSubmission(4 * part_size_, /*may_be_unconsumed=*/true);
  writer_.queues->is_worker = true;
  EXPECT_ERROR(PrepareWrite(0), ErrorCode::kUnsupported);
  EXPECT_EQ(PrepareWrite(0, page_size_), page_size_) << "this request cannot be a part of it";
}

TEST_F(SplitWritesTest, FullRequestOfAWorkerNeedsAnEntryOfItsSizeAndNoLongerOne) {
  AddSubmission(1, /*may_be_unconsumed=*/false);
  writer_.queues->is_worker = true;
  EXPECT_ERROR(PrepareWrite(0), ErrorCode::kUnsupported);
  AddSubmission(part_size_, /*may_be_unconsumed=*/false);
  EXPECT_EQ(PrepareWrite(0), part_size_);
  AddSubmission(2 * part_size_, /*may_be_unconsumed=*/false);
  EXPECT_ERROR(PrepareWrite(0), ErrorCode::kUnsupported);
}

TEST_F(SplitWritesTest, IoUringWriteOfManySmallBuffersIsWholeOrRefused) {
  std::vector<iovec> buffers(1000);
  for (size_t index = 0; index < buffers.size(); ++index) buffers[index] = {buffer_ + index, 1};
  AddSubmission(0, /*may_be_unconsumed=*/true);
  io_uring_prep_writev(&writer_.queues->submissions->back().entry, kDescriptor, buffers.data(),
                       buffers.size(), /*offset=*/0);
  EXPECT_EQ(PrepareWrite(0, kMaxPageCount), buffers.size());
  writer_.queues->is_worker = true;
  EXPECT_ERROR(PrepareWrite(0, kMaxPageCount), ErrorCode::kUnsupported);
}

TEST_F(SplitWritesTest, IoUringWriteThatInterruptsAnotherCallIsRefused) {
  AddSubmission(2 * part_size_, /*may_be_unconsumed=*/true);
  writer_.call = {.type = kUnknown, .number = SYS_getpid};
  EXPECT_ERROR(PrepareWrite(0), ErrorCode::kUnsupported);
}

TEST_F(SplitWritesTest, IoUringWriteAtTheEndOfAnotherWriteDoesNotTakeItsBuffer) {
  AddSubmission(2 * part_size_, /*may_be_unconsumed=*/false);
  BeginCall(4 * part_size_);
  writer_.kernel_function = "tctx_task_work";
  EXPECT_ERROR(PrepareWrite(0), ErrorCode::kUnsupported);
}

TEST_F(SplitWritesTest, CallWithAnUnreadableStackIsRefused) {
  BeginCall(2 * part_size_);
  writer_.kernel_function.reset();
  for (const bool has_queue : {false, true}) {
    writer_.queues->has_queue = has_queue;
    EXPECT_ERROR(PrepareWrite(0), ErrorCode::kUnsupported);
  }
  writer_.queues->has_queue = false;
  writer_.call.type = SystemCall::Type::kUnknown;  // Its descriptor was replaced.
  EXPECT_ERROR(PrepareWrite(0), ErrorCode::kUnsupported);
}

class AioBatchTest : public SplitWritesTest {
 protected:
  void AddAppend(std::vector<iovec> buffers) {
    const std::vector<iovec>& list = buffer_lists_.emplace_back(std::move(buffers));
    iocb request{};
    request.aio_lio_opcode = IOCB_CMD_PWRITEV;
    request.aio_rw_flags = RWF_APPEND;
    request.aio_fildes = kDescriptor;
    request.aio_buf = std::bit_cast<uintptr_t>(list.data());
    request.aio_nbytes = list.size();
    batch_.push_back(&requests_.emplace_back(request));
    writer_.call = {.type = kAio,
                    .arguments = {0, batch_.size(), std::bit_cast<uintptr_t>(batch_.data())}};
  }

  std::list<std::vector<iovec>> buffer_lists_;
  std::list<iocb> requests_;
  std::vector<iocb*> batch_;
};

TEST_F(AioBatchTest, WriteOfManySmallBuffersIsWhole) {
  std::vector<iovec> buffers(600);
  for (size_t index = 0; index < buffers.size(); ++index) buffers[index] = {buffer_ + index, 1};
  for (int index = 0; index < 2 * IOV_MAX; ++index) AddAppend({{buffer_, 10}});
  AddAppend(buffers);
  EXPECT_EQ(PrepareWrite(0, kMaxPageCount), buffers.size());
  EXPECT_EQ(PrepareWrite(kMaxPageCount, kMaxPageCount), 0);
  EXPECT_EQ(PrepareWrite(2 * kMaxPageCount, buffers.size() - (2 * kMaxPageCount)), 0);
}

TEST_F(AioBatchTest, AppendsWithAnEqualFirstRequestAreWholeIfEqualAndOtherwiseRefused) {
  AddAppend({{buffer_, 2 * part_size_}});
  AddAppend({{buffer_ + (2 * part_size_), 2 * part_size_}});
  EXPECT_EQ(PrepareWrite(0), 2 * part_size_);
  EXPECT_EQ(PrepareWrite(part_size_), 0);
  buffer_[(4 * part_size_) - 1] = 'b';
  EXPECT_ERROR(PrepareWrite(0), ErrorCode::kUnsupported);
}

TEST_F(AioBatchTest, ShortAppendWithTheSameContentAsALongOneIsNotRefused) {
  AddAppend({{buffer_, 2 * part_size_}});
  AddAppend({{buffer_, part_size_ - page_size_}});
  EXPECT_EQ(PrepareWrite(0, part_size_ - page_size_), part_size_ - page_size_);
}

class IoUringGuardTest : public SplitWritesTest {
 protected:
  Status CheckTransfer(bool is_write) {
    FakeRequest request(callers_, kWriter);
    return simulator_.Run(
        CheckIoUringTransfer(request, tracker_, kInode, {kFile, O_NONBLOCK, is_write, 0}));
  }

  IoUringTracker tracker_{{.polls_before_call = true}};
};

TEST_F(IoUringGuardTest, UnreadableCallPassesOnlyIfItsProcessHasNoQueue) {
  EXPECT_OK(CheckTransfer(/*is_write=*/false));
  writer_.queues->has_queue = true;
  EXPECT_ERROR(CheckTransfer(/*is_write=*/false), ErrorCode::kUnsupported);
  writer_.queues.reset();
  EXPECT_ERROR(CheckTransfer(/*is_write=*/false), ErrorCode::kUnsupported);
}

TEST_F(IoUringGuardTest, CallAtTheFilePositionIsRefusedBesideOneWithThatOffset) {
  AddSubmission(1, /*may_be_unconsumed=*/false);
  EXPECT_OK(CheckTransfer(/*is_write=*/true));
  AddSubmission(1, /*may_be_unconsumed=*/false, kFilePositionOffset);
  EXPECT_ERROR(CheckTransfer(/*is_write=*/true), ErrorCode::kUnsupported);
  writer_.file_positions[kDescriptor] = 5;
  EXPECT_OK(CheckTransfer(/*is_write=*/true));
}

}  // namespace
}  // namespace epochfs::fuse
