// A forced restore can discard moves and creations of replica groups. A node that then has a
// replica without being a member or a former member is a holder of a stray replica.
#pragma once

#include "map/server/map_editor.h"
#include "map/server/usage_tracker.h"

namespace epochfs {

// Returns the possible holders that the map waits for, and that are not up.
std::vector<std::string> ListAbsentHolders(const ClusterMap& map);

// Returns false if the map does not wait for the node `name`.
bool StopWaitingForHolder(MapEditor& editor, std::string_view name);

// Waits for every possible holder, because one that has reported may have lost its disk.
// Then makes the holders members or former members, from which the members catch up, and recreates
// the groups that the map lacks.
void TryEndWaitForHolders(MapEditor& editor, const UsageTracker& usage);

// The same for a holder that reports after that wait.
void AdoptLateStrayReplicas(MapEditor& editor, const UsageTracker& usage, NodeId node_id);

}  // namespace epochfs
