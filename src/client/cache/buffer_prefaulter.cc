#include "client/cache/buffer_prefaulter.h"

#include "runtime/compute_on_worker.h"

namespace epochfs {
namespace {

// mmap waits for the workers' page faults in an adjacent mapping, so it must be rare.
constexpr size_t kBufferCountPerMapping = 32;
// Leaves two of the runtime's workers to other calls.
constexpr size_t kMaxSpareCount = 6;
// A small cache starts no thread.
constexpr size_t kUnassistedBufferCount = 16;

ReclaimableBuffer PopBuffer(std::vector<ReclaimableBuffer>& buffers) {
  ReclaimableBuffer buffer = std::move(buffers.back());
  buffers.pop_back();
  return buffer;
}

}  // namespace

std::optional<ReclaimableBuffer> BufferPrefaulter::TakeBuffer() {
  if (untouched_buffers_.empty())
    untouched_buffers_ = ReclaimableBuffer::CreateBuffers(kBufferCountPerMapping);
  if (untouched_buffers_.empty()) return std::nullopt;
  ReclaimableBuffer buffer =
      PopBuffer(prefaulted_buffers_.empty() ? untouched_buffers_ : prefaulted_buffers_);
  if (++taken_count_ < kUnassistedBufferCount) return buffer;
  while (!untouched_buffers_.empty() &&
         pending_count_ + prefaulted_buffers_.size() < kMaxSpareCount)
    prefaults_.Spawn(PrefaultBuffer(PopBuffer(untouched_buffers_)));
  return buffer;
}

Task<> BufferPrefaulter::PrefaultBuffer(ReclaimableBuffer buffer) {
  ++pending_count_;
  ReclaimableBuffer prefaulted_buffer =
      co_await ComputeOnWorker(runtime_, [buffer = std::move(buffer)]() mutable {
        buffer.PrefaultPages();
        return std::move(buffer);
      });
  --pending_count_;
  prefaulted_buffers_.push_back(std::move(prefaulted_buffer));
}

}  // namespace epochfs
