// Advisory locks. The shard holds their state; Client has the contracts.
#pragma once

#include <memory>
#include <optional>

#include "client/files/open_file.h"

namespace epochfs {

// Only the end of the instance may cancel the task.
Task<Status> SetFileLock(ShardSessions& sessions, std::shared_ptr<OpenFile> file,
                         pb::FileLock lock);

// With `should_wait`, returns only once there is no conflict.
Task<Result<std::optional<pb::FileLock>>> FindLockConflict(ShardSessions& sessions,
                                                           std::shared_ptr<OpenFile> file,
                                                           pb::FileLock lock, bool should_wait);

}  // namespace epochfs
