#pragma once

#include "map/server/server_monitor.h"

namespace epochfs {

// Returns the resolution for a node that is down.
std::string DescribeStart(std::string_view name);

// Returns the cluster's problems, each with its resolution. A problem is an error if some data or
// shard is unavailable. Without any, every shard serves and all data has three replicas.
std::vector<pb::HealthProblem> FindHealthProblems(const ClusterMap& map,
                                                  const std::string& halt_reason,
                                                  const ServerMonitor& monitor);

}  // namespace epochfs
