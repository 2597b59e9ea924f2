#include "client/cache/file_layout.h"

#include <algorithm>

#include "protocol/limits.h"

namespace epochfs {
namespace {

void InsertHole(ExtentMap& extents, uint64_t offset, uint64_t end_offset) {
  if (offset >= end_offset) return;
  pb::Extent hole;
  hole.set_offset(offset);
  hole.set_length(end_offset - offset);
  hole.set_segment_offset(offset);  // Lets adjacent holes coalesce.
  extents.Insert(hole);
}

}  // namespace

void FileLayout::AddCommittedExtents(const pb::InodeState& state) {
  const uint64_t size = state.attributes().size();
  InsertHole(committed_, size, kMaxFileSize);
  uint64_t offset = state.extents_begin();
  for (const pb::Extent& extent : state.extents()) {
    InsertHole(committed_, offset, extent.offset());
    committed_.Insert(extent);
    offset = GetEndOffset(extent);
  }
  InsertHole(committed_, offset, std::min(state.extents_end(), size));
}

uint64_t FileLayout::FindUnknownOffset(uint64_t offset, uint64_t end_offset) const {
  for (const pb::Extent& extent : committed_.FindRange(offset, end_offset - offset)) {
    if (extent.offset() != offset) break;
    offset += extent.length();
  }
  return offset;
}

std::vector<pb::Extent> FileLayout::FindExtents(uint64_t offset, uint64_t length) const {
  std::vector<pb::Extent> extents = committed_.FindRange(offset, length);
  std::erase_if(extents, [](const pb::Extent& extent) { return extent.segment_id() == 0; });
  if (committing_.byte_count == 0 && uncommitted_.byte_count == 0) return extents;
  ExtentMap merged;
  for (const pb::Extent& extent : extents) merged.Insert(extent);
  for (const Writes* writes : {&committing_, &uncommitted_}) {
    for (const pb::Extent& extent : writes->extents.FindRange(offset, length))
      merged.Insert(extent);
  }
  return merged.GetExtents();
}

void FileLayout::AddWrite(const pb::Extent& extent, int64_t mtime_ns, bool is_hidden) {
  if (is_hidden) {
    uncommitted_.hidden_extents.push_back(extent);
    uncommitted_.hidden_mtime_ns = mtime_ns;
    return;
  }
  uncommitted_.extents.Insert(extent);
  uncommitted_.end_offset = std::max(uncommitted_.end_offset, GetEndOffset(extent));
  uncommitted_.byte_count += extent.length();
  uncommitted_.mtime_ns = mtime_ns;
}

void FileLayout::AdjustAttributes(pb::Attributes& attributes) const {
  for (const Writes* writes : {&committing_, &uncommitted_}) {
    if (writes->byte_count == 0) continue;
    attributes.set_size(std::max(attributes.size(), writes->end_offset));
    attributes.set_allocated_bytes(
        std::min(attributes.size(), attributes.allocated_bytes() + writes->byte_count));
    attributes.set_mtime_ns(writes->mtime_ns);
    attributes.set_ctime_ns(std::max(attributes.ctime_ns(), writes->mtime_ns));
  }
}

std::vector<pb::Extent> FileLayout::Writes::ListAllExtents() const {
  if (hidden_extents.empty()) return extents.GetExtents();
  ExtentMap merged = extents;
  for (const pb::Extent& extent : hidden_extents) merged.Insert(extent);
  return merged.GetExtents();
}

void FileLayout::StartCommit(pb::CommitStreamRequest& request) {
  committing_ = std::exchange(uncommitted_, {});
  for (const pb::Extent& extent : committing_.ListAllExtents()) *request.add_extents() = extent;
  request.set_mtime_ns(committing_.hidden_extents.empty() ? committing_.mtime_ns
                                                          : committing_.hidden_mtime_ns);
}

void FileLayout::MergeCommit() {
  for (const pb::Extent& extent : committing_.ListAllExtents()) committed_.Insert(extent);
}

}  // namespace epochfs
