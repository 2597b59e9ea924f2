#pragma once

#include "cli/admin/admin_connection.h"
#include "inspection/user_totals.h"

namespace epochfs {

// Waits, with a note on standard error, while a shard is counting its inodes after an upgrade.
Task<Result<UserTotals>> WaitForUserTotals(AdminConnection& connection, MapFollower& map_follower);

// Accepts a uid, or a name of this host's user database.
Result<uint32_t> ParseUser(const std::string& text);
// Returns the uid, followed by its name if this host knows one.
std::string FormatUser(uint32_t uid);

}  // namespace epochfs
