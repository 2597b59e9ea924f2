// The requests on `.snapshots` and the nodes below it. Nothing there changes, so the kernel caches
// names and pages. It caches no attributes, and therefore learns of a deletion before each use.
#pragma once

#include "fuse/ops/request.h"

namespace epochfs::fuse {

// Call after binding all other handlers.
void InterceptSnapshotRequests(fuse_lowlevel_ops& operations);

// For a lookup of kSnapshotListName that has found no entry. Returns false, without a reply, if
// `parent` has no snapshot list or the caller is about to create that name.
Task<Result<bool>> TryReplyWithSnapshotList(Request& request, KernelNode parent);

}  // namespace epochfs::fuse
