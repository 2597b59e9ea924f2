#pragma once

#include "fuse/ops/mount_state.h"

namespace epochfs::fuse {

// Call once the mount serves no more requests. Makes the feed report each file that a program still
// has open for writing as `evicted`. See journal/bugs/closed-after-an-interrupted-writer.md.
Task<> RecordInterruptedWriters(MountState& mount);

}  // namespace epochfs::fuse
