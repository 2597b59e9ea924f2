#include "runtime/system/async_writer.h"

#include <linux/magic.h>
#include <sys/eventfd.h>
#include <sys/statfs.h>
#include <sys/syscall.h>

#include <array>
#include <span>
#include <utility>

#include "runtime/system/completion.h"
#include "runtime/system/io_vectors.h"

namespace epochfs {
namespace {

// Covers the concurrent writes of all logs of a storage node.
constexpr size_t kQueueDepth = 8;

}  // namespace

AsyncWriter::~AsyncWriter() {
  if (context_.value_or(0) != 0) syscall(SYS_io_destroy, *context_);
}

std::optional<AsyncWriter::Medium> AsyncWriter::FindMedium(int file_descriptor) {
  struct statfs file_system{};
  if (fstatfs(file_descriptor, &file_system) != 0) return std::nullopt;
  if (file_system.f_type == EXT4_SUPER_MAGIC || file_system.f_type == XFS_SUPER_MAGIC)
    return Medium::kDevice;
  return file_system.f_type == TMPFS_MAGIC ? std::optional(Medium::kMemory) : std::nullopt;
}

Task<std::optional<int>> AsyncWriter::TryWriteAndSync(int file_descriptor, uint64_t offset,
                                                      BytesList data, Medium medium) {
  if (!context_) CreateContext();
  const uint64_t write_id = ++last_write_id_;
  if (*context_ == 0 || !SubmitWrite(file_descriptor, offset, data, medium, write_id)) {
    co_return std::nullopt;
  }
  const size_t size = GetTotalSize(data);
  const Completion<int64_t> finished;
  pending_writes_[write_id] = {.data = std::move(data), .on_completion = finished.GetHandler()};
  if (medium == Medium::kMemory) memory_write_submitted_.NotifyAll();
  co_await finished.Wait();
  const auto [result] = finished.arguments();
  if (std::cmp_equal(result, size)) co_return 0;
  if (result >= 0 || result == -EAGAIN || result == -EOPNOTSUPP) co_return std::nullopt;
  co_return static_cast<int>(-result);
}

void AsyncWriter::CreateContext() {
  context_ = 0;
  completion_event_ = FileDescriptor(eventfd(0, EFD_NONBLOCK | EFD_CLOEXEC));
  if (completion_event_.is_valid() && syscall(SYS_io_setup, kQueueDepth, &*context_) == 0) {
    tasks_.Spawn(ReceiveCompletions());
    tasks_.Spawn(ReceiveMemoryCompletions());
  } else {
    LOG(kInfo, "writing on threads, because AIO is unavailable: errno={}", errno);
  }
}

bool AsyncWriter::SubmitWrite(int file_descriptor, uint64_t offset, const BytesList& data,
                              Medium medium, uint64_t write_id) {
  const IoVectors vectors = MakeIoVectors(data);
  const int nowait_flag = medium == Medium::kDevice ? RWF_NOWAIT : 0;  // tmpfs refuses it.
  iocb request{.aio_data = write_id,
               .aio_rw_flags = RWF_DSYNC | nowait_flag,
               .aio_lio_opcode = IOCB_CMD_PWRITEV,
               .aio_fildes = static_cast<uint32_t>(file_descriptor),
               .aio_buf = reinterpret_cast<uint64_t>(vectors.data()),
               .aio_nbytes = vectors.size(),
               .aio_offset = static_cast<int64_t>(offset),
               .aio_flags = medium == Medium::kDevice ? IOCB_FLAG_RESFD : 0U,
               .aio_resfd = static_cast<uint32_t>(completion_event_.get())};
  std::array requests{&request};
  return syscall(SYS_io_submit, *context_, requests.size(), requests.data()) == 1;
}

Task<> AsyncWriter::ReceiveCompletions() {
  const auto watcher = runtime_.WatchDescriptor(completion_event_.get());
  while (true) {
    co_await watcher->WaitUntilReadable();
    eventfd_t signal_count = 0;
    eventfd_read(completion_event_.get(), &signal_count);
    ReapCompletions();
  }
}

// A write to tmpfs completes inside io_submit, so it needs neither the eventfd nor epoll_wait.
Task<> AsyncWriter::ReceiveMemoryCompletions() {
  while (true) {
    co_await memory_write_submitted_.Wait();
    co_await runtime_.WaitForIdle();  // Bounds a series of writes between two polls for input.
    ReapCompletions();
  }
}

void AsyncWriter::ReapCompletions() {
  std::array<io_event, kQueueDepth> events{};
  const timespec timeout{};
  // The kernel may accept more than kQueueDepth writes.
  for (auto count = std::ssize(events); count == std::ssize(events);) {
    count = syscall(SYS_io_getevents, *context_, 0L, events.size(), events.data(), &timeout);
    if (count < 0 && errno == EINTR) break;  // Reported only instead of a count of 0.
    CHECK(count >= 0, "io_getevents failed with errno={}", errno);
    for (const io_event& event : std::span(events).first(count)) {
      pending_writes_.extract(event.data).mapped().on_completion(event.res);
    }
  }
}

}  // namespace epochfs
