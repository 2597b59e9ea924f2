#pragma once

#include <cstdint>
#include <vector>

namespace epochfs {

// Returns the seeds 1 to `default_seed_count`. EPOCHFS_SEED=S selects only S, EPOCHFS_SEED_COUNT=N
// changes the count, and both together select N seeds from S on.
std::vector<uint64_t> GetTestSeeds(uint64_t default_seed_count);

}  // namespace epochfs
