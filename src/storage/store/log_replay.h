#pragma once

#include <span>
#include <vector>

#include "storage/index/segment_index.h"
#include "storage/log/commit_copies.h"
#include "storage/log/container_set.h"

namespace epochfs {

struct ReplayResult {
  Lsn last_lsn = 0;  // At least every LSN and container id on the disk.
  bool has_torn_commit = false;
  bool has_restored_commit = false;
  bool may_have_lost_records = false;        // Entries that were synced are missing or unreadable.
  std::vector<SegmentKey> damaged_segments;  // Only the last commit of each log is verified.
  // The records that are not in the index because their segments have a gap before them.
  std::vector<std::pair<SegmentKey, RecordLocation>> detached_records;
};

// Applies the entries after the index's checkpoint to it, and syncs their containers. First
// restores the commits of those containers that are in `copies`.
//
// Damage at the end of a log counts as a torn write unless `synced_counts` or a later entry shows
// that it was synced: the damaged entries are dropped, and the intact records are kept. Any other
// damage is corruption. There, a record with a valid header stays in the index until it is
// repaired, and a missing entry sets may_have_lost_records.
Task<Result<ReplayResult>> ReplayLogs(ContainerSet& containers,
                                      const SyncedEntryCounts& synced_counts,
                                      std::span<const CommitCopy> copies, SegmentIndex& index);

}  // namespace epochfs
