#pragma once

#include "fuse/caller/calling_thread.h"
#include "fuse/pages/page_cache.h"

namespace epochfs::fuse {

// Answers a read call by calling `reply`, which must send the `data` at `offset` of `inode` at
// once. `device` is that of the mount.
//
// If the kernel has dropped the pages of the caller's buffer, the reply is a late store (see
// PageWatch), which ends in SIGBUS if another thread has loaded such a page again. So where /proc
// reveals the buffer, this function first stores the data to the buffer's current pages.
Task<Status> FillReadBuffer(CallingThread& request, PageCache& page_cache, dev_t device,
                            InodeId inode, uint64_t offset, const BytesList& data,
                            absl::FunctionRef<void()> reply);

}  // namespace epochfs::fuse
