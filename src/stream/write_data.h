#pragma once

#include <functional>
#include <memory>

#include "base/bytes.h"
#include "base/result.h"
#include "base/units.h"
#include "runtime/task.h"

namespace epochfs {

// The content of one write. It is in memory, or else lazy: loaded in chunks while it is sent.
class WriteData {
 public:
  // Returns exactly `length` bytes, or kLoadErrorCode. The write then has no effect.
  using Loader = std::function<Task<Result<Bytes>>(size_t offset, size_t length)>;

  static constexpr ErrorCode kLoadErrorCode = ErrorCode::kWouldBlock;
  static constexpr size_t kChunkSize = 4 * kMiB;
  static constexpr size_t kMaxLoadedSize = 4 * kChunkSize;  // In memory at once.

  // NOLINTNEXTLINE(google-explicit-constructor)
  WriteData(Bytes bytes = {}) : size_(bytes.size()), bytes_(std::move(bytes)) {}
  WriteData(size_t size, Loader loader)
      : size_(size), loader_(std::make_shared<Loader>(std::move(loader))) {}

  size_t size() const { return size_; }
  bool empty() const { return size_ == 0; }
  bool is_lazy() const { return loader_ != nullptr; }
  // Requires !is_lazy().
  const Bytes& bytes() const { return bytes_; }
  // Requires is_lazy().
  Task<Result<Bytes>> LoadChunk(size_t offset) const {
    return (*loader_)(offset, std::min(kChunkSize, size_ - offset));
  }

 private:
  size_t size_;
  Bytes bytes_;
  std::shared_ptr<const Loader> loader_;
};

}  // namespace epochfs
