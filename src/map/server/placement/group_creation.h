#pragma once

#include "map/server/placement/placement_rules.h"
#include "runtime/runtime.h"

namespace epochfs {

// Creates groups until each of `eligible_nodes` has a count proportional to its quota, and until a
// few groups consist of eligible nodes only. No two active groups of a pool have the same members,
// so a small cluster gets one group for each three nodes. Retires duplicate and excess groups.
void CreateAndRetireGroups(Runtime& runtime, MapEditor& editor, PoolId pool_id,
                           const NodeList& eligible_nodes);

}  // namespace epochfs
