#include "fuse/caller/io_uring_guard.h"

#include <algorithm>

#include "fuse/caller/call_buffers.h"

namespace epochfs::fuse {
namespace {

bool MayUseFilePosition(CallerInspector& inspector, pid_t thread_id, const IoUringQueues& queues,
                        InodeId inode, const Transfer& transfer) {
  if (transfer.is_write && (transfer.open_flags & O_APPEND) != 0) return false;
  const auto submissions = FindSubmissions(inspector, thread_id, queues, inode, transfer);
  const auto has_offset = [&](uint64_t offset) {
    return std::ranges::any_of(
        submissions, [&](const auto& submission) { return submission.entry.off == offset; });
  };
  if (has_offset(transfer.offset) && !has_offset(kFilePositionOffset)) return false;
  // A file without a descriptor is registered with a ring, and its position is unknown.
  bool has_descriptor = false;
  for (const int descriptor : inspector.ListDescriptors(thread_id)) {
    const auto position = inspector.ReadFilePosition(thread_id, descriptor, inode);
    if (position == transfer.offset) return true;
    has_descriptor |= position.has_value();
  }
  return !has_descriptor;
}

Status RefuseTransfer(CallingThread& request, InodeId inode, std::string_view reason) {
  request.LogRefusal(inode, reason);
  return MakeError(ErrorCode::kUnsupported, "{}", reason);
}

}  // namespace

Task<Status> CheckIoUringTransfer(CallingThread& request, IoUringTracker& tracker, InodeId inode,
                                  Transfer transfer) {
  using enum SystemCall::Type;
  if (!tracker.NeedsInspection(transfer)) co_return {};
  CO_ASSIGN_OR_RETURN(const SystemCall call, co_await ReadSystemCall(request, inode));
  if (call.type == kSynchronous || call.type == kAio || call.type == kKernelThread) co_return {};

  const auto inspect_queues = [=](CallerInspector& inspector, pid_t thread_id) {
    std::optional<IoUringQueues> queues = inspector.ReadIoUringQueues(thread_id);
    const bool may_use_position =
        queues && queues->submissions &&
        MayUseFilePosition(inspector, thread_id, *queues, inode, transfer);
    return std::pair(std::move(queues), may_use_position);
  };
  const auto [queues, may_use_position] =
      (co_await request.InspectMemory(inspect_queues)).value_or(std::pair(std::nullopt, true));
  if (request.is_answered())  // The file may be closed.
    co_return MakeError(ErrorCode::kInterrupted, "thread_id={} was killed", request.thread_id());
  if (queues && !queues->has_queue && call.type == kUnknown) co_return {};
  if (!queues || !queues->submissions) {
    co_return RefuseTransfer(request, inode,
                             "it may use io_uring, and this mount cannot read its memory");
  }
  const bool is_retry = tracker.RecordTransfer(transfer, request.thread_id(), queues->is_worker);
  if (may_use_position) {
    co_return RefuseTransfer(request, inode,
                             "this kernel does not advance the file position after its io_uring "
                             "call; pass an offset, or use Linux 6.1 or 6.12 without O_DIRECT");
  }
  if (!is_retry) co_return {};
  // The call then returns its short count. After EOPNOTSUPP, io_uring would retry again.
  co_return MakeError(ErrorCode::kInterrupted, "io_uring repeats offset={}", transfer.offset);
}

}  // namespace epochfs::fuse
