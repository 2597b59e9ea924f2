#include "metadata/tables/extent_table.h"

#include <algorithm>

#include "shard/keys.h"
#include "stream/extent_map.h"

namespace epochfs {
namespace {

Partition GetExtentPartition(const pb::FileContent& content) {
  return {Table::kExtent, content.extent_partition()};
}

// Returns the index of the first inline extent that ends after `offset`.
int FindInlineIndex(const pb::FileContent& content, uint64_t offset) {
  const auto& extents = content.inline_extents();
  return std::partition_point(
             extents.begin(), extents.end(),
             [&](const pb::Extent& extent) { return GetEndOffset(extent) <= offset; }) -
         extents.begin();
}

}  // namespace

Status VisitExtents(Transaction& transaction, const pb::FileContent& content, uint64_t offset,
                    absl::FunctionRef<bool(const pb::Extent&)> visitor) {
  if (content.extent_partition() == 0) {
    for (const pb::Extent& extent : content.inline_extents()) {
      if (GetEndOffset(extent) > offset && !visitor(extent)) break;
    }
    return {};
  }
  const pb::OffsetRange& removed = content.removed_range();
  pb::Extent extent;
  Status status;
  bool is_at_removed_range = false;
  const auto visit_row = [&](std::string_view, std::string_view value) {
    status = ParseValue(value, extent);
    is_at_removed_range = status && extent.offset() >= removed.begin_offset() &&
                          extent.offset() < removed.end_offset();
    return status && !is_at_removed_range && visitor(extent);
  };
  const Partition partition = GetExtentPartition(content);
  RETURN_IF_ERROR(transaction.Scan(partition, EncodeKey(offset + 1), visit_row));
  if (is_at_removed_range) {
    RETURN_IF_ERROR(transaction.Scan(partition, EncodeKey(removed.end_offset() + 1), visit_row));
  }
  return status;
}

Result<std::vector<pb::Extent>> ListExtents(Transaction& transaction,
                                            const pb::FileContent& content, uint64_t begin_offset,
                                            uint64_t end_offset, size_t max_count) {
  std::vector<pb::Extent> extents;
  RETURN_IF_ERROR(VisitExtents(transaction, content, begin_offset, [&](const pb::Extent& extent) {
    if (extent.offset() < end_offset) extents.push_back(extent);
    return GetEndOffset(extent) < end_offset && extents.size() < max_count;
  }));
  return extents;
}

void PutExtent(Transaction& transaction, pb::FileContent& content, const pb::Extent& extent) {
  if (content.extent_partition() != 0) {
    PutMessage(transaction, GetExtentPartition(content), EncodeKey(GetEndOffset(extent)), extent);
    return;
  }
  const int index = FindInlineIndex(content, extent.offset());
  auto& extents = *content.mutable_inline_extents();
  *extents.Add() = extent;
  std::rotate(extents.pointer_begin() + index, extents.pointer_end() - 1, extents.pointer_end());
}

void DeleteExtent(Transaction& transaction, pb::FileContent& content, const pb::Extent& extent) {
  if (content.extent_partition() != 0) {
    transaction.Delete(GetExtentPartition(content), EncodeKey(GetEndOffset(extent)));
  } else {
    content.mutable_inline_extents()->DeleteSubrange(FindInlineIndex(content, extent.offset()), 1);
  }
}

void MoveExtentsToRows(Transaction& transaction, pb::FileContent& content) {
  content.set_extent_partition(transaction.AllocateId());
  transaction.DeclareNew(GetExtentPartition(content));
  for (const pb::Extent& extent : content.inline_extents()) PutExtent(transaction, content, extent);
  content.clear_inline_extents();
}

}  // namespace epochfs
