#include "fuse/session/device_reader.h"

#include <absl/cleanup/cleanup.h>
#include <poll.h>
#include <pthread.h>
#include <sched.h>
#include <unistd.h>

#include <algorithm>

#include "fuse/session/kernel_messages.h"
#include "fuse/session/kernel_session.h"
#include "fuse/session/start_thread.h"
#include "runtime/system/busy_waiter.h"

namespace epochfs::fuse {
namespace {

using Clock = std::chrono::steady_clock;

// The event loop handles its other input after this many requests.
constexpr int kMaxReadCountPerBatch = 256;
constexpr int kMaxHitCountPerBatch = 32;
// A mount is busy for kBusyDuration once the caller of its queries has changed kWindowChangeCount
// times within kWindowDuration.
constexpr uint32_t kWindowChangeCount = 64;
constexpr Duration kWindowDuration = 4ms;
constexpr Duration kBusyDuration = 20ms;
// A thread activates another one after this many requests without an empty queue.
constexpr int kBacklogReadCount = 32;
// Reads of this size by several threads make the mount busy, because their copies take longer than
// waking another thread.
constexpr size_t kMinLargeReadSize = 32 * kKiB;
constexpr Duration kLargeReadSpinTimeout = 100us;
// About the time until a caller that was just answered sends its next query.
constexpr Duration kBusySpinTimeout = 30us;
constexpr int kMaxThreadCount = 12;
constexpr int kCoreCountPerThread = 4;
// A busy mount's queue may never be empty. It is FIFO, with one request for each blocked thread.
constexpr uint32_t kMaxKernelQueueLength = 131072;
constexpr int kPollTimeoutMs = 5;
constexpr Duration kProgressCheckInterval = 20ms;
constexpr Duration kThreadRetryDelay = 1s;

uint32_t GetMaxThreadCount() {
  cpu_set_t cores{};
  sched_getaffinity(0, sizeof(cores), &cores);
  return std::clamp(CPU_COUNT(&cores) / kCoreCountPerThread, 1, kMaxThreadCount);
}

bool WaitUntilReadable(int device, int timeout_ms) {
  pollfd event{.fd = device, .events = POLLIN};
  return poll(&event, 1, timeout_ms) < 0 || (event.revents & POLLIN) != 0;
}

// The write fails only after the connection's end.
void WriteReply(int device, TableReply& reply) {
  if (reply.data.empty()) {
    std::ignore = write(device, &reply, reply.header.len);
    return;
  }
  IoVectors parts = ToIoVectors(reply.data);
  parts.insert(parts.begin(), {.iov_base = &reply.header, .iov_len = sizeof(reply.header)});
  std::ignore = writev(device, parts.data(), static_cast<int>(parts.size()));
}

}  // namespace

DeviceReader::DeviceReader(SystemRuntime& runtime, int device, KernelNode root,
                           TableResponder* responder, CallerColocation& colocation)
    : runtime_(runtime),
      device_(device),
      root_(root),
      responder_(responder),
      max_thread_count_(GetMaxThreadCount()),
      colocation_(colocation),
      buffer_(GetMaxMessageSize()) {}

DeviceReader::~DeviceReader() {
  is_stopped_ = true;
  activations_.release(std::ssize(threads_));
}

Task<> DeviceReader::WaitForRequests() {
  // A thread queues its requests before it becomes inactive.
  const bool has_active_thread = active_thread_count_ > 0;
  if (HasQueuedRequests()) {
    co_await runtime_.Sleep(0s);  // The event loop first handles its other input.
    co_return;
  }
  if (responder_ != nullptr) colocation_.PrepareToBlock();
  if (has_active_thread && !progress_timer_.is_armed()) {
    runtime_.StartTimer(progress_timer_, runtime_.GetDeadline(kProgressCheckInterval),
                        [this] { CheckThreadProgress(); });
  }
  if (has_active_thread && !are_threads_stalled_) {
    watcher_.reset();
    co_await wake_up_->Wait();
    co_return;
  }
  if (!watcher_) watcher_ = runtime_.WatchDescriptor(device_);
  if (!has_active_thread) {
    co_await watcher_->WaitUntilReadable();
  } else {
    const auto wait_for_threads = [this]() -> Task<> { co_await wake_up_->Wait(); };
    co_await RunUntil(watcher_->WaitUntilReadable(), wait_for_threads());
  }
}

// A thread can be blocked on a lock of a caller, whose holder may need further requests.
void DeviceReader::CheckThreadProgress() {
  const uint64_t read_count = thread_read_count_;
  are_threads_stalled_ = std::exchange(checked_read_count_, read_count) == read_count;
  wake_up_->NotifyAll();
}

DeviceReader::Batch DeviceReader::ReceiveRequests() {
  Batch batch;
  if (active_thread_count_ == 0 || are_threads_stalled_) {
    int hit_count = 0;
    for (int count = 0; count < kMaxReadCountPerBatch && hit_count < kMaxHitCountPerBatch;
         ++count) {
      const ReadResult result = ReadRequest(buffer_, /*is_event_loop=*/true);
      if (result == ReadResult::kNoRequest &&
          (responder_ == nullptr || !colocation_.RecordEmptyQueue()))
        break;
      if (result == ReadResult::kAnswered) ++hit_count;
    }
    colocation_.RestorePriority();
    batch.has_table_hits = hit_count > 0;
    if (hit_count > 0 && active_thread_count_ == 0 && IsBusy()) {
      are_threads_stalled_ = false;
      ActivateThread();
    }
  }
  batch.error_number = error_number_;
  const std::scoped_lock lock(queue_mutex_);
  batch.messages.swap(queue_);
  return batch;
}

// The checks follow the path of a request.
bool DeviceReader::HasUnreadRequests() {
  if (WaitUntilReadable(device_, /*timeout_ms=*/0)) return true;
  const std::scoped_lock read_lock(read_mutex_);
  return held_query_count_ > 0 || HasQueuedRequests();
}

bool DeviceReader::HasQueuedRequests() {
  const std::scoped_lock lock(queue_mutex_);
  return !queue_.empty();
}

Task<> DeviceReader::StopThreads() {
  is_stopped_ = true;
  while (active_thread_count_ > 0) co_await runtime_.Sleep(1ms);
}

DeviceReader::ReadResult DeviceReader::ReadRequest(const MutableBytes& buffer, bool is_event_loop) {
  std::unique_lock lock(read_mutex_);
  ssize_t size = 0;
  do {  // ENOENT is for a request that an interrupt has ended.
    size = read(device_, buffer.data(), buffer.size());
  } while (size < 0 && (errno == EINTR || errno == ENOENT));
  if (size < 0) {
    if (errno != EAGAIN) error_number_ = errno;
    if (QueueDueMarkers()) WakeEventLoop();
    return ReadResult::kNoRequest;
  }
  auto& header = *reinterpret_cast<fuse_in_header*>(buffer.data());
  TranslateRoot(header, root_);
  const std::string_view message(buffer.data(), size);
  if (is_event_loop && responder_ != nullptr)
    colocation_.RecordRequest(static_cast<pid_t>(header.pid));
  if (!is_event_loop) thread_read_count_.fetch_add(1, std::memory_order_relaxed);
  const bool is_query = responder_ != nullptr && TableResponder::IsQuery(message);
  if (is_query) {
    RecordQuery(static_cast<pid_t>(header.pid));
    ++held_query_count_;
  }
  const bool is_first = !is_query && QueueRequest(Bytes::Copy(message));
  const bool has_first_marker = QueueDueMarkers();
  lock.unlock();
  if (has_first_marker || (is_first && !is_event_loop)) WakeEventLoop();
  return is_query ? AnswerQuery(message, is_event_loop) : ReadResult::kQueued;
}

DeviceReader::ReadResult DeviceReader::AnswerQuery(std::string_view message, bool is_event_loop) {
  const auto& header = *reinterpret_cast<const fuse_in_header*>(message.data());
  const bool is_copying = !is_event_loop && header.opcode == FUSE_READ && HasLargeReads();
  if (is_copying && ++copying_thread_count_ >= active_thread_count_) ActivateThread();
  const absl::Cleanup end_copy = [&] { copying_thread_count_ -= is_copying ? 1 : 0; };
  TableReply reply;
  const bool is_hit = responder_->FindReply(message, /*may_yield=*/!is_event_loop, reply);
  const bool is_first = !is_hit && QueueRequest(Bytes::Copy(message));
  --held_query_count_;
  if (is_first && !is_event_loop) WakeEventLoop();
  if (!is_hit) return ReadResult::kQueued;
  if (is_event_loop && header.opcode != FUSE_READ) colocation_.PrepareWalkReply();
  if (is_event_loop) colocation_.LowerPriority();
  WriteReply(device_, reply);
  if (reply.header.len >= kMinLargeReadSize) RecordLargeRead(static_cast<pid_t>(header.pid));
  return ReadResult::kAnswered;
}

bool DeviceReader::QueueRequest(Bytes message) {
  const std::scoped_lock lock(queue_mutex_);
  queue_.push_back(std::move(message));
  return queue_.size() == 1;
}

void DeviceReader::AddMarker(Bytes marker) {
  const std::scoped_lock lock(read_mutex_);
  markers_.push_back({std::move(marker), kMaxKernelQueueLength});
  if (QueueDueMarkers()) WakeEventLoop();
}

bool DeviceReader::QueueDueMarkers() {
  if (markers_.empty()) return false;
  const bool is_drained = !WaitUntilReadable(device_, /*timeout_ms=*/0);
  bool was_queue_empty = false;
  std::erase_if(markers_, [&](Marker& marker) {
    if (!is_drained && --marker.remaining_read_count > 0) return false;
    was_queue_empty |= QueueRequest(marker.message);
    return true;
  });
  return was_queue_empty;
}

void DeviceReader::RecordQuery(pid_t thread_id) {
  if (std::exchange(last_thread_id_, thread_id) == thread_id ||
      ++caller_change_count_ < kWindowChangeCount) {
    return;
  }
  caller_change_count_ = 0;
  const Clock::time_point now = Clock::now();
  if (now - std::exchange(window_start_time_, now) <= kWindowDuration)
    busy_end_time_ = now + kBusyDuration;
}

void DeviceReader::RecordLargeRead(pid_t thread_id) {
  if (last_large_read_thread_id_.exchange(thread_id) == thread_id) return;
  const Clock::time_point now = Clock::now();
  if (now - last_large_read_time_.exchange(now) <= kWindowDuration)
    large_reads_end_time_ = busy_end_time_ = now + kBusyDuration;
}

Duration DeviceReader::GetSpinTimeout() const {
  if (HasLargeReads()) return kLargeReadSpinTimeout;
  return IsBusy() ? kBusySpinTimeout : 0s;
}

void DeviceReader::WakeEventLoop() {
  runtime_.Post([wake_up = wake_up_] { wake_up->NotifyAll(); });
}

void DeviceReader::ActivateThread() {
  if (active_thread_count_ >= max_thread_count_) return;
  const std::scoped_lock lock(threads_mutex_);
  if (is_stopped_ || active_thread_count_ >= max_thread_count_) return;
  // Only this function raises the count.
  if (active_thread_count_ >= threads_.size()) {
    if (Clock::now() < next_thread_start_time_) return;
    Result<std::jthread> thread = StartThread([this] { RunThread(); });
    if (!thread) {
      next_thread_start_time_ = Clock::now() + kThreadRetryDelay;
      return;
    }
    threads_.push_back(*std::move(thread));
  }
  ++active_thread_count_;
  activations_.release();
}

void DeviceReader::RunThread() {
  pthread_setname_np(pthread_self(), "epochfs-receive");
  const MutableBytes buffer(GetMaxMessageSize());
  while (true) {
    activations_.acquire();
    if (is_stopped_ && active_thread_count_ == 0) return;
    ReadWhileActive(buffer);
  }
}

void DeviceReader::ReadWhileActive(const MutableBytes& buffer) {
  thread_local BusyWaiter busy_waiter;
  const auto has_request = [this] { return WaitUntilReadable(device_, /*timeout_ms=*/0); };
  for (int read_count = 1; !is_stopped_ && error_number_ == 0; ++read_count) {
    if (ReadRequest(buffer, /*is_event_loop=*/false) != ReadResult::kNoRequest) {
      if (read_count % kBacklogReadCount == 0 && IsBusy()) ActivateThread();
      continue;
    }
    read_count = 0;
    if (busy_waiter.WaitUntil(has_request, GetSpinTimeout())) continue;
    uint32_t thread_count = active_thread_count_;
    if (thread_count > 1 + copying_thread_count_ &&
        active_thread_count_.compare_exchange_strong(thread_count, thread_count - 1))
      return;
    if (!IsBusy()) break;
    WaitUntilReadable(device_, kPollTimeoutMs);
  }
  if (--active_thread_count_ == 0) WakeEventLoop();
}

}  // namespace epochfs::fuse
