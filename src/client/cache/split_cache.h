#pragma once

#include <absl/container/flat_hash_map.h>

#include "protocol/directory_partition.h"

namespace epochfs {

// The splits of directories that this client has seen. It needs no grant: a split is never undone,
// and a partition answers a request for a name that it has given away with kMoved.
class SplitCache {
 public:
  // Ignores `splits` if it has newer ones of `partition`. May forget those of all other partitions.
  void StoreSplits(InodeId partition, const DirectorySplits& splits);
  // The result is valid until the next StoreSplits.
  const DirectorySplits& GetSplits(InodeId partition) const;
  // Returns the splits of all known partitions of `directory`.
  std::vector<pb::DirectorySplit> ListAllSplits(InodeId directory) const;
  // Returns the partition that held `name` last, which is `directory` itself unless it is split.
  InodeId FindPartition(InodeId directory, std::string_view name) const;

 private:
  absl::flat_hash_map<InodeId, DirectorySplits> splits_;
};

}  // namespace epochfs
