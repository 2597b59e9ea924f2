#include "metadata/files/unreadable_ranges.h"

#include <algorithm>

#include "stream/extent_map.h"
#include "stream/replica_read.h"

namespace epochfs {
namespace {

constexpr size_t kMaxRangeCount = 256;           // The inode stores them.
constexpr uint64_t kLostSegmentId = UINT64_MAX;  // A client takes id 0 for a hole.

ExtentMap MakeExtentMap(const google::protobuf::RepeatedPtrField<pb::Extent>& extents) {
  ExtentMap extent_map;
  for (const pb::Extent& extent : extents) extent_map.Insert(extent);
  return extent_map;
}

void MarkRangeReadable(pb::FileContent& content, uint64_t offset, uint64_t length) {
  if (content.unreadable_ranges().empty()) return;
  ExtentMap range_map = MakeExtentMap(content.unreadable_ranges());
  range_map.Erase(offset, length);
  if (range_map.extent_count() > kMaxRangeCount) return;
  const std::vector<pb::Extent> ranges = range_map.GetExtents();
  content.mutable_unreadable_ranges()->Assign(ranges.begin(), ranges.end());
}

}  // namespace

void MarkContentUnreadable(pb::FileContent& content, uint64_t file_size) {
  content.clear_unreadable_ranges();
  if (file_size == 0) return;
  pb::Extent& range = *content.add_unreadable_ranges();
  range.set_length(file_size);
  range.set_segment_id(kLostSegmentId);
  range.set_group_id(ToInteger(kLostGroupId));
}

void MarkExtentReadable(pb::FileContent& content, const pb::Extent& extent) {
  MarkRangeReadable(content, extent.offset(), extent.length());
}

void UpdateUnreadableRanges(pb::StoredInode& inode, const pb::AttributeChanges& changes) {
  if (!inode.content().may_have_lost_writes()) return;
  pb::Attributes& attributes = *inode.mutable_attributes();
  pb::FileContent& content = *inode.mutable_content();
  const uint64_t size = attributes.size();
  if (changes.has_size() && (changes.size() == 0 || changes.size() == size)) {
    content.clear_may_have_lost_writes();
    content.clear_unreadable_ranges();
    attributes.set_content_version(attributes.content_version() + 1);
  } else if (changes.has_size() && changes.size() < size) {
    MarkRangeReadable(content, changes.size(), size - changes.size());
  }
  if (const uint64_t offset = changes.hole_offset(); changes.hole_length() > 0 && offset < size) {
    MarkRangeReadable(content, offset, std::min(changes.hole_length(), size - offset));
  }
}

void MaskUnreadableRanges(const pb::FileContent& content, pb::InodeState& state) {
  if (content.unreadable_ranges().empty()) return;
  ExtentMap page = MakeExtentMap(state.extents());
  for (const pb::Extent& range : content.unreadable_ranges()) page.Insert(range);
  // The first extent may begin before the page, and is clipped like the ranges.
  const std::vector<pb::Extent> extents =
      page.FindRange(state.extents_begin(), state.extents_end() - state.extents_begin());
  state.mutable_extents()->Assign(extents.begin(), extents.end());
}

}  // namespace epochfs
