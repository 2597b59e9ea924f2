// A file is poisoned if an eviction ends both a page grant and an exclusive lock of one client on
// it. Stores that the lock protected may then be lost, although the program has reported success,
// and the file's other users would continue from the earlier content. So reads, writes, locks and
// opens fail until no client has the file open or locked. The next opener is its only user, and
// can recover as after a crash of all users. See journal/lost-locks.md.
//
// Invariant: nobody has a stream or CAPABILITY_READ on a poisoned file, other than the evicted
// client. So every such call reaches the shard.
#pragma once

#include "metadata/locks/close_checks.h"
#include "metadata/locks/lock_table.h"
#include "metadata/tables/inode_table.h"

namespace epochfs {

// Fails with kIo.
Status CheckNotPoisoned(const pb::StoredInode& inode);

class PoisonedFiles {
 public:
  PoisonedFiles(const ShardContext& shard, InodeTable& inodes, CapabilityTable& capabilities,
                SessionTable& sessions, LockTable& locks)
      : shard_(shard),
        inodes_(inodes),
        capabilities_(capabilities),
        sessions_(sessions),
        locks_(locks) {}

  // Call it before the streams of the evicted `session` end. It needs feature level 2.
  Task<Status> PoisonFiles(Session& session);

  CloseChecks MakeCloseChecks() {
    return {shard_.runtime, sessions_, capabilities_.holder_checks()};
  }
  // Fails with kIo if `inode` is poisoned and still has a user. Otherwise clears and stores it.
  Status AdmitOpen(Transaction& transaction, CloseChecks& checks, pb::StoredInode& inode);

 private:
  Status PoisonIfLocked(Transaction& transaction, InstanceId instance_id, InodeId inode_id);

  const ShardContext& shard_;
  InodeTable& inodes_;
  CapabilityTable& capabilities_;
  SessionTable& sessions_;
  LockTable& locks_;
};

}  // namespace epochfs
