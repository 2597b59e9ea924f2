// The segments that only snapshots refer to. Each is listed under the newest snapshot that may have
// it. Only SegmentLedger changes that, because it caches and writes the usage rows.
#pragma once

#include "proto/snapshot_cut.pb.h"
#include "proto/stored_file.pb.h"
#include "shard/shard_store.h"

namespace epochfs {

// A row of Table::kRetainedSegment, whose owner is a snapshot.
struct RetainedSegment {
  static RetainedSegment Decode(std::string_view key, std::string_view value);
  // The unchecked rows sort first.
  std::string EncodeRowKey() const;

  SegmentId segment_id{};
  InodeId inode_id{};       // The file that has released it, or 0.
  bool is_checked = false;  // No exclusion from this snapshot can release it.
};

// A snapshot may have the segment if this is below its cut's first_unissued_id.
uint64_t GetSegmentCounter(const pb::SegmentUsage& usage);
// Returns whether the segment would be retained if it lost its last reference now.
bool IsSegmentInSnapshot(Transaction& transaction, const pb::SegmentUsage& usage);
// Returns whether `cut` passes the segment on if it does not show the file that has released it.
bool CanExclusionRelease(const pb::SnapshotCut& cut, const pb::SegmentUsage& usage);

// Lists the segment under the newest live snapshot before `end_snapshot_id`, and records that in
// `usage`. Returns false instead if there is none, or if the segment is newer.
bool TryRetainSegment(Transaction& transaction, pb::SegmentUsage& usage, InodeId inode_id,
                      uint64_t end_snapshot_id = UINT64_MAX);
// Reverts that, if `usage` is retained.
void EndRetention(Transaction& transaction, pb::SegmentUsage& usage);

// Returns the first `max_count` rows of the snapshot from `begin_key` on.
Result<std::vector<RetainedSegment>> ListRetainedSegments(Transaction& transaction,
                                                          uint64_t snapshot_id,
                                                          std::string_view begin_key,
                                                          size_t max_count);
// Ignores the row's inode_id.
Result<bool> HasRetainedRow(Transaction& transaction, uint64_t snapshot_id,
                            const RetainedSegment& row);
// Records that the snapshot has the file of an unchecked row.
void MarkChecked(Transaction& transaction, uint64_t snapshot_id, const RetainedSegment& row);

// Whether any directory of the shard has ever been excluded. Until then, no row needs a check.
void RecordExclusionUse(Transaction& transaction);
Result<bool> HasUsedExclusion(Transaction& transaction);

}  // namespace epochfs
