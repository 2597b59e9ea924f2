// Refuses the io_uring requests that would give a wrong result. Some kernels do not advance the
// offset of such a call on a direct_io file. The next call at the file position, and io_uring's
// retry of a short call, would then repeat or overwrite data. See journal/kernel-probe.md.
#pragma once

#include "fuse/caller/calling_thread.h"
#include "fuse/caller/io_uring_tracker.h"

namespace epochfs::fuse {

// Fails if `transfer` may come from io_uring, and the kernel would give that call a wrong result.
Task<Status> CheckIoUringTransfer(CallingThread& request, IoUringTracker& tracker, InodeId inode,
                                  Transfer transfer);

}  // namespace epochfs::fuse
