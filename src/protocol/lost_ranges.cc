#include "protocol/lost_ranges.h"

#include <algorithm>

namespace epochfs {
namespace {

// Joins the sorted ranges across each gap below `gap_limit`, and `equal_gap_count` equal ones.
void JoinAcrossGaps(std::vector<LostRange>& ranges, uint64_t gap_limit, size_t equal_gap_count) {
  std::vector<LostRange> joined_ranges;
  for (const LostRange& range : ranges) {
    if (!joined_ranges.empty()) {
      uint64_t& end_offset = joined_ranges.back().end_offset;
      const uint64_t gap = range.offset - std::min(range.offset, end_offset);
      if (gap < gap_limit || (gap == gap_limit && equal_gap_count > 0)) {
        if (gap == gap_limit) --equal_gap_count;
        end_offset = std::max(end_offset, range.end_offset);
        continue;
      }
    }
    joined_ranges.push_back(range);
  }
  ranges = std::move(joined_ranges);
}

}  // namespace

void JoinLostRanges(std::vector<LostRange>& ranges, size_t max_count) {
  std::ranges::sort(ranges, {}, &LostRange::offset);
  JoinAcrossGaps(ranges, /*gap_limit=*/1, /*equal_gap_count=*/0);
  if (ranges.size() <= max_count) return;
  std::vector<uint64_t> gaps;
  for (size_t index = 1; index < ranges.size(); ++index)
    gaps.push_back(ranges[index].offset - ranges[index - 1].end_offset);
  std::ranges::sort(gaps);
  gaps.resize(ranges.size() - max_count);
  JoinAcrossGaps(ranges, gaps.back(), std::ranges::count(gaps, gaps.back()));
}

pb::AttributeChanges EncodeLostRanges(std::span<const LostRange> ranges) {
  pb::AttributeChanges changes;
  changes.set_lost_offset(ranges.front().offset);
  changes.set_lost_length(ranges.back().end_offset - ranges.front().offset);
  for (const LostRange& range : ranges) {
    changes.add_lost_bounds(range.offset);
    changes.add_lost_bounds(range.end_offset);
  }
  return changes;
}

std::vector<LostRange> DecodeLostRanges(const pb::AttributeChanges& changes, uint64_t file_size) {
  std::vector<LostRange> ranges;
  const auto add_range = [&](uint64_t offset, uint64_t end_offset) {
    end_offset = std::min(end_offset, file_size);
    if (offset < end_offset) ranges.push_back({offset, end_offset});
  };
  if (changes.lost_bounds().empty()) {
    const uint64_t offset = changes.lost_offset();
    add_range(offset, offset + std::min(changes.lost_length(), UINT64_MAX - offset));
  }
  for (int index = 1; index < changes.lost_bounds_size(); index += 2)
    add_range(changes.lost_bounds(index - 1), changes.lost_bounds(index));
  return ranges;
}

}  // namespace epochfs
