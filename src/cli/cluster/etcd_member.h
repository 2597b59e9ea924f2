// Starts one member of the cluster's etcd.
//
// A Raft member that has lost its disk must not return under its old id, because it has forgotten
// its votes and log. A member without data therefore first asks the others:
//  - If they have seen it run, it removes its old id and joins under a new one. That needs a
//  quorum.
//  - If they have never seen it run, or if a majority of all members has no data either, it takes
//    part in the bootstrap of a new etcd cluster.
//  - Otherwise it waits, and tells the others on its peer address that it has no data.
#pragma once

#include "config/cluster_config.h"
#include "runtime/runtime.h"

namespace epochfs {

// Replaces this process with `etcd`. Returns only on failure.
Task<Status> ExecuteEtcdMember(Runtime& runtime, const ClusterConfig& config,
                               const NodeConfig& node);

}  // namespace epochfs
