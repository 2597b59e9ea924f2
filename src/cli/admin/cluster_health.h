// Interprets the problems that the map service reports.
#pragma once

#include <optional>

#include "cli/admin/admin_connection.h"

namespace epochfs {

// Returns "ok", "warning" or "error".
const char* GetHealth(const pb::ClusterStatus& status);

// Waits until every server is up and all data has three replicas. Prints progress on standard
// error.
Task<Status> WaitUntilRedundant(AdminConnection& connection,
                                std::optional<uint32_t> timeout_seconds);

}  // namespace epochfs
