// Chooses between AsyncWriter and a worker thread. AsyncWriter is usually faster, with two
// exceptions (journal/disk-io.md):
//  - It may wait for the file system's journal, so a slow or hung disk would block the event loop.
//  - The kernel syncs on the core of the disk's interrupt, even if other work overloads that core.
#pragma once

#include "base/units.h"

namespace epochfs {

// The time that the asynchronous writes of one disk may lose to threads before they are suspended.
struct AsyncWriteBalance {
  Duration credit{};
  TimePoint suspension_end_time = TimePoint::min();
};

// The policy for one file.
class AsyncWritePolicy {
 public:
  explicit AsyncWritePolicy(AsyncWriteBalance& balance) : balance_(balance) {}

  bool AllowsAsyncWrite(TimePoint now) const {
    return now < deadline_ && now >= balance_.suspension_end_time;
  }
  // Call it after each successful synced write.
  void RecordWrite(bool was_async, TimePoint start_time, TimePoint end_time);

 private:
  AsyncWriteBalance& balance_;
  TimePoint deadline_ = TimePoint::min();
  Duration thread_latency_{};  // Of the last write on a thread.
  // Of the last write if it was asynchronous and slow, and otherwise 0.
  Duration slow_async_latency_{};
};

}  // namespace epochfs
