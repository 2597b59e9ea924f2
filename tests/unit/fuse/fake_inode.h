// A model of a visible inode with one page, which calls a real KernelSizes as the handlers do.
#pragma once

#include <fcntl.h>
#include <sys/syscall.h>

#include "fake_caller_inspector.h"
#include "fuse/cache/kernel_sizes.h"

namespace epochfs::fuse {

class FakeInode final : InodeChannel {
 public:
  // The result of a splice. It refers to the page, so it shows a later zeroing.
  struct PipeBuffer {
    std::string ReadContent() const { return page->substr(0, size); }

    std::shared_ptr<std::string> page;
    uint64_t size = 0;
  };

  FakeInode(CallerContext& callers, FakeCallerInspector& inspector, Client& client, FileHandle file)
      : callers_(callers), inspector_(inspector), client_(client), file_(file) {}

  KernelSizes& sizes() { return sizes_; }
  KernelNode node() const { return node_; }
  uint64_t cached_size() const { return cached_size_; }
  int failed_read_count() const { return failed_read_count_; }

  Task<> Open() {
    co_await RunStat(kWorkerId);
    co_await sizes_.PrepareOpenReply(node_, file_, cached_size_, O_RDONLY, /*thread_id=*/0);
  }
  // The thread gets no CPU time for `delay`, after it has stored the size.
  Task<> RunStat(pid_t thread_id, Duration delay = 0s) {
    const uint64_t request_version = version_;
    FakeRequest request(callers_, thread_id);
    const uint64_t size = (co_await client_.GetAttributes(node_.inode()))->size();
    co_await sizes_.PrepareStatReply(node_, size);
    co_await sizes_.PrepareAttributesReply(request, node_, size);
    if (version_ == request_version) co_await ApplySize(thread_id, size, delay);
  }
  // The kernel never ignores this reply. The thread gets no CPU time for `delay` after it.
  Task<> RunChmod(pid_t thread_id, Duration delay) {
    FakeRequest request(callers_, thread_id);
    const uint64_t size = (co_await client_.GetAttributes(node_.inode()))->size();
    co_await sizes_.PrepareChangeReply(node_, size);
    co_await sizes_.PrepareAttributesReply(request, node_, size);
    sizes_.RecordChangingThread(node_, thread_id);
    inspector_.GetThread(thread_id).state = ThreadState::kRunning;
    co_await runtime_.Sleep(delay);
    co_await ApplySize(thread_id, size, /*delay=*/0s);
  }
  // The first read is a readahead, whose request takes `delay` to arrive.
  Task<Result<PipeBuffer>> RunSplice(Duration delay = 0s) {
    Status status;
    for (int read_count = 0; read_count < 2 && !page_; ++read_count) {
      const Semaphore::Permit lock = co_await page_lock_.Acquire();
      co_await runtime_.Sleep(std::exchange(delay, 0s));
      if (!page_) status = co_await ReadPage(/*may_interrupt=*/true);
    }
    CO_RETURN_IF_ERROR(status);
    co_return PipeBuffer{page_, cached_size_};
  }
  // An error stands for SIGBUS.
  Task<Status> RunPageFault() {
    const Semaphore::Permit lock = co_await page_lock_.Acquire();
    co_return co_await ReadPage(/*may_interrupt=*/false);
  }

 private:
  static constexpr pid_t kWorkerId = 1000;

  Task<Status> ReadPage(bool may_interrupt) {
    const uint64_t request_version = version_;
    const Result<BytesList> data = co_await sizes_.ReadPages(
        node_, file_, 0, getpagesize(), [=]() -> Task<bool> { co_return may_interrupt; });
    failed_read_count_ += data ? 0 : 1;
    CO_RETURN_IF_ERROR(data);
    sizes_.RecordPadding(node_, GetTotalSize(*data));
    page_ = std::make_shared<std::string>(Concatenate(*data).view());
    if (version_ == request_version) cached_size_ = std::min(cached_size_, page_->size());
    page_->resize(getpagesize());
    co_return {};
  }

  Task<> ApplySize(pid_t thread_id, uint64_t size, Duration delay) {
    ++version_;
    if (std::exchange(cached_size_, size) != size) {
      inspector_.GetThread(thread_id) = {.state = ThreadState::kRunning};
      co_await runtime_.Sleep(delay);
      inspector_.GetThread(thread_id) = {.state = ThreadState::kUninterruptible,
                                         .call = {.number = SYS_statx},
                                         .is_blocked_on_page = true};
      const Semaphore::Permit lock = co_await page_lock_.Acquire();
      if (page_) std::fill(page_->begin() + static_cast<ptrdiff_t>(size), page_->end(), '\0');
      page_.reset();
    }
    inspector_.GetThread(thread_id) = {.state = ThreadState::kSleeping};
  }

  // `call` continues after the result has ended.
  Task<> RunUntilBlocked(Task<> call) {
    const auto ended = std::make_shared<Event>();
    calls_.Spawn([call = std::move(call), ended]() mutable -> Task<> {
      co_await call;
      ended->Set();
    });
    co_await RunUntil(ended->Wait(), runtime_.Sleep(50ms));
  }

  void InvalidateAttributes(KernelNode /*node*/) override { ++version_; }
  Task<> DropAllPages(KernelNode /*node*/) override {
    ++version_;
    const Semaphore::Permit lock = co_await page_lock_.Acquire();
    page_.reset();
  }
  Task<> DropPage(KernelNode node, uint64_t /*offset*/) override {
    return RunUntilBlocked(DropAllPages(node));
  }
  Task<> RaiseSize(KernelNode /*node*/, uint64_t size) override {
    ++version_;
    cached_size_ = std::max(cached_size_, size);
    co_return;
  }
  Task<> RefreshSize(KernelNode /*node*/, std::vector<pid_t> /*thread_ids*/,
                     std::string /*path*/) override {
    return RunUntilBlocked(RunStat(kWorkerId));
  }
  Task<bool> ProbeInodeLock(KernelNode /*node*/, std::vector<pid_t> /*thread_ids*/) override {
    co_return false;
  }

  CallerContext& callers_;
  Runtime& runtime_ = callers_.runtime;
  FakeCallerInspector& inspector_;
  Client& client_;
  const FileHandle file_;
  const KernelNode node_ = ToInteger(*client_.GetInodeId(file_));
  uint64_t version_ = 0;
  uint64_t cached_size_ = 0;
  std::shared_ptr<std::string> page_;
  Semaphore page_lock_{1};
  int failed_read_count_ = 0;
  ReplyTable table_;
  KernelSizes sizes_{callers_, client_, *this, table_};
  TaskScope calls_;
};

}  // namespace epochfs::fuse
