#pragma once

#include <liburing.h>

#include <memory>

#include "base/bytes.h"
#include "runtime/system_runtime.h"

namespace epochfs {

// Submits synced writes through io_uring instead of a worker thread.
class WriteRing {
 public:
  explicit WriteRing(SystemRuntime& runtime);
  WriteRing(const WriteRing&) = delete;
  // Waits for the writes in flight.
  ~WriteRing();

  // Returns the byte count written, or a negative errno value. Keeps `file_owner` until then.
  Task<int> WriteAndSync(int file_descriptor, std::shared_ptr<const void> file_owner,
                         uint64_t offset, BytesList data);

 private:
  struct Operation;
  Task<> ReapCompletions(SystemRuntime& runtime);
  void FinishOperation(io_uring_cqe* completion);

  io_uring ring_{};
  size_t pending_count_ = 0;
  TaskScope tasks_;
};

}  // namespace epochfs
