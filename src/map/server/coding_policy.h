// The changes of the data pool's pb::CodingPolicy. Performs no I/O.
#pragma once

#include "map/server/map_editor.h"
#include "map/server/usage_tracker.h"

namespace epochfs {

// Fails with kUnsupported below feature level 2, and with kInvalidArgument for a value out of
// range.
Status SetCodingPolicy(MapEditor& editor, const pb::SetPoolCodingRequest& request);

// Applies the default policy, and updates the fields that follow from the groups and the usage.
void UpdateCodingPolicy(MapEditor& editor, const UsageTracker& usage);

}  // namespace epochfs
