#pragma once

#include <span>

#include "map/server/usage_tracker.h"

namespace epochfs {

// Sets the gauges that describe the whole cluster. A server that is not the leader passes empty
// arguments, so that the maximum of a gauge over the map servers is the leader's value.
void ExportClusterMetrics(const ClusterMap& map, const UsageTracker& usage,
                          std::span<const pb::HealthProblem> problems);

}  // namespace epochfs
