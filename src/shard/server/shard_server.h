#pragma once

#include "shard/server/server_resources.h"

namespace epochfs {

// Joins the cluster as a metadata server, relays the map, and runs `application` on the shards that
// the map assigns to it. Serves until it is cancelled; returns only on a fatal error.
Task<Status> RunShardServer(Runtime& runtime, ServerOptions server_options,
                            MetadataServerOptions options, ShardApplication application);

}  // namespace epochfs
