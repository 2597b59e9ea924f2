#pragma once

#include <map>

#include "proto/quota.pb.h"
#include "proto/stored_inode.pb.h"
#include "shard/shard_context.h"

namespace epochfs {

// Returns nullopt if the directory is removed.
Task<Result<std::optional<pb::StoredInode>>> FetchDirectory(const ShardContext& shard,
                                                            uint64_t directory);

// Scans the inode tables, and compares each inode's quota with those of the directories that have
// its names. An inode whose quota is that of none of them moves to the quota of the first.
// No other assignment may run during AuditNextPage.
class AssignmentAudit {
 public:
  // If `required_quota_id` is not 0, the inodes with any other quota are ignored.
  AssignmentAudit(const ShardContext& shard, uint64_t required_quota_id)
      : shard_(shard), required_quota_id_(required_quota_id) {}

  bool is_complete() const { return shard_index_ >= shard_.map().shard_count(); }
  // Requires !is_complete(). It may be repeated after an error.
  Task<Status> AuditNextPage();

  bool has_moved_inodes() const { return has_moved_inodes_; }
  // By quota id: a name outside the quota, of a file that also has a name under it.
  const std::map<uint64_t, pb::Link>& outside_links() const { return outside_links_; }

 private:
  // By directory. The value is nullopt if the directory is removed.
  using DirectoryQuotas = std::map<uint64_t, std::optional<uint64_t>>;

  Task<Status> AuditInode(const pb::ReadAssignmentsResponse::Assignment& assignment,
                          const DirectoryQuotas& directory_quotas);

  const ShardContext& shard_;
  const uint64_t required_quota_id_;
  size_t shard_index_ = 0;
  uint64_t begin_inode_ = 0;
  uint64_t end_inode_ = UINT64_MAX;
  bool has_moved_inodes_ = false;
  std::map<uint64_t, pb::Link> outside_links_;
};

}  // namespace epochfs
