#include <poll.h>

#include "fuse/ops/operations.h"
#include "fuse/ops/read_table_updates.h"

namespace epochfs::fuse {
namespace {

Task<Status> PollFile(Request& request, fuse_ino_t /*inode*/, fuse_file_info* file_info,
                      fuse_pollhandle* poll_handle) {
  RecallReads(request.mount(), FileHandle{file_info->fh});
  const bool is_ready = request.mount().io_uring_tracker.RecordPoll(
      FileHandle{file_info->fh}, request.thread_id(), file_info->poll_events);
  request.Reply(fuse_reply_poll, is_ready ? POLLIN | POLLOUT | POLLRDNORM | POLLWRNORM : 0);
  if (poll_handle != nullptr) {
    if (!is_ready) fuse_lowlevel_notify_poll(poll_handle);
    fuse_pollhandle_destroy(poll_handle);
  }
  co_return {};
}

}  // namespace

void BindPollOperation(fuse_lowlevel_ops& operations) {
  BindHandler<PollFile>(operations.poll, "poll");
}

}  // namespace epochfs::fuse
