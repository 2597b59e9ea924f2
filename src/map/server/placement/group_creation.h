#pragma once

#include "map/server/placement/placement_rules.h"
#include "runtime/runtime.h"

namespace epochfs {

// Creates groups until each of `eligible_nodes` has a count proportional to its quota, and until a
// few groups consist of eligible nodes only. A small cluster gets one group for each three nodes,
// but at least four data groups. Retires other duplicate groups, and excess ones.
// Prefers a retired group to a new one, and stops at GetGroupLimit unless few groups are usable.
void CreateAndRetireGroups(Runtime& runtime, MapEditor& editor, PoolId pool_id,
                           const NodeList& eligible_nodes);

}  // namespace epochfs
