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
  const uint64_t garbage_bytes = GetGarbageBytes(usage);
  if (garbage_bytes == 0) return;
  if (counted_segment_ids_.insert(segment_id).second) garbage_bytes_ += garbage_bytes;
  if (segment_id < first_segment_id_ || (next_segment_id_ && segment_id >= *next_segment_id_) ||
      usage.referenced_bytes() > kMaxLiveBytes ||
      !IsWorthCopying(garbage_bytes, usage.referenced_bytes(), is_pool_full_)) {
    return;
  }
  SparseSegment& segment = sparse_segments_[segment_id];
  segment.live_bytes += extent.length();
  segment.extents.push_back(extent);
  if (++extent_count_ <= kMaxExtentCount || sparse_segments_.size() == 1) return;
  const auto last = std::prev(sparse_segments_.end());
  next_segment_id_ = last->first;
  extent_count_ -= last->second.extents.size();
  sparse_segments_.erase(last);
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
