#pragma once

#include <map>
#include <vector>

#include "shard/shard_context.h"

namespace epochfs {

// One pass that moves a directory tree to another quota while clients use it. A directory is
// assigned before it is listed, so a new entry either is listed or inherits the new quota. Only a
// rename can hide an entry; the shards count those, and the caller then makes another pass.
class TreeAssigner {
 public:
  TreeAssigner(const ShardContext& shard, uint64_t old_quota_id, uint64_t new_quota_id)
      : shard_(shard), old_quota_id_(old_quota_id), new_quota_id_(new_quota_id) {}

  // Returns the outermost quotas nested in the tree, which it does not enter.
  Task<Result<std::vector<uint64_t>>> AssignTree(InodeId root);

 private:
  // Inodes, each with the cookie up to which a partition must have received its entries.
  using InodeCookies = std::map<uint64_t, uint64_t>;

  Task<Status> AssignInodes(InodeCookies inodes);
  Task<Status> VisitDirectory(uint64_t directory, uint64_t min_received_cookie);

  const ShardContext& shard_;
  const uint64_t old_quota_id_;
  const uint64_t new_quota_id_;
  InodeCookies unvisited_directories_;
  std::vector<uint64_t> nested_quota_ids_;
};

}  // namespace epochfs
