// Waits for nodes that were just started. Both functions fail as soon as one of `nodes` exits.
#pragma once

#include <span>

#include "config/cluster_config.h"
#include "runtime/runtime.h"

namespace epochfs {

// Waits until each of `nodes` accepts connections, but only for a few seconds: a node may be
// waiting for others that start later, which is no error.
Task<Status> WaitForNodeStartup(Runtime& runtime, const ClusterConfig& config,
                                std::span<const NodeConfig> nodes);

enum class ReadinessLevel : uint8_t {
  kJoined,   // Every storage node and metadata server in the configuration has joined.
  kServing,  // Also, every shard is active, and every pool is either writable or full.
};

Task<Status> WaitUntilClusterIsReady(Runtime& runtime, const ClusterConfig& config,
                                     std::span<const NodeConfig> nodes, Duration timeout,
                                     ReadinessLevel level = ReadinessLevel::kServing);

}  // namespace epochfs
