#pragma once

#include <vector>

#include "base/reclaimable_buffer.h"
#include "runtime/runtime.h"

namespace epochfs {

// Supplies new buffers, and after the first few has worker threads fault in the next ones. In a
// virtual machine, the first use of a page can take longer than fetching its data.
class BufferPrefaulter {
 public:
  explicit BufferPrefaulter(Runtime& runtime) : runtime_(runtime) {}

  // Does not wait for a worker. Returns nullopt if the kernel refuses more memory.
  std::optional<ReclaimableBuffer> TakeBuffer();

 private:
  Task<> PrefaultBuffer(ReclaimableBuffer buffer);

  Runtime& runtime_;
  size_t taken_count_ = 0;
  size_t pending_count_ = 0;
  std::vector<ReclaimableBuffer> untouched_buffers_;
  std::vector<ReclaimableBuffer> prefaulted_buffers_;
  TaskScope prefaults_;
};

}  // namespace epochfs
