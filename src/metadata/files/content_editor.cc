#include "metadata/files/content_editor.h"

#include "metadata/tables/extent_table.h"
#include "stream/extent_map.h"

namespace epochfs {
namespace {

constexpr int kMaxInlineExtentCount = 16;

}  // namespace

Status ContentEditor::InsertExtent(const pb::Extent& extent) {
  LimitInlineExtents();
  const uint64_t begin_offset = extent.offset();
  const uint64_t end_offset = GetEndOffset(extent);
  // Includes the predecessor that ends at begin_offset.
  ASSIGN_OR_RETURN(const std::vector<pb::Extent> neighbors,
                   ListAffectedExtents(begin_offset == 0 ? 0 : begin_offset - 1, end_offset));
  pb::Extent merged = extent;
  for (const pb::Extent& neighbor : neighbors) {
    if (GetEndOffset(neighbor) > begin_offset) {
      RETURN_IF_ERROR(RemoveOverlap(neighbor, begin_offset, end_offset));
    } else if (pb::Extent extended = neighbor; TryCoalesceExtents(extended, extent)) {
      DeleteExtent(transaction_, content_, neighbor);
      merged = std::move(extended);
    }
  }
  PutExtent(transaction_, content_, merged);
  if (merged.offset() == begin_offset) {
    content_.set_added_extent_count(content_.added_extent_count() + 1);
  }
  attributes_.set_allocated_bytes(attributes_.allocated_bytes() + extent.length());
  attributes_.set_size(std::max(attributes_.size(), end_offset));
  return segments_.AddReference(extent);
}

Status ContentEditor::SetSize(uint64_t size) {
  attributes_.set_size(size);
  if (size == 0 && content_.extent_partition() != 0) {
    pb::StoredDeletion deletion;
    deletion.set_extent_partition(content_.extent_partition());
    deletion.set_truncated_inode(attributes_.inode());
    deletions_.EnqueueDeletion(transaction_, deletion);
    content_.clear_extent_partition();
    content_.clear_removed_range();
    attributes_.clear_allocated_bytes();
  }
  RETURN_IF_ERROR(RemoveRange(size, UINT64_MAX));
  if (size == 0) {
    content_.clear_added_extent_count();
    content_.clear_shadowed_bytes();
  }
  return {};
}

Status ContentEditor::PunchHole(uint64_t offset, uint64_t length) {
  if (length == 0 || offset >= attributes_.size()) return {};
  LimitInlineExtents();  // The hole may split an extent.
  return RemoveRange(offset, offset + std::min(length, attributes_.size() - offset));
}

void ContentEditor::LimitInlineExtents() {
  if (content_.inline_extents_size() < kMaxInlineExtentCount) return;
  MoveExtentsToRows(transaction_, content_);
  // The deletion queue may process the partition after the inode is gone.
  segments_.MoveEmbeddedSegmentsToRows();
}

Result<std::vector<pb::Extent>> ContentEditor::ListAffectedExtents(uint64_t begin_offset,
                                                                   uint64_t end_offset) {
  // The first one may only be adjacent to a new extent.
  return ListExtents(transaction_, content_, begin_offset, end_offset,
                     kMaxChangedExtentCount - changed_extent_count_ + 2);
}

Status ContentEditor::RemoveRange(uint64_t begin_offset, uint64_t end_offset) {
  ASSIGN_OR_RETURN(const std::vector<pb::Extent> extents,
                   ListAffectedExtents(begin_offset, end_offset));
  for (const pb::Extent& extent : extents) {
    RETURN_IF_ERROR(RemoveOverlap(extent, begin_offset, end_offset));
  }
  return {};
}

Status ContentEditor::RemoveOverlap(const pb::Extent& extent, uint64_t begin_offset,
                                    uint64_t end_offset) {
  if (changed_extent_count_ == kMaxChangedExtentCount) {
    return MakeError(ErrorCode::kTooLarge, "the change of inode={} replaces more than {} extents",
                     attributes_.inode(), kMaxChangedExtentCount);
  }
  ++changed_extent_count_;
  DeleteExtent(transaction_, content_, extent);
  if (extent.offset() < begin_offset) {
    PutExtent(transaction_, content_, ClipExtent(extent, 0, begin_offset));
  }
  if (GetEndOffset(extent) > end_offset) {
    PutExtent(transaction_, content_, ClipExtent(extent, end_offset, UINT64_MAX));
  }
  const pb::Extent removed = ClipExtent(extent, begin_offset, end_offset);
  attributes_.set_allocated_bytes(attributes_.allocated_bytes() - removed.length());
  return segments_.RemoveReference(removed);
}

void ContentEditor::FlushChanges() {
  deletions_.EnqueueDeletion(transaction_, segments_.FlushChanges());
}

}  // namespace epochfs
