#pragma once

#include <map>
#include <set>

#include "shard/shard_context.h"

namespace epochfs {

// Moves a directory tree to another quota while clients use it. A directory is
// assigned before it is listed, so a new entry either is listed or inherits the new quota. Only a
// rename can hide an entry; the shards count those, and the caller then makes another pass.
class TreeAssigner {
 public:
  TreeAssigner(const ShardContext& shard, uint64_t old_quota_id, uint64_t new_quota_id)
      : shard_(shard), old_quota_id_(old_quota_id), new_quota_id_(new_quota_id) {}

  // Set `is_partly_assigned` if any pass has started before. An assigned directory may then hold
  // unassigned inodes, and its renames are not counted, so the pass also scans the inode tables.
  Task<Status> RunPass(InodeId root, bool is_partly_assigned);
  // The outermost quotas nested in the tree, which a pass does not enter.
  const std::set<uint64_t>& nested_quota_ids() const { return nested_quota_ids_; }

 private:
  // Inodes, each with the cookie up to which a partition must have received its entries.
  using InodeCookies = std::map<uint64_t, uint64_t>;

  // Calls AssignInodes for every existing inode that has `quota_id`.
  Task<Status> ScanShards(uint64_t quota_id);
  Task<Status> AssignInodes(InodeCookies inodes, uint64_t required_quota_id = 0);
  Task<Status> VisitDirectory(uint64_t directory, uint64_t min_received_cookie);

  const ShardContext& shard_;
  const uint64_t old_quota_id_;
  const uint64_t new_quota_id_;
  InodeCookies unvisited_directories_;
  std::set<uint64_t> nested_quota_ids_;
};

}  // namespace epochfs
