#pragma once

#include "map/server/placement/placement_rules.h"
#include "runtime/runtime.h"

namespace epochfs {

// Replaces the members that are out or draining, each with the least loaded eligible node.
// A member that may hold data is replaced only while another member is trusted and up. A former
// member is reinstated if its successor cannot finish the copy, or if it is the only replica that
// is trusted and up.
void RepairGroups(Runtime& runtime, MapEditor& editor, PoolId pool_id,
                  const NodeList& eligible_nodes);

}  // namespace epochfs
