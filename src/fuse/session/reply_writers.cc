#include "fuse/session/reply_writers.h"

#include <pthread.h>
#include <sys/uio.h>

#include <algorithm>
#include <atomic>
#include <boost/lockfree/spsc_queue.hpp>
#include <thread>

#include "base/metrics.h"
#include "fuse/session/kernel_session.h"
#include "fuse/session/start_thread.h"
#include "runtime/system/busy_waiter.h"

namespace epochfs::fuse {
namespace {

constexpr size_t kMaxWriterCount = 6;
constexpr size_t kCoreCountPerWriter = 4;
constexpr size_t kQueueCapacity = 16;
// Waking another thread costs the event loop as much as a reply, so that waits for this backlog.
constexpr uint32_t kMaxBacklogCount = 2;
constexpr Duration kPollTimeout = 50us;
// A mount is busy if the calling thread changes kWindowChangeCount times within kMaxWindowDuration.
// Each change of a directory lowers that count by kDirectoryChangeWeight.
constexpr uint32_t kWindowChangeCount = 256;
constexpr Duration kMaxWindowDuration = 12ms;
constexpr uint32_t kDirectoryChangeWeight = 32;
constexpr size_t kReadBytesPerCallerChange = 32 * kKiB;

const Counter kReplyCount("epochfs_mount_threaded_replies_total",
                          "Replies that a thread other than the event loop wrote.");

// The write fails only if the connection has ended.
void WriteReply(int device, const BytesList& message) {
  const IoVectors parts = ToIoVectors(message);
  std::ignore = writev(device, parts.data(), static_cast<int>(parts.size()));
}

}  // namespace

class ReplyWriters::Writer {
 public:
  Writer() = default;
  Writer(const Writer&) = delete;
  ~Writer() { AddPendingItem(); }  // An item without a reply ends the thread.

  Status Start(int device) {
    ASSIGN_OR_RETURN(thread_, StartThread([this, device] { WriteReplies(device); }));
    return {};
  }

  uint32_t pending_count() const { return pending_count_.load(std::memory_order_relaxed); }
  bool is_polling() const { return pending_count() == 0 && !is_blocked_.load(); }

  bool TryQueueReply(const BytesList& message) {
    if (!replies_.push(message)) return false;
    AddPendingItem();
    return true;
  }

 private:
  void AddPendingItem() {
    if (pending_count_++ == 0 && is_blocked_) pending_count_.notify_one();
  }

  void WriteReplies(int device) {
    pthread_setname_np(pthread_self(), "epochfs-reply");
    BusyWaiter busy_waiter;
    const auto write_reply = [device](const BytesList& message) { WriteReply(device, message); };
    while (true) {
      const auto has_item = [this] { return pending_count_ > 0; };
      if (!has_item() && !busy_waiter.WaitUntil(has_item, kPollTimeout)) {
        is_blocked_ = true;
        pending_count_.wait(0);
        is_blocked_ = false;
      }
      if (!replies_.consume_one(write_reply)) return;
      --pending_count_;
    }
  }

  boost::lockfree::spsc_queue<BytesList, boost::lockfree::capacity<kQueueCapacity>> replies_;
  std::atomic<uint32_t> pending_count_ = 0;
  std::atomic<bool> is_blocked_ = false;  // The thread may need a notification.
  std::jthread thread_;
};

ReplyWriters::ReplyWriters()
    : max_writer_count_(std::clamp<size_t>(
          std::thread::hardware_concurrency() / kCoreCountPerWriter, 1, kMaxWriterCount)) {}

ReplyWriters::~ReplyWriters() = default;

void ReplyWriters::RecordRequest(pid_t thread_id, TimePoint now) {
  const bool is_late = now - window_start_time_ > kMaxWindowDuration;
  has_new_caller_ = thread_id != 0 && std::exchange(last_thread_id_, thread_id) != thread_id;
  if (has_new_caller_) ++caller_change_count_;
  if (!is_late && caller_change_count_ < kWindowChangeCount) return;
  is_busy_ = !is_late;
  is_thread_available_ = true;
  window_start_time_ = now;
  caller_change_count_ = 0;
}

void ReplyWriters::RecordDirectoryChange() {
  caller_change_count_ -= std::min(caller_change_count_, kDirectoryChangeWeight);
}

void ReplyWriters::RecordReadSize(size_t size) {
  if (has_new_caller_) caller_change_count_ += size / kReadBytesPerCallerChange;
}

void ReplyWriters::QueueReply(int device, const BytesList& message) {
  if (Writer* writer = ChooseWriter(device); writer != nullptr && writer->TryQueueReply(message)) {
    kReplyCount.Increment();
  } else {
    WriteReply(device, message);
  }
}

// Prefers low indexes, so that the other threads stay blocked.
ReplyWriters::Writer* ReplyWriters::ChooseWriter(int device) {
  for (const auto& writer : writers_) {
    if (writer->is_polling()) return writer.get();
  }
  for (const auto& writer : writers_) {
    if (writer->pending_count() < kMaxBacklogCount) return writer.get();
  }
  if (writers_.size() < max_writer_count_ && is_thread_available_) {
    auto writer = std::make_unique<Writer>();
    is_thread_available_ = writer->Start(device).has_value();
    if (is_thread_available_) return writers_.emplace_back(std::move(writer)).get();
  }
  if (writers_.empty()) return nullptr;
  return std::ranges::min_element(writers_, {}, &Writer::pending_count)->get();
}

}  // namespace epochfs::fuse
