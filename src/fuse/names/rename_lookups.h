// The two decisions that lookup_history.h describes. Call each during the lookup of a name that
// directly follows the thread's lookup of another one.
#pragma once

#include "client/client.h"
#include "fuse/cache/attributes.h"
#include "fuse/caller/calling_thread.h"
#include "fuse/names/directory_nodes.h"

namespace epochfs::fuse {

// For a lookup that has found the same file as the previous one.
Task<bool> NeedsAlias(CallingThread& request, Client& client);

// For a lookup that has found `inode`. Returns whether it must give ENOENT.
Task<bool> ShouldHideDestination(CallingThread& request, Client& client,
                                 const ReportedAttributes& reported_attributes,
                                 const DirectoryNodes& nodes, InodeId inode);

}  // namespace epochfs::fuse
