// The two decisions that lookup_history.h describes. Call each after LookupHistory::BeginLookup.
#pragma once

#include "client/client.h"
#include "fuse/cache/attributes.h"
#include "fuse/caller/calling_thread.h"
#include "fuse/names/directory_nodes.h"
#include "fuse/names/file_nodes.h"

namespace epochfs::fuse {

// Records a lookup's result for the thread's next requests. Returns the node for the reply, which
// may be an alias, or 0 if the name is missing or a directory.
Task<KernelNode> RecordLookupResult(CallingThread& request, Client& client, const FileNodes& nodes,
                                    const Result<pb::Attributes>& attributes);

// For a destination's lookup that has found `inode`. Returns whether it must give ENOENT.
Task<bool> ShouldHideDestination(CallingThread& request, Client& client,
                                 const ReportedAttributes& reported_attributes,
                                 const DirectoryNodes& nodes, InodeId inode);

}  // namespace epochfs::fuse
