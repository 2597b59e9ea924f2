#pragma once

#include "base/units.h"

namespace epochfs {

struct DirectorySplitOptions {
  double min_requests_per_second = 2000;  // Of a partition that is split because of its load.
  // The same, for one that many clients change. They can multiply its load within a second.
  double min_shared_requests_per_second = 200;
  uint64_t max_entry_count = 524288;  // A partition of this size is split at any load.
  uint64_t batch_entry_count = 8192;  // Read per batch, of which about half are moved.
  Duration window = 500ms;            // Over which the load is measured.
};

struct MetadataServerOptions {
  // For the caches and write buffers of all of the server's shards. Allocated on demand.
  uint64_t memory_budget_bytes = 4 * kGiB;
  // The most journal bytes between two checkpoints. A small or nearly full cluster uses fewer.
  uint64_t max_checkpoint_interval_bytes = 256 * kMiB;
  DirectorySplitOptions split;
};

}  // namespace epochfs
