#pragma once

#include "client/cache/inode_cache.h"
#include "client/client_types.h"

namespace epochfs {

// Reads one page of a listing from each partition of a directory, and merges them by cookie.
Task<Result<DirectoryPage>> ReadDirectoryPage(ShardSessions& sessions, InodeCache& cache,
                                              pb::ReadDirectoryRequest request);

}  // namespace epochfs
