#include "fuse/session/ring_reader.h"

#include <sched.h>
#include <sys/eventfd.h>
#include <sys/sysinfo.h>

#include <algorithm>
#include <bit>

#include "base/log.h"
#include "fuse/caller/caller_inspector.h"
#include "fuse/session/kernel_messages.h"

namespace epochfs::fuse {
namespace {

constexpr Duration kSignalCheckInterval = 50ms;
constexpr uint32_t kMaxSignalCheckCount = 64;
// A thread that exits after closing a duplicate leaves its record.
constexpr size_t kMaxFlushRecordCount = 65536;

// No handler depends on when the kernel gets these replies.
bool MayDelayAnyReply(uint32_t opcode) {
  return opcode == FUSE_RELEASE || opcode == FUSE_RELEASEDIR || opcode == FUSE_OPENDIR ||
         opcode == FUSE_READDIR;
}

// The argument of a flush and of a release starts with the handle.
uint64_t ReadHandle(std::string_view message) {
  uint64_t handle = 0;
  message.copy(reinterpret_cast<char*>(&handle), sizeof(handle), sizeof(fuse_in_header));
  return handle;
}

}  // namespace

RingReader::RingReader(SystemRuntime& runtime, int device, std::string mount_point, KernelNode root,
                       TableResponder& responder)
    : runtime_(runtime),
      context_{.device = device,
               .mount_point = std::move(mount_point),
               .root = root,
               .responder = &responder} {
  context_.pass_request = [this](RingEntry& entry, Bytes message) {
    {
      const std::scoped_lock lock(mutex_);
      held_requests_[entry.request_header().unique] = {.entry = &entry};
    }
    reader_->AddRequest(std::move(message));
  };
  context_.report_error = [this](int error_number) {
    // /dev/fuse reports the connection's end, and carries all requests if the kernel refuses rings.
    if (error_number != ENOTCONN && error_number != ECONNABORTED && error_number != EOPNOTSUPP)
      reader_->ReportError(error_number);
  };
}

Status RingReader::CreateRings() {
  cpu_set_t cpus{};
  if (sched_getaffinity(0, sizeof(cpus), &cpus) != 0 || CPU_COUNT(&cpus) < get_nprocs()) {
    return MakeError(ErrorCode::kUnsupported, "this process may use only {} of {} CPUs",
                     CPU_COUNT(&cpus), get_nprocs());
  }
  RETURN_IF_ERROR(own_ring_.Create(context_.device));
  ASSIGN_OR_RETURN(own_ring_event_, own_ring_.CreateEvent());
  // The kernel uses no queue until that of each possible CPU has an entry.
  for (int cpu = 0; cpu < get_nprocs_conf(); ++cpu)
    RETURN_IF_ERROR(threads_.emplace_back(context_, cpu).GetSetupStatus());
  return {};
}

void RingReader::Attach(DeviceReader& reader) {
  reader_ = &reader;
  reader.ExpectOtherSource();
  watch_.Spawn(WatchOwnRing());
}

void RingReader::StartServing() {
  for (RingThread& thread : threads_) thread.StartServing();
  LOG(kInfo, "requests use io_uring, with queue_count={}", threads_.size());
}

Task<> RingReader::StopBlockingCalls() {
  context_.may_block = false;
  for (const RingThread& thread : threads_) {
    while (thread.MayBeBlocked()) co_await runtime_.Sleep(100us);
  }
}

bool RingReader::TryAdmitRequest(std::string_view message) {
  if (!signal_timer_.is_armed()) {
    runtime_.StartTimer(signal_timer_, runtime_.GetDeadline(kSignalCheckInterval),
                        [this] { CheckForSignals(); });
  }
  fuse_in_header header{};
  message.copy(reinterpret_cast<char*>(&header), sizeof(header));
  if (header.opcode == FUSE_RELEASE) {
    const auto flush = flushing_threads_.extract(ReadHandle(message));
    const auto entry = flush ? flushed_handles_.find(flush.mapped()) : flushed_handles_.end();
    if (entry != flushed_handles_.end() && entry->second == flush.key())
      flushed_handles_.erase(entry);
    return true;
  }
  if (flushed_handles_.erase(header.pid) > 0) return false;
  if (header.opcode == FUSE_FLUSH && header.pid != 0) {
    if (flushed_handles_.size() >= kMaxFlushRecordCount)
      absl::erase_if(flushed_handles_, [](const auto& entry) {
        return GetProcInspector().ReadState(static_cast<pid_t>(entry.first)) ==
               ThreadState::kExited;
      });
    flushed_handles_[header.pid] = ReadHandle(message);
    flushing_threads_[ReadHandle(message)] = header.pid;
  }
  return true;
}

bool RingReader::TrySendReply(std::span<const iovec> parts, bool may_be_delayed) {
  const auto& header = *static_cast<const fuse_out_header*>(parts.front().iov_base);
  std::unique_lock lock(mutex_);
  const auto request = held_requests_.extract(header.unique);
  lock.unlock();
  if (!request) return false;
  RingEntry& entry = *request.mapped().entry;
  const fuse_in_header request_header = entry.request_header();
  entry.SetReply(header, parts.subspan(1));
  if (may_be_delayed || MayDelayAnyReply(request_header.opcode)) {
    entry.unsent_guard =
        context_.responder->table().CountUnsentReply(static_cast<pid_t>(request_header.pid));
    entry.thread().CommitReply(entry);
  } else {
    entry.thread().RecordFreeEntry();
    entry.CommitReply(own_ring_);
    PollOwnRing();
  }
  return true;
}

void RingReader::HoldUntilDrained(const std::shared_ptr<void>& guard) {
  PollOwnRing();
  for (RingThread& thread : threads_) thread.HoldUntilDrained(guard);
}

bool RingReader::MayHaveRequests() const {
  return own_ring_.MayHaveRequest() || std::ranges::any_of(threads_, &RingThread::MayHaveRequest);
}

Task<> RingReader::WatchOwnRing() {
  const auto watcher = runtime_.WatchDescriptor(own_ring_event_.get());
  while (true) {
    co_await watcher->WaitUntilReadable();
    eventfd_t count = 0;
    eventfd_read(own_ring_event_.get(), &count);
    PollOwnRing();
  }
}

// The thread commits the next reply, which returns the entry to its ring.
void RingReader::PollOwnRing() {
  for (bool has_completion = true; has_completion;) {  // One poll delivers only some requests.
    own_ring_.SubmitAndPoll();
    has_completion = own_ring_.HasCompletion();
    void* tag = nullptr;
    for (int result = 0; own_ring_.TakeCompletion(tag, result);) {
      if (result == 0) {
        auto* const entry = static_cast<RingEntry*>(tag);
        entry->thread().ReceiveRequest(*entry);
      } else {
        context_.report_error(-result);
      }
    }
  }
}

// The kernel sends no interrupt for a signal that precedes the request's delivery, and repeats none
// that overtakes it. But after any signal, the thread waits uninterruptibly.
void RingReader::CheckForSignals() {
  std::vector<fuse_in_header> headers;
  bool needs_next_check = false;
  {
    const std::scoped_lock lock(mutex_);
    for (auto& [request_id, request] : held_requests_) {
      if (request.check_count == kMaxSignalCheckCount) continue;
      needs_next_check = true;
      if (++request.check_count > 1 && std::has_single_bit(request.check_count))
        headers.push_back(request.entry->request_header());
    }
  }
  for (const fuse_in_header& header : headers) {
    if (header.pid != 0 && GetProcInspector().ReadState(static_cast<pid_t>(header.pid)) ==
                               ThreadState::kUninterruptible)
      reader_->AddRequest(MakeRequest(FUSE_INTERRUPT, header.unique | 1, header.unique));
  }
  if (needs_next_check) {
    runtime_.StartTimer(signal_timer_, runtime_.GetDeadline(kSignalCheckInterval),
                        [this] { CheckForSignals(); });
  }
}

}  // namespace epochfs::fuse
