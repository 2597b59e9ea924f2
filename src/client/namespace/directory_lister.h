#pragma once

#include "client/cache/inode_cache.h"
#include "client/client_types.h"

namespace epochfs {

using PartitionReader =
    absl::FunctionRef<Task<Result<pb::ReadDirectoryResponse>>(pb::ReadDirectoryRequest)>;
using PageShares = absl::flat_hash_map<InodeId, uint32_t>;  // Entry counts, by partition.

// Divides `entry_count` among `partition` and its known descendants as their splits divided the
// names. A page ends where its first partition does, so with equal shares it would discard entries
// of the small ones.
PageShares DividePage(const SplitCache& splits, InodeId partition, uint32_t entry_count);

// Reads one page of a listing from each partition of a directory, and merges them by cookie.
// `splits` are finished ones that the caller already knows.
Task<Result<DirectoryPage>> ReadPartitionPages(const pb::ReadDirectoryRequest& request,
                                               std::vector<pb::DirectorySplit> splits,
                                               PartitionReader send_request);
// The same for a live directory.
Task<Result<DirectoryPage>> ReadDirectoryPage(ShardSessions& sessions, InodeCache& cache,
                                              pb::ReadDirectoryRequest request);

}  // namespace epochfs
