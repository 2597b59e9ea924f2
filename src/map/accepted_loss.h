#pragma once

#include <algorithm>

#include "map/cluster_map.h"

namespace epochfs {

// Returns whether `node accept-loss` may have discarded the file data that was written to
// `group_id` at `group_version`.
inline bool MayHaveLostFileData(const ClusterMap& map, uint32_t group_id, uint64_t group_version) {
  return std::ranges::any_of(map.pool(PoolId::kData).accepted_losses(), [&](const auto& loss) {
    return group_id == loss.group_id() && group_version < loss.group_version();
  });
}

// The same for the stripes that were written to the coded group `group_id` at `group_version`.
inline bool MayHaveLostStripes(const ClusterMap& map, GroupId group_id, uint64_t group_version) {
  return std::ranges::any_of(
      map.pool(PoolId::kData).accepted_stripe_losses(), [&](const auto& loss) {
        return group_id == GroupId{loss.group_id()} && group_version < loss.group_version();
      });
}

}  // namespace epochfs
