// The state transitions of storage nodes in the map. Performs no I/O.
#pragma once

#include "map/server/map_editor.h"
#include "map/server/usage_tracker.h"

namespace epochfs {

inline constexpr size_t kMaxNodeCount = 4096;

// Makes `instance_id` the node's instance, and makes the node untrusted in each of its groups.
Result<NodeId> StartStorageNode(MapEditor& editor, const pb::StartStorageNodeRequest& request,
                                InstanceId instance_id);

// Applies the full flag and the caught-up groups of a report from the node's current instance.
// The flag does not change while the node is down.
void ApplyStorageReport(MapEditor& editor, NodeId node_id, const pb::StorageReport& report);

void SetNodeUp(MapEditor& editor, NodeId node_id, bool is_up);

// Applies an operator's action, or refuses one that could lose data.
Status ChangeStorageNode(MapEditor& editor, const UsageTracker& usage, NodeId node_id,
                         pb::ChangeNodeRequest::Action action);

}  // namespace epochfs
