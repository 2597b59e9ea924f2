#pragma once

#include "runtime/latency_monitor.h"
#include "shard/journal/journal_manifest.h"
#include "shard/replica/local_replica.h"

namespace epochfs {

struct UploadProgress {
  uint64_t uploaded_bytes = 0;
  // Measures the snapshot and each chunk, but not the verification, which grows with the shard.
  LatencyMonitor steps;
};

// Copies a snapshot of `replica` to the metadata pool. Reuses the immutable files of `base`, which
// is empty or an upload made since the replica was opened. The caller then commits the manifest,
// also after an error, which deletes the segments that are not needed.
// `capacity_bytes` is that of the metadata pool. Sets `progress` even if it fails.
Task<Result<pb::Checkpoint>> UploadCheckpoint(const ShardWriter& writer, LocalReplica& replica,
                                              const pb::Checkpoint& base, uint64_t capacity_bytes,
                                              UploadProgress& progress);

}  // namespace epochfs
