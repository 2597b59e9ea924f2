#pragma once

#include <absl/container/inlined_vector.h>

#include "metadata/capabilities/revocation_set.h"
#include "metadata/tables/cookie_collisions.h"
#include "metadata/tables/inode_table.h"
#include "metadata/tables/listing_cache.h"
#include "proto/cross_shard.pb.h"

namespace epochfs {

class FileOperations;

// Returns the locks that keep `steps` applicable. They refer to the names in `steps`.
absl::InlinedVector<NamespaceLock, 8> ListLocks(const pb::ShardSteps& steps);
int32_t SumRenamedSubdirectoryDeltas(const pb::ShardSteps& steps);

// Executes one shard's steps, for a coordinator and for a participant alike.
class StepExecutor {
 public:
  using NewInodeWriter = absl::FunctionRef<Status(Transaction&, pb::StoredInode&)>;

  StepExecutor(InodeTable& inodes, FileOperations& files, ListingCache& listings,
               CookieCollisions& collisions)
      : inodes_(inodes), files_(files), listings_(listings), collisions_(collisions) {}

  // Fails with kRetry until no lock and no grant conflicts with `steps`, and with kNoSpace if
  // a new name has the cookie of too many others.
  Status ResolveConflicts(Transaction& transaction, const pb::ShardSteps& steps,
                          RevocationSet& revocations);
  // Fails with kVersionMismatch if the state differs from what the plan read, or with kMoved.
  Status CheckRequirements(Transaction& transaction, const pb::ShardSteps& steps);
  // Makes the changes at record.time_ns(), and adds the changed inodes to `record`. Waits for no
  // lock and no grant.
  Status Apply(Transaction& transaction, pb::ShardSteps& steps, pb::FeedRecord& record,
               NewInodeWriter write_new_inode = WriteNewInode);

  static Status WriteNewInode(Transaction& transaction, pb::StoredInode& inode);

 private:
  Status ChangeInode(Transaction& transaction, const pb::InodeStep& step, pb::FeedRecord& record);
  Status ChangeEntries(Transaction& transaction, const pb::ShardSteps& steps,
                       pb::FeedRecord& record);

  InodeTable& inodes_;
  FileOperations& files_;
  ListingCache& listings_;
  CookieCollisions& collisions_;
};

}  // namespace epochfs
