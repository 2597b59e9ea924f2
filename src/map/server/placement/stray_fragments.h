#pragma once

#include "map/server/map_editor.h"
#include "map/server/usage_tracker.h"

namespace epochfs {

// Makes the node the former member for each of the stray fragments in its latest report, so that
// the member copies them. Recreates a coded group that the map lacks once enough nodes report it.
// Stray fragments arise when a forced restore discards moves or creations of coded groups.
void AdoptStrayFragments(MapEditor& editor, const UsageTracker& usage, NodeId node_id);

}  // namespace epochfs
