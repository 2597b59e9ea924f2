// Starts one member of the cluster's etcd.
#pragma once

#include "config/cluster_config.h"
#include "runtime/runtime.h"

namespace epochfs {

// Replaces this process with `etcd`. Returns only on failure.
Task<Status> ExecuteEtcdMember(Runtime& runtime, const ClusterConfig& config,
                               const NodeConfig& node);

}  // namespace epochfs
