// Refuses reads and writes through io_uring. For a direct_io file, the kernel does not advance the
// offset of such a call. It would repeat data after a short read, and overwrite the previous write
// at the file position. See journal/posix-exceptions.md.
#include <poll.h>

#include "fuse/operations.h"
#include "fuse/system_call.h"

namespace epochfs::fuse {
namespace {

// io_uring polls a file for exactly one event before a call, unless the file has O_NONBLOCK. Before
// it repeats a call, such as a short read or any write without O_DIRECT, it adds POLLERR. With that
// event, poll and epoll also request POLLHUP, and select POLLHUP or POLLWRBAND.
bool IsIoUringPoll(uint32_t events) {
  return events == POLLIN || events == POLLOUT ||
         (events & (POLLERR | POLLHUP | POLLWRBAND)) == POLLERR;
}

Task<Status> PollFile(Request& request, fuse_ino_t /*inode*/, fuse_file_info* file_info,
                      fuse_pollhandle* poll_handle) {
  if (poll_handle != nullptr) fuse_pollhandle_destroy(poll_handle);
  if (IsIoUringPoll(file_info->poll_events)) {
    request.mount().io_uring_files.insert(FileHandle{file_info->fh});
  }
  request.Reply(fuse_reply_poll, POLLIN | POLLOUT | POLLRDNORM | POLLWRNORM);
  co_return {};
}

}  // namespace

Task<Status> RefuseIoUring(Request& request, FileHandle file, InodeId inode, int open_flags) {
  const bool was_polled = request.mount().io_uring_files.contains(file);
  if (!was_polled && (open_flags & O_NONBLOCK) == 0) co_return {};
  CO_ASSIGN_OR_RETURN(const SystemCall call, co_await ReadSystemCall(request, inode));
  if (call.type == SystemCall::Type::kIoUring ||
      (call.type == SystemCall::Type::kUnknown && (was_polled || (open_flags & O_DIRECT) != 0))) {
    co_return MakeError(ErrorCode::kUnsupported, "thread_id={} uses io_uring for inode={}",
                        request.thread_id(), inode);
  }
  co_return {};
}

void BindPollOperation(fuse_lowlevel_ops& operations) {
  BindHandler<PollFile>(operations.poll, "poll");
}

}  // namespace epochfs::fuse
