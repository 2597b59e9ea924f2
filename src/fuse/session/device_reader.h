#pragma once

#include <atomic>
#include <memory>
#include <semaphore>
#include <thread>
#include <vector>

#include "base/adaptive_mutex.h"
#include "base/bytes.h"
#include "fuse/cache/table_responder.h"
#include "fuse/session/caller_colocation.h"
#include "runtime/system_runtime.h"

namespace epochfs::fuse {

// Reads /dev/fuse, answers the requests that the ReplyTable has, and passes the others to the event
// loop. All but the table's queries keep the kernel's order.
//
// The event loop reads by itself, which costs the fewest wake-ups, until concurrent callers send
// queries at a high rate. Then receiver threads
// read instead: one more whenever the kernel's queue stays non-empty, and one fewer
// whenever it is empty. See journal/reply-table.md.
class DeviceReader {
 public:
  struct Batch {
    std::vector<Bytes> messages;
    bool has_table_hits = false;  // On the event loop.
    int error_number = 0;         // ENODEV once the file system is unmounted.
  };

  // `device` is non-blocking. In requests, `root` replaces FUSE_ROOT_ID. `responder` is null for
  // the hidden connection.
  DeviceReader(SystemRuntime& runtime, int device, KernelNode root, TableResponder* responder,
               CallerColocation& colocation);
  DeviceReader(const DeviceReader&) = delete;
  ~DeviceReader();

  // May return early.
  Task<> WaitForRequests();
  Batch ReceiveRequests();
  // Returns whether the kernel or a receiver thread has a request that no Batch has had.
  bool HasUnreadRequests();
  // Call these two before `device` is closed. The event loop must meanwhile serve requests.
  Task<> StopThreads();
  void StopWatching() { watcher_.reset(); }

  // Queues `marker` behind all requests but queries that the kernel has now. Thread-safe.
  void AddMarker(Bytes marker);

 private:
  enum class ReadResult : uint8_t { kNoRequest, kAnswered, kQueued };
  struct Marker {
    Bytes message;
    uint32_t remaining_read_count = 0;
  };

  ReadResult ReadRequest(const MutableBytes& buffer, bool is_event_loop);
  // Requires a count in held_query_count_.
  ReadResult AnswerQuery(std::string_view message, bool is_event_loop);
  // Returns whether the queue was empty.
  bool QueueRequest(Bytes message);
  bool QueueDueMarkers();  // The same. Call it after each read, under read_mutex_.
  bool HasQueuedRequests();
  void RecordQuery(pid_t thread_id);
  void RecordLargeRead(pid_t thread_id);
  bool HasLargeReads() const {
    return std::chrono::steady_clock::now() < large_reads_end_time_.load();
  }
  bool IsBusy() const { return std::chrono::steady_clock::now() < busy_end_time_.load(); }
  // How long a receiver thread polls an empty queue before it blocks or becomes inactive.
  Duration GetSpinTimeout() const;
  void WakeEventLoop();
  // Does nothing if no further thread is available.
  void ActivateThread();
  void RunThread();
  void ReadWhileActive(const MutableBytes& buffer);
  void CheckThreadProgress();

  SystemRuntime& runtime_;
  const int device_;
  const KernelNode root_;
  TableResponder* const responder_;
  const uint32_t max_thread_count_;

  // For the event loop.
  CallerColocation& colocation_;
  MutableBytes buffer_;
  std::unique_ptr<DescriptorWatcher> watcher_;
  const std::shared_ptr<Condition> wake_up_ = std::make_shared<Condition>();
  Timer progress_timer_;
  uint64_t checked_read_count_ = 0;
  bool are_threads_stalled_ = false;

  AdaptiveMutex read_mutex_;  // Held from a read until its request is queued. Guards the next four.
  std::vector<Marker> markers_;
  pid_t last_thread_id_ = 0;
  std::chrono::steady_clock::time_point window_start_time_;
  uint32_t caller_change_count_ = 0;  // Since window_start_time_.
  std::atomic<std::chrono::steady_clock::time_point> busy_end_time_;
  std::atomic<uint64_t> thread_read_count_ = 0;
  std::atomic<uint32_t> held_query_count_ = 0;  // Read, but neither answered nor queued.
  std::atomic<int> error_number_ = 0;

  std::atomic<pid_t> last_large_read_thread_id_ = 0;
  std::atomic<std::chrono::steady_clock::time_point> last_large_read_time_;  // Of a new caller.
  std::atomic<std::chrono::steady_clock::time_point> large_reads_end_time_;
  std::atomic<uint32_t> copying_thread_count_ = 0;  // One more thread waits for the next request.

  AdaptiveMutex queue_mutex_;
  std::vector<Bytes> queue_;

  std::atomic<bool> is_stopped_ = false;
  std::atomic<uint32_t> active_thread_count_ = 0;
  std::counting_semaphore<> activations_{0};
  AdaptiveMutex threads_mutex_;
  std::chrono::steady_clock::time_point next_thread_start_time_;
  std::vector<std::jthread> threads_;
};

}  // namespace epochfs::fuse
