// The privileges without which a mount cannot apply every change exactly.
// See journal/required-privileges.md.
#pragma once

#include <sys/types.h>

#include "base/result.h"

namespace epochfs::fuse {

// Returns whether the thread has `capability` in the host's user namespace. False after a failure.
bool HasCapability(pid_t thread_id, int capability);

// Fails, and says why, unless this process can inspect every caller in its PID namespace, open a
// file by its node id, and mount without a helper program.
Status CheckWritePrivileges();

}  // namespace epochfs::fuse
