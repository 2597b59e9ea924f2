#include "support/test_seeds.h"

#include <cstdlib>
#include <numeric>
#include <string>

namespace epochfs {

std::vector<uint64_t> GetTestSeeds(uint64_t default_seed_count) {
  const char* first_seed = std::getenv("EPOCHFS_SEED");
  const char* seed_count = std::getenv("EPOCHFS_SEED_COUNT");
  if (first_seed != nullptr) default_seed_count = 1;
  std::vector<uint64_t> seeds(seed_count != nullptr ? std::stoull(seed_count) : default_seed_count);
  std::iota(seeds.begin(), seeds.end(), first_seed != nullptr ? std::stoull(first_seed) : 1);
  return seeds;
}

}  // namespace epochfs
