#pragma once

#include <memory>

#include "bench/backends/backend.h"
#include "config/cluster_config.h"

namespace epochfs::bench {

// Starts `client_count` EpochFS clients, each with its own instance, sessions, map and caches. They
// run on `thread_count` event loops. The clients of one loop share its connections, unless
// `has_private_connections`.
Task<Result<std::unique_ptr<Backend>>> StartLibraryBackend(SystemRuntime& coordinator,
                                                           ClusterAccess access,
                                                           uint32_t client_count,
                                                           uint32_t thread_count,
                                                           bool has_private_connections = false);

}  // namespace epochfs::bench
