#pragma once

#include "runtime/disk.h"
#include "runtime/runtime.h"
#include "storage/log/entry_format.h"

namespace epochfs {

// Shares one disk between the logs, in favor of those that are latency-critical.
class WriteScheduler {
 public:
  explicit WriteScheduler(Runtime& runtime) : runtime_(runtime) {}

  // May split `data` between its buffers, so a failure can leave a synced prefix.
  Task<Status> WriteAndSync(DiskFile& file, uint64_t offset, BytesList data, LogKind log);

 private:
  Task<Status> WriteUrgently(DiskFile& file, uint64_t offset, BytesList data, LogKind log);
  Task<Status> WriteInChunks(DiskFile& file, uint64_t offset, BytesList data);
  Task<Status> WriteAndMeasure(DiskFile& file, uint64_t offset, BytesList data);
  bool ShouldSplitWrites() const;

  Runtime& runtime_;
  TimePoint last_urgent_write_time_ = TimePoint::min();
  TimePoint contention_end_time_ = TimePoint::min();  // Until then, large writes are split.
  // The shortest write of the current and of the previous window: the disk's cost without a queue.
  Duration min_latency_ = Duration::max();
  Duration previous_min_latency_ = Duration::max();
  TimePoint latency_window_end_time_ = TimePoint::min();
};

}  // namespace epochfs
