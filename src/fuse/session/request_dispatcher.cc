#include "fuse/session/request_dispatcher.h"

#include <absl/cleanup/cleanup.h>
#include <linux/fuse.h>

#include <cstring>

#include "fuse/caller/caller_inspector.h"
#include "fuse/session/kernel_messages.h"
#include "fuse/session/kernel_session.h"

namespace epochfs::fuse {
namespace {

// A read or a write costs one more unit of RequestQueue for this many bytes.
constexpr uint32_t kBytesPerCostUnit = 256 * kKiB;
constexpr Duration kBarrierTimeout = 5s;

template <typename Struct>
Struct ReadStruct(const Bytes& message, size_t offset = sizeof(fuse_in_header)) {
  Struct result{};
  std::memcpy(&result, message.data() + offset, std::min(sizeof(result), message.size() - offset));
  return result;
}

// Returns nullopt for a request that must not be queued.
std::optional<uint32_t> GetCost(const fuse_in_header& header, const Bytes& message) {
  switch (header.opcode) {
    case FUSE_INIT:
    case FUSE_DESTROY:
    case FUSE_FORGET:
    case FUSE_BATCH_FORGET:
    case FUSE_INTERRUPT:
    case FUSE_NOTIFY_REPLY:
    case FUSE_RELEASE:
    case FUSE_RELEASEDIR:
      return std::nullopt;
    case FUSE_READ: {
      const auto read = ReadStruct<fuse_read_in>(message);
      if (read.lock_owner == 0) return std::nullopt;  // For the page cache.
      return 1 + read.size / kBytesPerCostUnit;
    }
    case FUSE_WRITE: {
      const auto write = ReadStruct<fuse_write_in>(message);
      if ((write.write_flags & FUSE_WRITE_CACHE) != 0) return std::nullopt;
      return 1 + write.size / kBytesPerCostUnit;
    }
    default:
      return 1;
  }
}

// The thread id gives all mounts of a host the same order.
std::optional<uint32_t> GetThreadRank(const fuse_in_header& header) {
  switch (header.opcode) {
    case FUSE_OPEN:
    case FUSE_OPENDIR:
    case FUSE_READ:
    case FUSE_WRITE:
    case FUSE_FLUSH:
      return header.pid;
    default:
      return std::nullopt;
  }
}

}  // namespace

Task<Status> RequestDispatcher::ServeRequests(fuse_session* session, KernelNode root) {
  session_ = session;
  if (responder_ != nullptr)
    responder_->SetHitObserver(std::bind_front(&PollModeration::RecordTableHit, &moderation_));
  reader_.emplace(runtime_, fuse_session_fd(session_), root, responder_, colocation_);
  const absl::Cleanup stop_watching = [this] { reader_->StopWatching(); };
  while (true) {
    if (queue_.empty()) {
      co_await reader_->WaitForRequests();
    } else {
      const Duration timeout = queue_.has_ready_flow() ? 0s : RequestQueue::kCostTimeout;
      co_await RunUntil(runtime_.WaitUntil(flow_became_ready_, runtime_.GetDeadline(timeout)),
                        reader_->WaitForRequests());
    }
    // Callers that are answered at once send their next requests, which then share the output.
    for (int count = 0; count < queue_.GetBatchSize(); ++count) {
      if (count == 0 || !queue_.has_ready_flow()) CO_RETURN_IF_ERROR(ReceiveRequests());
      if (fuse_session_exited(session_) != 0) co_return {};
      const TimePoint now = runtime_.GetTime();
      queue_.ExpireCosts(now);
      std::optional<RequestQueue::Entry> entry = queue_.StartNextRequest(now);
      if (!entry) break;
      queue_delay_ = now - entry->arrival_time;
      StartRequest(std::move(entry->message));
    }
  }
}

void RequestDispatcher::RecordReply(uint64_t request_id) {
  const bool had_ready_flow = queue_.has_ready_flow();
  queue_.FinishRequest(request_id);
  if (!had_ready_flow && queue_.has_ready_flow()) flow_became_ready_.NotifyAll();
}

Bytes RequestDispatcher::ShareRequestData(std::string_view data) const {
  return starting_message_.Slice(data.data() - starting_message_.data(), data.size());
}

Task<> RequestDispatcher::StopReceiverThreads() {
  if (reader_) co_await reader_->StopThreads();
}

bool RequestDispatcher::HasUnreadRequests() { return reader_ && reader_->HasUnreadRequests(); }

Task<> RequestDispatcher::WaitForQueuedReleases() {
  if (!HasUnreadRequests()) co_return;
  const auto routed = std::make_shared<Event>();
  routed_markers_[++last_marker_id_] = routed;
  reader_->AddMarker(MakeRequest(kMarkerOpcode, last_marker_id_));
  co_await RunUntil(routed->Wait(), runtime_.Sleep(kBarrierTimeout));
}

Status RequestDispatcher::ReceiveRequests() {
  DeviceReader::Batch batch = reader_->ReceiveRequests();
  const TimePoint now = runtime_.GetTime();
  for (Bytes& message : batch.messages) RouteRequest(std::move(message), now);
  if (batch.error_number == ENODEV) {
    fuse_session_exit(session_);
  } else if (batch.error_number != 0) {
    return MakeSystemError(batch.error_number, "read /dev/fuse");
  }
  if (batch_handler_) batch_handler_(batch.has_table_hits);
  return {};
}

void RequestDispatcher::RouteRequest(Bytes message, TimePoint now) {
  const auto header = ReadStruct<fuse_in_header>(message, /*offset=*/0);
  if (header.opcode == kMarkerOpcode) {
    if (const auto routed = routed_markers_.extract(header.unique)) routed.mapped()->Set();
    return;
  }
  if (responder_ != nullptr) moderation_.RecordTableMiss(header, now);
  if (header.opcode == FUSE_INTERRUPT) {
    if (auto entry = queue_.RemoveRequest(ReadStruct<fuse_interrupt_in>(message).unique))
      StartRequest(std::move(entry->message));
  }
  const std::optional<uint32_t> cost = GetCost(header, message);
  if (!cost || !is_contended_) {
    StartRequest(std::move(message));
    return;
  }
  // No process id has the high bit.
  const bool is_contended = is_contended_(KernelNode(header.nodeid).inode());
  queue_.AddRequest(is_contended ? ~header.nodeid : GetProcessId(static_cast<pid_t>(header.pid)),
                    {.request_id = header.unique,
                     .cost = is_contended ? 0 : *cost,
                     .thread_rank = GetThreadRank(header),
                     .arrival_time = now,
                     .message = std::move(message)});
}

void RequestDispatcher::StartRequest(Bytes message) {
  const fuse_buf buffer{.size = message.size(), .mem = const_cast<char*>(message.data())};
  // libfuse 3.14 lacks this request. It equals a create whose flags have O_TMPFILE.
  if (ReadStruct<fuse_in_header>(message, /*offset=*/0).opcode == FUSE_TMPFILE)
    static_cast<fuse_in_header*>(buffer.mem)->opcode = FUSE_CREATE;
  starting_message_ = std::move(message);
  fuse_session_process_buf(session_, &buffer);
  starting_message_ = {};
}

pid_t RequestDispatcher::GetProcessId(pid_t thread_id) {
  if (const std::optional<pid_t> process_id = process_ids_.Find(thread_id)) return *process_id;
  const pid_t process_id = GetProcInspector().ReadProcessId(thread_id);
  process_ids_.Store(thread_id, process_id);
  return process_id;
}

}  // namespace epochfs::fuse
