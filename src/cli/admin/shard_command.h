#pragma once

#include "cli/admin/admin_connection.h"

namespace epochfs {

// Adds `count` shards, waits until they serve, and returns the first one's id.
Task<Result<ShardId>> AddShards(AdminConnection& connection, uint32_t count);

}  // namespace epochfs
