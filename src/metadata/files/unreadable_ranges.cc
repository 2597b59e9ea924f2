#include "metadata/files/unreadable_ranges.h"

#include <algorithm>

#include "metadata/files/segment_ledger.h"
#include "protocol/lost_ranges.h"
#include "stream/replica_read.h"

namespace epochfs {
namespace {

constexpr uint64_t kLostSegmentId = UINT64_MAX;  // A client takes id 0 for a hole.

ExtentMap MakeExtentMap(const google::protobuf::RepeatedPtrField<pb::Extent>& extents) {
  ExtentMap extent_map;
  for (const pb::Extent& extent : extents) extent_map.Insert(extent);
  return extent_map;
}

void StoreRanges(const ExtentMap& range_map, pb::FileContent& content) {
  const std::vector<pb::Extent> ranges = range_map.GetExtents();
  content.mutable_unreadable_ranges()->Assign(ranges.begin(), ranges.end());
}

// Returns false and changes nothing if a range would be split although `may_split` is false.
bool TryRemoveRange(pb::FileContent& content, uint64_t offset, uint64_t length, bool may_split) {
  if (content.unreadable_ranges().empty()) return true;
  ExtentMap range_map = MakeExtentMap(content.unreadable_ranges());
  const size_t old_count = range_map.extent_count();
  range_map.Erase(offset, length);
  if (!may_split && range_map.extent_count() > old_count) return false;
  StoreRanges(range_map, content);
  return true;
}

pb::Extent MakeLostRange(uint64_t offset, uint64_t end_offset) {
  pb::Extent range;
  range.set_offset(offset);
  range.set_length(end_offset - offset);
  range.set_segment_id(kLostSegmentId);
  range.set_group_id(ToInteger(kLostGroupId));
  range.set_segment_offset(offset);  // Adjacent ranges then merge.
  return range;
}

bool IsWrittenAfterLoss(const pb::Extent& extent, const pb::FileContent& content) {
  const SegmentId segment_id{extent.segment_id()};
  const SegmentId loss_segment_id{content.loss_segment_id()};
  // A clone's segment can be from another shard's counter, and no clone follows a loss.
  return loss_segment_id != SegmentId{} && segment_id > loss_segment_id &&
         GetAuthority(segment_id) == GetAuthority(loss_segment_id) &&
         !FindEmbeddingInode(segment_id);
}

}  // namespace

void MarkContentUnreadable(pb::StoredInode& inode, const ExtentMap& final_extents,
                           SegmentId loss_segment_id) {
  ExtentMap range_map;
  range_map.Insert(MakeLostRange(0, inode.attributes().size()));
  for (const pb::Extent& extent : final_extents.GetExtents())
    range_map.Erase(extent.offset(), extent.length());
  StoreRanges(range_map, *inode.mutable_content());
  inode.mutable_content()->set_loss_segment_id(ToInteger(loss_segment_id));
}

void MarkRangesUnreadable(pb::StoredInode& inode, const pb::AttributeChanges& changes,
                          size_t max_range_count, SegmentId loss_segment_id) {
  std::vector<LostRange> ranges = DecodeLostRanges(changes, inode.attributes().size());
  if (ranges.empty()) return;
  pb::FileContent& content = *inode.mutable_content();
  for (const pb::Extent& range : content.unreadable_ranges())
    ranges.push_back({range.offset(), range.offset() + range.length()});
  JoinLostRanges(ranges, max_range_count);
  ExtentMap range_map;
  for (const LostRange& range : ranges)
    range_map.Insert(MakeLostRange(range.offset, range.end_offset));
  StoreRanges(range_map, content);
  content.set_may_have_lost_writes(true);
  content.set_loss_segment_id(ToInteger(loss_segment_id));
  inode.mutable_attributes()->set_content_version(inode.attributes().content_version() + 1);
}

void MarkExtentReadable(pb::FileContent& content, const pb::Extent& extent) {
  TryRemoveRange(content, extent.offset(), extent.length(), /*may_split=*/false);
}

void ClearLostWrites(pb::StoredInode& inode) {
  pb::FileContent& content = *inode.mutable_content();
  content.clear_may_have_lost_writes();
  content.clear_unreadable_ranges();
  content.clear_loss_segment_id();
  inode.mutable_attributes()->set_content_version(inode.attributes().content_version() + 1);
}

Status UpdateUnreadableRanges(pb::StoredInode& inode, const pb::AttributeChanges& changes) {
  if (!inode.content().may_have_lost_writes()) return {};
  pb::FileContent& content = *inode.mutable_content();
  const uint64_t size = inode.attributes().size();
  if (changes.has_size() && changes.size() == 0) {
    ClearLostWrites(inode);
  } else if (changes.has_size() && changes.size() < size) {
    TryRemoveRange(content, changes.size(), size - changes.size(), /*may_split=*/true);
  }
  const uint64_t offset = changes.hole_offset();
  if (changes.hole_length() == 0 || offset >= size ||
      TryRemoveRange(content, offset, std::min(changes.hole_length(), size - offset),
                     content.unreadable_ranges_size() < kMaxLostRangeCount)) {
    return {};
  }
  return MakeError(ErrorCode::kNoSpace, "hole_offset={} would exceed {} unreadable ranges", offset,
                   kMaxLostRangeCount);
}

void MaskUnreadableRanges(const pb::FileContent& content, pb::InodeState& state) {
  if (content.unreadable_ranges().empty()) return;
  ExtentMap page = MakeExtentMap(state.extents());
  for (const pb::Extent& range : content.unreadable_ranges()) page.Insert(range);
  for (const pb::Extent& extent : state.extents()) {
    if (IsWrittenAfterLoss(extent, content)) page.Insert(extent);
  }
  // The first extent may begin before the page, and is clipped like the ranges.
  const std::vector<pb::Extent> extents =
      page.FindRange(state.extents_begin(), state.extents_end() - state.extents_begin());
  state.mutable_extents()->Assign(extents.begin(), extents.end());
}

}  // namespace epochfs
