// The stored extents of a file: inline in its inode, or one row each, keyed by end offset.
// Invariant: they are not empty and do not overlap.
#pragma once

#include <vector>

#include "proto/stored_file.pb.h"
#include "shard/shard_store.h"

namespace epochfs {

// Visits the extents that end after `offset` in ascending order, until `visitor` returns false.
// Skips the removed_range of `content`.
Status VisitExtents(Transaction& transaction, const pb::FileContent& content, uint64_t offset,
                    absl::FunctionRef<bool(const pb::Extent&)> visitor);
// Returns the first `max_count` extents that overlap [begin_offset, end_offset).
Result<std::vector<pb::Extent>> ListExtents(Transaction& transaction,
                                            const pb::FileContent& content, uint64_t begin_offset,
                                            uint64_t end_offset, size_t max_count = SIZE_MAX);

// `extent` must overlap no stored extent.
void PutExtent(Transaction& transaction, pb::FileContent& content, const pb::Extent& extent);
// `extent` must be a stored extent.
void DeleteExtent(Transaction& transaction, pb::FileContent& content, const pb::Extent& extent);
// Moves the inline extents to a new partition.
void MoveExtentsToRows(Transaction& transaction, pb::FileContent& content);

}  // namespace epochfs
