#include "protocol/grant_key.h"

#include <xxhash.h>

namespace epochfs {

uint64_t ComputeGrantKeyHash(const GrantKey& key) {
  constexpr int kCapabilityShift = 56;  // Above every inode id.
  return XXH3_64bits_withSeed(key.name.data(), key.name.size(),
                              ToInteger(key.inode_id) | static_cast<uint64_t>(key.capability)
                                                            << kCapabilityShift);
}

}  // namespace epochfs
