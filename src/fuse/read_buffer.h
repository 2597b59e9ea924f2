#pragma once

#include "fuse/request.h"

namespace epochfs::fuse {

// Call before the reply to a read call, with the `data` at `offset` of `inode`.
//
// The kernel pins the pages of the caller's buffer before it sends the request. If the buffer is in
// a shared mapping whose pages are dropped meanwhile, the reply fills pages that no longer belong
// to their file. Pinning makes them dirty, so a writeback always precedes that. This function then
// copies the data to the buffer's current pages, which requires ptrace access to the caller.
Task<Status> FillReadBuffer(Request& request, InodeId inode, uint64_t offset,
                            const BytesList& data);

}  // namespace epochfs::fuse
