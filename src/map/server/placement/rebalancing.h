#pragma once

#include "map/server/placement/placement_rules.h"
#include "map/server/usage_tracker.h"
#include "runtime/runtime.h"

namespace epochfs {

// Starts one round of moves in each pool in which no group lacks a replica. So repair has priority,
// and a round ends before the next starts.
//
// By bytes: pairs the most utilized nodes with the least utilized, and moves one data group within
// each pair whose utilization differs by more than a fifth of the quota, or one coded group from
// a twentieth on.
// By count: in a pool at its GetGroupLimit, moves groups to the nodes that have too few.
//
// No move makes its destination more utilized than its source, so neither kind undoes the other.
void RebalanceGroups(Runtime& runtime, MapEditor& editor, const UsageTracker& usage);

}  // namespace epochfs
