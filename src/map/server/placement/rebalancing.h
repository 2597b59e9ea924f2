#pragma once

#include "map/server/placement/placement_rules.h"
#include "map/server/usage_tracker.h"
#include "runtime/runtime.h"

namespace epochfs {

// Pairs the most utilized nodes with the least utilized, and moves one data group within each
// pair whose utilization differs by more than a fifth of the quota. Does nothing while any data
// group lacks a replica, so repair has priority and one round of moves ends before the next starts.
void RebalanceData(Runtime& runtime, MapEditor& editor, const UsageTracker& usage);

}  // namespace epochfs
