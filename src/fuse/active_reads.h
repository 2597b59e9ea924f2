// Finds the direct reads into mappings that are in progress, through /proc.
#pragma once

#include <sys/types.h>

#include "fuse/page_watch.h"

namespace epochfs::fuse {

// Returns the mapped pages of the file system `device` that are in the buffer of a synchronous
// direct read. The result includes each such read that lasts throughout this call, if this process
// has ptrace access to its thread. It omits reads from `device` itself; see FillReadBuffer.
// Can block on any process's address space lock.
PagesByInode FindActiveReadBuffers(dev_t device);

}  // namespace epochfs::fuse
