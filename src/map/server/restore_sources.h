// Chooses the records of a restore. Versions are comparable only along one line of commits.
#pragma once

#include <span>

#include "map/backup_records.h"

namespace epochfs {

// `backup` is the content of a backup file, or null. `etcd_lineage` is that of the state to
// replace. Fails if `backup` is of another cluster or history. Also fails, unless `should_force` is
// set, if shards have used two states of which neither follows from the other.
Result<BackupRecordSet> MergeRestoreSources(std::span<const pb::BackupRecords> mirrors,
                                            const pb::BackupRecords* backup,
                                            const pb::Lineage& etcd_lineage, bool should_force);

}  // namespace epochfs
