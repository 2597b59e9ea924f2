// Gives ENOENT instead of ESTALE to a call such as `chmod` that has lost its inode twice.
//
// The kernel restarts a call only once, and it has checked the caller's rights for the removed
// inode, so the mount must not change another one. But if the name was missing at some time after
// the call's lookup, ENOENT is what that lookup would have returned then.
#pragma once

#include "client/client.h"
#include "fuse/caller/calling_thread.h"

namespace epochfs::fuse {

// Call after each setattr by path that finds `inode` deleted. Fails with kNotFound only if `call`
// cannot restart again, and the name of its last lookup has certainly been missing since.
Task<Status> CheckNameOfDeletedInode(CallingThread& request, Client& client, InodeId inode,
                                     const SystemCall& call);

}  // namespace epochfs::fuse
