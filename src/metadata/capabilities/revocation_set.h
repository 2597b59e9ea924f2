#pragma once

#include <optional>
#include <span>
#include <vector>

#include "metadata/capabilities/capability_table.h"

namespace epochfs {

// Revokes the grants that conflict with one request. In each run of its transaction body, the
// request names everything that it changes and then checks once, so the revocations overlap:
//   revocations.RevokeEntry(parent_id, name);
//   revocations.RevokeReaders(inode_id);
//   RETURN_IF_ERROR(revocations.CheckReleased(transaction));
// Whatever had a conflict is not granted again until this object is destroyed, so the request
// cannot starve. The object must therefore outlive ShardStore::Execute.
class RevocationSet {
 public:
  // The requester needs no session on this shard. `exempt_inodes` must outlive this object.
  explicit RevocationSet(CapabilityTable& table, InstanceId requester_id = {},
                         std::span<const uint64_t> exempt_inodes = {})
      : table_(table), requester_id_(requester_id), exempt_inodes_(exempt_inodes) {}
  RevocationSet(const RevocationSet&) = delete;
  RevocationSet& operator=(const RevocationSet&) = delete;
  ~RevocationSet();

  // For adding, replacing or removing an entry. Includes RevokeDirectoryAttributes.
  void RevokeEntry(InodeId directory_id, std::string_view name);
  // For a change of a directory's times, size or link count.
  void RevokeDirectoryAttributes(InodeId directory_id);
  // For a change of a directory's existence, mode, owner, parent or xattr_count. Includes
  // RevokeDirectoryAttributes.
  void RevokeDirectoryPermissions(InodeId directory_id);
  // For any change of a non-directory.
  void RevokeReaders(InodeId inode_id);
  // Closes the streams of other clients, for a change of a file's size or times.
  void RevokeWriters(InodeId inode_id);
  // Closes another client's exclusive stream, so that the stored size and extents are current.
  void RevokeExclusiveWriter(InodeId inode_id);

  // Fails with kRetry until the grants revoked since the previous call have ended.
  Status CheckReleased(Transaction& transaction);
  // Fails with kRetry until the file's stored attributes include each write that returned before
  // this request. Closes another client's exclusive stream, but lets a page stream only commit:
  // dropping pages loses the data of direct I/O into them.
  Status CheckWritesCommitted(Transaction& transaction, InodeId inode_id);
  // Fails with kRetry while another request waits in RevokeWriters or RevokeExclusiveWriter.
  Status CheckStreamsUnblocked(Transaction& transaction, InodeId inode_id);

  InstanceId requester_id() const { return requester_id_; }
  std::span<const uint64_t> exempt_inodes() const { return exempt_inodes_; }

 private:
  bool IsConflicting(const HeldGrant& grant) const;
  bool HasBlocked(const GrantKey& key) const;
  CapabilityTable::Resource* FindBlockedResource(const GrantKey& key) const;
  // Each returns whether a connected session has a conflicting grant.
  bool RevokeCacheGrants(GrantKey key);
  bool RevokeConflicts(GrantKey key);
  Task<> WaitForReleases(std::vector<GrantKey> keys);
  Task<> WaitUntilUnblocked(GrantKey key);
  HeldGrant* FindUnrevokedPageStream(InodeId inode_id) const;
  Task<> RequestCommit(InodeId inode_id);

  CapabilityTable& table_;
  InstanceId requester_id_;
  std::span<const uint64_t> exempt_inodes_;
  std::vector<GrantKey> blocked_keys_;
  std::vector<GrantKey> conflicting_keys_;
  InodeId committed_inode_id_{};  // Of the last RequestCommit that was answered.
  // A grant of the shard's earlier writers that may conflict.
  std::optional<GrantKey> inherited_conflict_;
};

}  // namespace epochfs
