#pragma once

#include <absl/container/flat_hash_set.h>

#include <map>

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
  // By directory, a name of one of the tree's files with several links. It may be outside the tree.
  const std::map<uint64_t, std::string>& link_names() const { return link_names_; }
  // Moves those files that a pass has left in another quota. Requires that no link is outside.
  Task<Status> AssignForeignFiles();
  // Moves the old quota's unlinked files whose last directory satisfies `is_in_tree`.
  Task<Status> AssignOrphans(std::function<Task<Result<bool>>(uint64_t directory)> is_in_tree);

 private:
  // Inodes, each with the cookie up to which a partition must have received its entries.
  using InodeCookies = std::map<uint64_t, uint64_t>;

  std::vector<ShardId> ListShardIds() const;
  // Calls AssignInodes for every existing inode that has `quota_id`.
  Task<Status> ScanShards(uint64_t quota_id);
  Task<Status> AssignInodes(InodeCookies inodes, uint64_t required_quota_id = 0);
  Task<Status> VisitDirectory(uint64_t directory, uint64_t min_received_cookie);

  const ShardContext& shard_;
  const uint64_t old_quota_id_;
  const uint64_t new_quota_id_;
  InodeCookies unvisited_directories_;
  absl::flat_hash_set<uint64_t> linked_files_;  // Those whose links this pass has read.
  std::map<uint64_t, std::string> link_names_;
  InodeCookies foreign_files_;
  bool should_move_foreign_files_ = false;
};

}  // namespace epochfs
