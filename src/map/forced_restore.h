#pragma once

#include <algorithm>

#include "map/cluster_map.h"

namespace epochfs {

// True if the map may have lost moves and creations of groups.
inline bool HasForcedRestore(const ClusterMap& map) {
  return std::ranges::any_of(map.restores(), &pb::RestoreInfo::is_forced);
}

// True from a forced restore until the leader has adopted the stray replicas of enough nodes.
// Meanwhile no member of a replica group becomes trusted, so no shard recovers its journal.
inline bool IsWaitingForHolders(const ClusterMap& map) {
  return !map.restores().empty() && !map.restores().back().awaited_node_names().empty();
}

}  // namespace epochfs
