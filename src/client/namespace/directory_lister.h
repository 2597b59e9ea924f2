#pragma once

#include "client/cache/inode_cache.h"
#include "client/client_types.h"

namespace epochfs {

using PartitionReader =
    absl::FunctionRef<Task<Result<pb::ReadDirectoryResponse>>(pb::ReadDirectoryRequest)>;

// Reads one page of a listing from each partition of a directory, and merges them by cookie.
// `splits` are finished ones that the caller already knows.
Task<Result<DirectoryPage>> ReadPartitionPages(const pb::ReadDirectoryRequest& request,
                                               std::vector<pb::DirectorySplit> splits,
                                               PartitionReader send_request);
// The same for a live directory.
Task<Result<DirectoryPage>> ReadDirectoryPage(ShardSessions& sessions, InodeCache& cache,
                                              pb::ReadDirectoryRequest request);

}  // namespace epochfs
