#pragma once

#include <absl/container/btree_set.h>

#include "map/server/placement/placement_rules.h"
#include "map/server/usage_tracker.h"
#include "runtime/runtime.h"

namespace epochfs {

// Replaces the members that are out or draining, each with the least loaded eligible node.
// A member that may hold data is replaced only while another member is trusted and up. A former
// member is reinstated if its successor cannot finish the copy, or if it is the only replica that
// is trusted and up.
void RepairGroups(Runtime& runtime, MapEditor& editor, PoolId pool_id,
                  const NodeList& eligible_nodes);

// The same for the coded groups, which need as many sources as they have data fragments.
// A decode reads that many times the member's bytes. So a group that has data and lacks one member
// waits until it is among `overdue_node_ids`, and a node with an empty disk keeps only
// kMaxIncomingGroupCount of its groups.
void RepairCodedGroups(Runtime& runtime, MapEditor& editor, const NodeList& eligible_nodes,
                       const UsageTracker& usage, const absl::btree_set<NodeId>& overdue_node_ids);

}  // namespace epochfs
