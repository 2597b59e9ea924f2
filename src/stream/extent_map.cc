#include "stream/extent_map.h"

#include <algorithm>

namespace epochfs {

pb::Extent ClipExtent(pb::Extent extent, uint64_t begin_offset, uint64_t end_offset) {
  begin_offset = std::max(begin_offset, extent.offset());
  end_offset = std::min(end_offset, GetEndOffset(extent));
  extent.set_segment_offset(extent.segment_offset() + (begin_offset - extent.offset()));
  extent.set_offset(begin_offset);
  extent.set_length(end_offset - begin_offset);
  return extent;
}

bool TryCoalesceExtents(pb::Extent& extent, const pb::Extent& next) {
  if (GetEndOffset(extent) != next.offset() || extent.segment_id() != next.segment_id() ||
      extent.segment_offset() + extent.length() != next.segment_offset()) {
    return false;
  }
  extent.set_length(extent.length() + next.length());
  return true;
}

void ExtentMap::Insert(const pb::Extent& extent) {
  if (extent.length() == 0) return;
  Erase(extent.offset(), extent.length());
  pb::Extent merged = extent;
  if (const auto previous = extents_.find(extent.offset());
      previous != extents_.end() && TryCoalesceExtents(previous->second, extent)) {
    merged = std::move(previous->second);
    extents_.erase(previous);
  }
  if (const auto next = extents_.upper_bound(GetEndOffset(merged));
      next != extents_.end() && TryCoalesceExtents(merged, next->second)) {
    extents_.erase(next);
  }
  const uint64_t end_offset = GetEndOffset(merged);
  extents_.emplace(end_offset, std::move(merged));
}

void ExtentMap::Erase(uint64_t offset, uint64_t length) {
  if (length == 0) return;
  const uint64_t end_offset = offset + length;
  while (true) {
    const auto position = extents_.upper_bound(offset);
    if (position == extents_.end() || position->second.offset() >= end_offset) return;
    const pb::Extent extent = std::move(position->second);
    extents_.erase(position);
    if (extent.offset() < offset) extents_.emplace(offset, ClipExtent(extent, 0, offset));
    if (GetEndOffset(extent) > end_offset) {
      extents_.emplace(GetEndOffset(extent), ClipExtent(extent, end_offset, UINT64_MAX));
    }
  }
}

std::vector<pb::Extent> ExtentMap::FindRange(uint64_t offset, uint64_t length) const {
  std::vector<pb::Extent> found;
  if (length == 0) return found;
  const uint64_t end_offset = offset + length;
  for (auto position = extents_.upper_bound(offset);
       position != extents_.end() && position->second.offset() < end_offset; ++position) {
    found.push_back(ClipExtent(position->second, offset, end_offset));
  }
  return found;
}

}  // namespace epochfs
