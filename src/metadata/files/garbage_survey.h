// Finds the segments of a file that are worth rewriting for their garbage: the stored bytes that no
// extent refers to. A shared segment counts as garbage of each file that uses little of it, so that
// the segments of a file stay within a multiple of the size that its quota counts.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>

#include "metadata/files/segment_ledger.h"

namespace epochfs {

// Returns whether freeing `garbage_bytes` justifies copying `live_bytes`. A full pool accepts a
// ratio below the hysteresis of its flag, so that garbage alone cannot keep the flag set.
constexpr bool IsWorthCopying(uint64_t garbage_bytes, uint64_t live_bytes, bool is_pool_full) {
  return garbage_bytes > live_bytes / (is_pool_full ? 32 : 2);
}

// Returns the garbage of a file that has `live_bytes` in the shared segment. The threshold is low,
// because a copy frees nothing while another file uses the segment.
inline uint64_t GetSharedGarbageBytes(const pb::SegmentUsage& usage, uint64_t live_bytes) {
  return live_bytes < usage.committed_length() / 4 ? usage.committed_length() - live_bytes : 0;
}

// One pass over the extents of a file. To bound its memory, it may leave the segments with the
// highest ids to another pass.
class GarbageSurvey {
 public:
  struct SparseSegment {
    uint64_t live_bytes = 0;
    std::vector<pb::Extent> extents;
  };

  GarbageSurvey(SegmentId first_segment_id, bool is_pool_full)
      : first_segment_id_(first_segment_id), is_pool_full_(is_pool_full) {}

  // Call once for each extent of the file, with the usage of its segment.
  void AddExtent(const pb::Extent& extent, const pb::SegmentUsage& usage);

  // Of all segments, sparse or not.
  uint64_t garbage_bytes() const { return garbage_bytes_; }
  // The first_segment_id of the next pass, if one is needed.
  std::optional<SegmentId> next_segment_id() const { return next_segment_id_; }
  // In ascending order of live_bytes.
  std::vector<SparseSegment> TakeSparseSegments();

 private:
  struct CountedSegment {
    uint64_t live_bytes = 0;
    uint64_t garbage_bytes = 0;
  };

  void DropSegment(SegmentId segment_id);

  SegmentId first_segment_id_;
  bool is_pool_full_;
  std::optional<SegmentId> next_segment_id_;
  absl::flat_hash_map<SegmentId, CountedSegment> counted_segments_;
  absl::btree_map<SegmentId, SparseSegment> sparse_segments_;
  uint64_t garbage_bytes_ = 0;
  size_t extent_count_ = 0;  // In sparse_segments_.
};

}  // namespace epochfs
