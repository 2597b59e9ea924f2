#include "fuse/caller/io_uring_tracker.h"

#include <fcntl.h>
#include <poll.h>

namespace epochfs::fuse {
namespace {

// What io_uring polls for after a wakeup, besides the direction of its call.
constexpr uint32_t kWakeupEvents = POLLPRI | POLLERR | POLLHUP | POLLNVAL | POLLRDHUP;

bool IsDirect(const Transfer& transfer) { return (transfer.open_flags & O_DIRECT) != 0; }

}  // namespace

// io_uring polls for exactly one event before a call, and adds POLLERR when it schedules a retry.
// With that event, poll and epoll also request POLLHUP, and select POLLHUP or POLLWRBAND.
bool IoUringTracker::RecordPoll(FileHandle file, pid_t thread_id, uint32_t events) {
  if ((events & kWakeupEvents) == kWakeupEvents && polled_files_.contains(file)) {
    threads_.Store(thread_id, {.file = file, .is_retry_next = true});
  }
  const bool schedules_retry = (events & (POLLERR | POLLHUP | POLLWRBAND)) == POLLERR;
  if (schedules_retry || events == POLLIN || events == POLLOUT) polled_files_.insert(file);
  if (!schedules_retry) return true;
  const auto state = threads_.Extract(thread_id);
  if (!state || state->file != file || state->is_write != ((events & POLLOUT) != 0)) return true;
  // A worker retries at once if the file is ready. After a wakeup, another worker could do it.
  if (state->is_worker) threads_.Store(thread_id, {.file = file, .is_retry_next = true});
  return state->is_worker;
}

bool IoUringTracker::RecordTransfer(const Transfer& transfer, pid_t thread_id, bool is_worker) {
  const auto previous = threads_.Extract(thread_id);
  // Without O_DIRECT, io_uring schedules retries of a write only before its first transfer.
  if (!transfer.is_write || IsDirect(transfer)) {
    threads_.Store(thread_id,
                   {.file = transfer.file, .is_write = transfer.is_write, .is_worker = is_worker});
  }
  return previous && previous->file == transfer.file && previous->is_retry_next;
}

bool IoUringTracker::NeedsInspection(const Transfer& transfer) const {
  if (IsDirect(transfer) ? behavior_.advances_direct_offset : behavior_.advances_offset) {
    return false;
  }
  return !behavior_.polls_before_call || (transfer.open_flags & O_NONBLOCK) != 0 ||
         polled_files_.contains(transfer.file);
}

}  // namespace epochfs::fuse
