// Refuses the io_uring requests that would give a wrong result. Some kernels do not advance the
// offset of such a call on a direct_io file. The next call at the file position, and io_uring's
// retry of a short call, would then repeat or overwrite data. See journal/kernel-probe.md.
#include <poll.h>

#include "fuse/caller/io_uring_submissions.h"
#include "fuse/caller/system_call.h"
#include "fuse/ops/operations.h"
#include "runtime/compute_on_worker.h"

namespace epochfs::fuse {
namespace {

Task<Status> PollFile(Request& request, fuse_ino_t /*inode*/, fuse_file_info* file_info,
                      fuse_pollhandle* poll_handle) {
  const bool is_ready = request.mount().io_uring_tracker.RecordPoll(
      FileHandle{file_info->fh}, request.thread_id(), file_info->poll_events);
  request.Reply(fuse_reply_poll, is_ready ? POLLIN | POLLOUT | POLLRDNORM | POLLWRNORM : 0);
  if (poll_handle != nullptr) {
    if (!is_ready) fuse_lowlevel_notify_poll(poll_handle);
    fuse_pollhandle_destroy(poll_handle);
  }
  co_return {};
}

Status RefuseTransfer(Request& request, InodeId inode, std::string_view reason) {
  LogRefusal(request, inode, reason);
  return MakeError(ErrorCode::kUnsupported, "{}", reason);
}

}  // namespace

Task<Status> CheckIoUringTransfer(Request& request, InodeId inode, Transfer transfer) {
  using enum SystemCall::Type;
  IoUringTracker& tracker = request.mount().io_uring_tracker;
  if (!tracker.NeedsInspection(transfer)) co_return {};
  CO_ASSIGN_OR_RETURN(const SystemCall call, co_await ReadSystemCall(request, inode));
  if (call.type == kSynchronous || call.type == kAio) co_return {};

  const pid_t thread_id = request.thread_id();
  const std::optional<SubmissionInfo> info = co_await ComputeOnWorker(
      request.mount().runtime, [=] { return InspectSubmissions(thread_id, inode, transfer); });
  if (request.is_answered()) {  // The file may be closed.
    co_return MakeError(ErrorCode::kInterrupted, "thread_id={} was killed", thread_id);
  }
  if (!info) {
    if (call.type == kUnknown && !tracker.IsPresumedIoUring(transfer)) co_return {};
    co_return RefuseTransfer(request, inode,
                             "it may use io_uring, and this mount has no ptrace access to it");
  }
  if (call.type == kUnknown && !info->has_queue) co_return {};
  const bool is_retry = tracker.RecordTransfer(transfer, thread_id, info->is_worker);
  const bool is_append = transfer.is_write && (transfer.open_flags & O_APPEND) != 0;
  if (info->may_use_file_position && !is_append) {
    co_return RefuseTransfer(request, inode,
                             "this kernel does not advance the file position after its io_uring "
                             "call; pass an offset, or use Linux 6.1 or 6.12 without O_DIRECT");
  }
  if (!is_retry) co_return {};
  // The call then returns its short count. After EOPNOTSUPP, io_uring would retry again.
  co_return MakeError(ErrorCode::kInterrupted, "io_uring repeats offset={}", transfer.offset);
}

void BindPollOperation(fuse_lowlevel_ops& operations) {
  BindHandler<PollFile>(operations.poll, "poll");
}

}  // namespace epochfs::fuse
