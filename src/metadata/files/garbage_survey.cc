#include "metadata/files/garbage_survey.h"

#include <algorithm>

namespace epochfs {
namespace {

constexpr size_t kMaxExtentCount = 131072;
// A writer seals its segments far below this, but the shard cannot verify a committed extent.
constexpr uint64_t kMaxLiveBytes = 64 * kMiB;

}  // namespace

void GarbageSurvey::AddExtent(const pb::Extent& extent, const pb::SegmentUsage& usage) {
  const SegmentId segment_id{extent.segment_id()};
  if (!usage.was_shared() && GetGarbageBytes(usage) == 0) return;
  CountedSegment& counted = counted_segments_[segment_id];
  garbage_bytes_ -= counted.garbage_bytes;
  counted.live_bytes =
      usage.was_shared() ? counted.live_bytes + extent.length() : usage.referenced_bytes();
  counted.garbage_bytes = usage.was_shared() ? GetSharedGarbageBytes(usage, counted.live_bytes)
                                             : GetGarbageBytes(usage);
  garbage_bytes_ += counted.garbage_bytes;
  if (segment_id < first_segment_id_ || (next_segment_id_ && segment_id >= *next_segment_id_) ||
      counted.live_bytes > kMaxLiveBytes ||
      !IsWorthCopying(counted.garbage_bytes, counted.live_bytes, is_pool_full_)) {
    DropSegment(segment_id);  // A shared one may have seemed sparse so far.
    return;
  }
  SparseSegment& segment = sparse_segments_[segment_id];
  segment.live_bytes += extent.length();
  segment.extents.push_back(extent);
  if (++extent_count_ <= kMaxExtentCount || sparse_segments_.size() == 1) return;
  next_segment_id_ = sparse_segments_.rbegin()->first;
  DropSegment(*next_segment_id_);
}

void GarbageSurvey::DropSegment(SegmentId segment_id) {
  if (const auto node = sparse_segments_.extract(segment_id))
    extent_count_ -= node.mapped().extents.size();
}

std::vector<GarbageSurvey::SparseSegment> GarbageSurvey::TakeSparseSegments() {
  std::vector<SparseSegment> segments;
  for (auto& [segment_id, segment] : std::exchange(sparse_segments_, {})) {
    segments.push_back(std::move(segment));
  }
  std::ranges::sort(segments, {}, [](const SparseSegment& segment) {
    return std::pair(segment.live_bytes, segment.extents.front().offset());
  });
  return segments;
}

}  // namespace epochfs
