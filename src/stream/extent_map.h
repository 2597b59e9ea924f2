#pragma once

#include <absl/container/btree_map.h>

#include <cstdint>
#include <vector>

#include "base/ids.h"
#include "proto/segment.pb.h"

namespace epochfs {

inline uint64_t GetEndOffset(const pb::Extent& extent) { return extent.offset() + extent.length(); }

// Returns the part of `extent` in the logical range [begin_offset, end_offset), which must overlap
// it.
pb::Extent ClipExtent(pb::Extent extent, uint64_t begin_offset, uint64_t end_offset);

// Extends `extent` by `next` and returns true if `next` continues it, logically and in its segment.
bool TryCoalesceExtents(pb::Extent& extent, const pb::Extent& next);

// Maps a logical byte sequence onto segments. Unmapped ranges are holes.
// Invariant: extents are not empty, do not overlap, and no two of them can be coalesced.
// An operation costs O(log n) for each extent that it returns, adds or removes.
class ExtentMap {
 public:
  // Maps the range of `extent`, shadowing whatever was mapped there.
  void Insert(const pb::Extent& extent);
  // Makes [offset, offset + length) a hole.
  void Erase(uint64_t offset, uint64_t length);
  // Unmaps everything at and after `size`.
  void Truncate(uint64_t size) { Erase(size, UINT64_MAX - size); }

  // Returns the extents in [offset, offset + length), clipped to it, in ascending order.
  std::vector<pb::Extent> FindRange(uint64_t offset, uint64_t length) const;
  std::vector<pb::Extent> GetExtents() const { return FindRange(0, UINT64_MAX); }

  size_t extent_count() const { return extents_.size(); }

 private:
  absl::btree_map<uint64_t, pb::Extent> extents_;  // Keyed by end offset.
};

}  // namespace epochfs
