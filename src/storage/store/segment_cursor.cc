#include "storage/store/segment_cursor.h"

#include <algorithm>

namespace epochfs {

SegmentCursor::SegmentCursor(Runtime& runtime, LocalStore& store) : store_(store) {
  for (const auto& [group_id, usage] : store.usage().groups()) group_ids_.push_back(group_id);
  const auto first_index = static_cast<ptrdiff_t>(runtime.GetRandom(group_ids_.size() + 1));
  std::ranges::rotate(group_ids_, group_ids_.begin() + first_index);
}

Task<Result<std::vector<SegmentKey>>> SegmentCursor::ReadNextBatch() {
  std::vector<SegmentKey> keys;
  while (!group_ids_.empty() && keys.size() < kMaxSegmentBatchSize / 2) {
    CO_ASSIGN_OR_RETURN(const SegmentPage page,
                        co_await store_.ListSegments(group_ids_.back(), next_segment_id_));
    for (const SegmentSummary& segment : page.segments) {
      keys.push_back({group_ids_.back(), segment.segment_id});
    }
    next_segment_id_ = page.next_segment_id;
    if (next_segment_id_ == SegmentId{}) group_ids_.pop_back();
  }
  co_return keys;
}

}  // namespace epochfs
