#include "client/cache/cached_range.h"

#include <algorithm>

namespace epochfs {

CachedRange CachedRange::Clip(uint64_t begin_offset, uint64_t end_offset) const {
  CachedRange part = *this;
  part.offset = std::max(offset, begin_offset);
  part.data = data.substr(part.offset - offset, end_offset - part.offset);
  return part;
}

std::optional<Bytes> CachedRange::Read() const {
  std::shared_ptr<const void> locked_owner = owner.lock();
  if (!locked_owner) return std::nullopt;
  if (buffer == nullptr) return Bytes(std::move(locked_owner), data);
  return buffer->CopyRange(data.data() - buffer->view().data(), data.size());
}

}  // namespace epochfs
