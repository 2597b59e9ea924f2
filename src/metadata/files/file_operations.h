// The parts of namespace operations that concern the content of regular files.
#pragma once

#include "metadata/sessions/request_executor.h"
#include "proto/stored_inode.pb.h"

namespace epochfs {

class DeletionQueue;
class ExtentPurger;
class FileCompactor;
class OrphanTable;
class PoolUsageCache;
class QuotaAdmission;
class StreamTable;

class FileOperations {
 public:
  FileOperations(const Keyring& keyring, CapabilityTable& capabilities, StreamTable& streams,
                 OrphanTable& orphans, DeletionQueue& deletions, FileCompactor& compactor,
                 ExtentPurger& purger, PoolUsageCache& pool_usage)
      : keyring_(keyring),
        capabilities_(capabilities),
        streams_(streams),
        orphans_(orphans),
        deletions_(deletions),
        compactor_(compactor),
        purger_(purger),
        pool_usage_(pool_usage) {}

  // Stores the new regular file `inode` with InodeTable::Store, and fills entry.state, stream and
  // write_token of `response`. The caller does not call DescribeInode. A file without a link is
  // deleted once it is not in use.
  Status CreateFile(Transaction& transaction, RequestContext& request, pb::StoredInode& inode,
                    bool should_open_stream, pb::EntryResponse& response);

  // Checks the pool and the quota for pb::Allocation. The caller revokes the other writers first.
  Status CheckAllocation(Transaction& transaction, InstanceId instance_id,
                         const pb::StoredInode& inode, const pb::Allocation& allocation,
                         QuotaAdmission& admission);
  // For a chown. Fails with kBusy if the requester's stream would be under the wrong user's quota.
  Status CheckStreamQuota(Transaction& transaction, InstanceId instance_id,
                          const pb::StoredInode& inode, uint32_t new_uid);
  // Applies the size, hole and allocation of `changes`, if any, to the regular file `inode`. The
  // caller revokes its readers and writers first, and afterwards sets its times and stores it.
  Status ChangeContent(Transaction& transaction, pb::StoredInode& inode,
                       const pb::AttributeChanges& changes);

  // Replaces InodeTable::Store for a non-directory whose link_count has become 0. Increments the
  // version, and deletes the inode and its content once no client has it open. Fails only with
  // kRetry.
  Status HandleLastUnlink(Transaction& transaction, pb::StoredInode& inode);
  // Keeps a file that was created without a name beyond its last close. The caller stores `inode`.
  void HandleFirstLink(Transaction& transaction, pb::StoredInode& inode);

  std::string IssueWriteToken(InstanceId instance_id, InodeId inode_id) const;
  // Succeeds if `write_token` was issued to the requester for the file or, if it is empty, the
  // requester's credentials allow writing.
  Status CheckWriteAccess(const RequestContext& request, const pb::Attributes& attributes,
                          std::string_view write_token) const;

 private:
  const Keyring& keyring_;
  CapabilityTable& capabilities_;
  StreamTable& streams_;
  OrphanTable& orphans_;
  DeletionQueue& deletions_;
  FileCompactor& compactor_;
  ExtentPurger& purger_;
  PoolUsageCache& pool_usage_;
};

}  // namespace epochfs
