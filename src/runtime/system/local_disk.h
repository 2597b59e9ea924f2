#pragma once

#include <memory>

#include "runtime/disk.h"
#include "runtime/system/worker_pool.h"

namespace epochfs {

// Writes and syncs of a DiskFile run on `file_write_workers`, so that a commit never queues behind
// reads or key-value store operations, which run on `workers`. The frequent synced overwrites of
// a direct file on a fast disk use AsyncWriter instead, as do small writes to tmpfs.
std::unique_ptr<Disk> CreateLocalDisk(SystemRuntime& runtime, WorkerPool& workers,
                                      WorkerPool& file_write_workers);

}  // namespace epochfs
