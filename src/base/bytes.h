// Reference-counted byte buffers, so that payloads pass between layers without being copied.
#pragma once

#include <absl/container/inlined_vector.h>

#include <cstddef>
#include <memory>
#include <string>
#include <string_view>

#include "base/log.h"

namespace epochfs {

// An immutable range of a shared buffer. Copies are cheap and may cross threads. A slice keeps the
// whole buffer alive: copy small slices before caching them.
class Bytes {
 public:
  Bytes() = default;
  // `view` must stay valid and unchanged for as long as `owner` lives.
  Bytes(std::shared_ptr<const void> owner, std::string_view view)
      : owner_(std::move(owner)), view_(view) {}
  static Bytes Copy(std::string_view data);
  static Bytes FromString(std::string data);

  const char* data() const { return view_.data(); }
  size_t size() const { return view_.size(); }
  bool empty() const { return view_.empty(); }
  std::string_view view() const { return view_; }

  // Requires offset <= size(). `length` is clamped to the end.
  Bytes Slice(size_t offset, size_t length = std::string_view::npos) const {
    CHECK(offset <= size(), "offset={} size={}", offset, size());
    return {owner_, view_.substr(offset, length)};
  }

 private:
  std::shared_ptr<const void> owner_;
  std::string_view view_;
};

// A byte sequence in several buffers, for gathered writes.
using BytesList = absl::InlinedVector<Bytes, 2>;

size_t GetTotalSize(const BytesList& list);
// Copies only if `list` has more than one element.
Bytes Concatenate(const BytesList& list);

// An uninitialized writable buffer. The caller must not change a range that it has shared.
class MutableBytes {
 public:
  MutableBytes() = default;
  explicit MutableBytes(size_t size, size_t alignment = alignof(std::max_align_t));

  char* data() const { return buffer_.get(); }
  size_t size() const { return size_; }
  Bytes Share() const { return {buffer_, {buffer_.get(), size_}}; }

 private:
  std::shared_ptr<char> buffer_;
  size_t size_ = 0;
};

}  // namespace epochfs
