#pragma once

#include <memory>

#include "bench/backends/backend.h"
#include "config/cluster_config.h"

namespace epochfs::bench {

// Starts `client_count` EpochFS clients, each with its own instance, sessions, map and caches. They
// run on `thread_count` event loops, and the clients of one loop share its connections.
Task<Result<std::unique_ptr<Backend>>> StartLibraryBackend(SystemRuntime& coordinator,
                                                           ClusterAccess access,
                                                           uint32_t client_count,
                                                           uint32_t thread_count);

}  // namespace epochfs::bench
