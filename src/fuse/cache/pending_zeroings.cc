#include "fuse/cache/pending_zeroings.h"

#include <sys/syscall.h>

#include <algorithm>
#include <bit>

#include "fuse/caller/blocked_call.h"
#include "fuse/caller/call_buffers.h"
#include "runtime/backoff.h"

namespace epochfs::fuse {
namespace {

constexpr size_t kMinPrunedReplyCount = 16;
constexpr Duration kMinPollInterval = 50us;
constexpr Duration kMaxPollInterval = 5ms;
// A thread applies its reply long before it has used this much CPU time.
constexpr Duration kMaxReplyCpuTime = 10ms;
// For a thread that gets no CPU time. Another client's change can wait for the read.
constexpr Duration kThreadTimeout = 2s;

// These calls wait for pages, but get no attributes.
bool IsTransfer(const SystemCall& call) {
  return call.is_page_fault || call.number == SYS_mmap || IsSpliceCall(call) ||
         call.number == SYS_copy_file_range || IsReadCall(call) || IsWriteCall(call);
}

}  // namespace

void PendingZeroings::AddReply(CallingThread& request, uint64_t size, bool is_exposed) {
  const bool should_prune =
      replies_.size() >= kMinPrunedReplyCount && std::has_single_bit(replies_.size());
  std::erase_if(replies_, [&](Reply& reply) {
    return reply.thread == request.shared_thread() ||
           (should_prune && ReadProgress(request.inspector(), reply) == Progress::kEnded);
  });
  request.RequireImmediateReply();
  replies_.push_back({.thread = request.shared_thread(),
                      .request_count = request.thread().request_count(),
                      .size = size,
                      .is_exposed = is_exposed});
}

void PendingZeroings::RecordSize(uint64_t size) {
  for (Reply& reply : replies_) reply.is_exposed |= size > reply.size;
}

Task<Result<bool>> PendingZeroings::WaitForThreads(CallerContext& context, uint64_t offset,
                                                   uint64_t end_offset) {
  const TimePoint deadline = context.runtime.GetDeadline(kThreadTimeout);
  Backoff backoff(context.runtime, kMinPollInterval, kMaxPollInterval);
  for (bool has_waited = false;; has_waited = true) {
    Progress progress = Progress::kEnded;
    Reply pending_reply;
    std::erase_if(replies_, [&](Reply& reply) {
      if (progress != Progress::kEnded || !reply.is_exposed || !reply.MayZero(offset, end_offset))
        return false;
      progress = ReadProgress(context.inspector, reply);
      pending_reply = reply;
      return progress == Progress::kEnded;
    });
    if (progress == Progress::kEnded) co_return has_waited;
    // The kernel repeats a failed readahead, and the failure passes the page's lock on.
    if (context.runtime.GetTime() >= deadline ||
        (progress == Progress::kUninterruptible &&
         co_await IsWaitingToZero(context, pending_reply))) {
      co_return MakeError(ErrorCode::kInterrupted,
                          "another thread would zero a page read at offset={}", offset);
    }
    if (progress == Progress::kRunning) co_await backoff.Wait();
  }
}

std::vector<uint64_t> PendingZeroings::ListOffsets(uint64_t offset, uint64_t end_offset) const {
  std::vector<uint64_t> offsets;
  for (const Reply& reply : replies_) {
    if (reply.MayZero(offset, end_offset)) offsets.push_back(reply.size);
  }
  return offsets;
}

bool PendingZeroings::Reply::MayZero(uint64_t offset, uint64_t end_offset) const {
  return offset <= size && size < end_offset;
}

Task<bool> PendingZeroings::IsWaitingToZero(CallerContext& context, Reply reply) {
  const auto blocked = co_await ReadBlockedCall(context, reply.thread->thread_id());
  if (!blocked || reply.thread->request_count() != reply.request_count) co_return false;
  if (blocked->is_blocked_on_page && !IsTransfer(blocked->call)) co_return true;
  std::erase_if(replies_, [&](const Reply& other) {
    return other.thread == reply.thread && other.request_count == reply.request_count;
  });
  co_return false;
}

PendingZeroings::Progress PendingZeroings::ReadProgress(CallerInspector& inspector, Reply& reply) {
  const pid_t thread_id = reply.thread->thread_id();
  if (reply.thread->request_count() != reply.request_count) return Progress::kEnded;
  // Until it has zeroed the page, the thread blocks on nothing else.
  const ThreadState state = inspector.ReadState(thread_id);
  if (state == ThreadState::kUninterruptible) return Progress::kUninterruptible;
  if (state != ThreadState::kRunning) return Progress::kEnded;
  const Duration cpu_time = inspector.ReadCpuTime(thread_id);
  if (!reply.start_cpu_time) reply.start_cpu_time = cpu_time;
  const bool has_run =
      cpu_time == Duration::max() || cpu_time - *reply.start_cpu_time >= kMaxReplyCpuTime;
  return has_run ? Progress::kEnded : Progress::kRunning;
}

}  // namespace epochfs::fuse
