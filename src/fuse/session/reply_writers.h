#pragma once

#include <sys/types.h>

#include <memory>
#include <vector>

#include "base/bytes.h"
#include "base/units.h"

namespace epochfs::fuse {

// Threads that write the replies of a busy mount. A reply copies its data and wakes its caller,
// which takes several times as long as its handler. A thread starts only when it is needed.
// See journal/mount-threads.md.
class ReplyWriters {
 public:
  ReplyWriters();
  // Waits until the queued replies are written.
  ~ReplyWriters();

  // Call for each request. Only concurrent callers at a high rate make the mount busy.
  void RecordRequest(pid_t thread_id, TimePoint now);
  // Callers that wait for commits gain nothing, and the servers may need the cores.
  void RecordDirectoryChange();
  // Call before the reply to a direct read. Its copy counts as several requests.
  void RecordReadSize(size_t size);
  bool is_busy() const { return is_busy_; }

  // Writes `message` itself if every queue is full. `device` must outlive this object.
  void QueueReply(int device, const BytesList& message);

 private:
  class Writer;

  // Returns null if no thread can start.
  Writer* ChooseWriter(int device);

  size_t max_writer_count_;
  std::vector<std::unique_ptr<Writer>> writers_;
  pid_t last_thread_id_ = 0;
  TimePoint window_start_time_;
  uint32_t caller_change_count_ = 0;  // Since window_start_time_.
  bool has_new_caller_ = false;       // In the last request.
  bool is_busy_ = false;
  bool is_thread_available_ = true;  // False from a failed start until the next window.
};

}  // namespace epochfs::fuse
