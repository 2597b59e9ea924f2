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

std::optional<AsyncWriter::Method> AsyncWriter::FindDefaultMethod(int file_descriptor) {
  struct statfs file_system{};
  if (fstatfs(file_descriptor, &file_system) != 0) return std::nullopt;
  if (file_system.f_type == EXT4_SUPER_MAGIC || file_system.f_type == XFS_SUPER_MAGIC)
    return Method::kSyncedWrite;
  return file_system.f_type == TMPFS_MAGIC ? std::optional(Method::kInMemory) : std::nullopt;
}

Task<std::optional<int>> AsyncWriter::TryWriteAndSync(int file_descriptor, uint64_t offset,
                                                      BytesList data, Method method) {
  const auto descriptor = static_cast<uint32_t>(file_descriptor);
  // tmpfs refuses RWF_NOWAIT.
  const int flags = (method == Method::kWriteThenSync ? 0 : RWF_DSYNC) |
                    (method == Method::kInMemory ? 0 : RWF_NOWAIT);
  const std::optional<int> error_number =
      co_await TryRunRequest({.aio_rw_flags = flags,
                              .aio_lio_opcode = IOCB_CMD_PWRITEV,
                              .aio_fildes = descriptor,
                              .aio_offset = static_cast<int64_t>(offset)},
                             std::move(data));
  if (method != Method::kWriteThenSync || error_number != 0) co_return error_number;
  co_return co_await TryRunRequest({.aio_lio_opcode = IOCB_CMD_FDSYNC, .aio_fildes = descriptor},
                                   /*data=*/{});
}

Task<std::optional<int>> AsyncWriter::TryRunRequest(iocb request, BytesList data) {
  if (!context_) CreateContext();
  request.aio_data = ++last_request_id_;
  if (*context_ == 0 || !SubmitRequest(request, data)) co_return std::nullopt;
  const size_t size = GetTotalSize(data);
  const Completion<int64_t> finished;
  pending_requests_[request.aio_data] = {.data = std::move(data),
                                         .on_completion = finished.GetHandler()};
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
  } else {
    LOG(kInfo, "writing on threads, because AIO is unavailable: errno={}", errno);
  }
}

bool AsyncWriter::SubmitRequest(iocb request, const BytesList& data) {
  const IoVectors vectors = MakeIoVectors(data);
  if (!vectors.empty()) request.aio_buf = reinterpret_cast<uint64_t>(vectors.data());
  request.aio_nbytes = vectors.size();
  request.aio_flags = IOCB_FLAG_RESFD;
  request.aio_resfd = static_cast<uint32_t>(completion_event_.get());
  std::array requests{&request};
  return syscall(SYS_io_submit, *context_, requests.size(), requests.data()) == 1;
}

Task<> AsyncWriter::ReceiveCompletions() {
  const auto watcher = runtime_.WatchDescriptor(completion_event_.get());
  std::array<io_event, kQueueDepth> events{};
  const timespec timeout{};
  while (true) {
    co_await watcher->WaitUntilReadable();
    eventfd_t signal_count = 0;
    eventfd_read(completion_event_.get(), &signal_count);
    // The kernel may accept more than kQueueDepth writes.
    for (auto count = std::ssize(events); count == std::ssize(events);) {
      count = syscall(SYS_io_getevents, *context_, 0L, events.size(), events.data(), &timeout);
      if (count < 0 && errno == EINTR) break;  // Reported only instead of a count of 0.
      CHECK(count >= 0, "io_getevents failed with errno={}", errno);
      for (const io_event& event : std::span(events).first(count)) {
        pending_requests_.extract(event.data).mapped().on_completion(event.res);
      }
    }
  }
}

}  // namespace epochfs
