// The privileges without which a mount cannot apply every change exactly.
// See journal/required-privileges.md.
#pragma once

#include "base/result.h"

namespace epochfs::fuse {

// Fails, and says why, unless this process can inspect every caller in its PID namespace, open a
// file by its node id, and mount without a helper program.
Status CheckWritePrivileges();

}  // namespace epochfs::fuse
