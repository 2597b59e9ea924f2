#pragma once

#include "base/units.h"

namespace epochfs {

struct MetadataServerOptions {
  // For the caches and write buffers of all of the server's shards. Allocated on demand.
  uint64_t memory_budget_bytes = 4 * kGiB;
  // The most journal bytes between two checkpoints. A small or nearly full cluster uses fewer.
  uint64_t max_checkpoint_interval_bytes = 256 * kMiB;
};

}  // namespace epochfs
