#pragma once

#include "storage/index/segment_index.h"
#include "storage/log/container_set.h"

namespace epochfs {

struct ReplayResult {
  Lsn last_lsn = 0;  // At least every LSN and container id on the disk.
  bool has_torn_commit = false;
  bool may_have_lost_records = false;  // Entries that were synced are missing or unreadable.
};

// Applies the entries after the index's checkpoint to it, and syncs their containers.
//
// Damage in the last commit of a log counts as a torn write: the damaged entries are dropped,
// and the intact records are kept. Damage anywhere else is corruption. There, a record with a valid
// header stays in the index until it is repaired, and a missing entry sets may_have_lost_records.
Task<Result<ReplayResult>> ReplayLogs(ContainerSet& containers, SegmentIndex& index);

}  // namespace epochfs
