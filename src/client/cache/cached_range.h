#pragma once

#include <memory>
#include <optional>
#include <string_view>

#include "base/bytes.h"
#include "base/reclaimable_buffer.h"

namespace epochfs {

// A weak reference to file data in a DataCache, which any thread may read.
struct CachedRange {
  uint64_t GetEndOffset() const { return offset + data.size(); }
  // Returns the part within [begin_offset, end_offset), which must overlap this range.
  CachedRange Clip(uint64_t begin_offset, uint64_t end_offset) const;
  // Returns nullopt if the cache has evicted the data, or the kernel has reclaimed it.
  std::optional<Bytes> Read() const;

  uint64_t offset = 0;    // In the file.
  std::string_view data;  // Is valid only while `owner` is.
  std::weak_ptr<const void> owner;
  const ReclaimableBuffer* buffer = nullptr;  // The sealed owner, or null for data on the heap.
};

}  // namespace epochfs
