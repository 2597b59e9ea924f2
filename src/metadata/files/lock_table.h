#pragma once

#include <array>

#include "metadata/sessions/session.h"
#include "proto/stored_file.pb.h"
#include "shard/shard_context.h"

namespace epochfs {

class SessionTable;

inline constexpr int kMaxLocksPerFile = 8192;
inline constexpr size_t kMaxLockedFilesPerSession = 65536;

// The journaled flock and fcntl locks of one shard's files.
class LockTable {
 public:
  explicit LockTable(const ShardContext& shard) : shard_(shard) {}

  // Restores Session::locked_inodes of the loaded `sessions`.
  Task<Status> LoadLocks(SessionTable& sessions);

  // Returns a lock of another owner that conflicts with `lock`, if any.
  static Result<std::optional<pb::StoredLocks::HeldLock>> FindConflict(Transaction& transaction,
                                                                       InstanceId instance_id,
                                                                       InodeId inode_id,
                                                                       const pb::FileLock& lock);
  // Replaces the owner's locks in the range of `lock`. Fails with kWouldBlock or kTooManyLocks.
  Status SetLock(Transaction& transaction, Session& session, InodeId inode_id,
                 const pb::FileLock& lock);
  Task<Status> RemoveSessionLocks(Session& session);

  // Notified when the locks of the file change, and spuriously.
  Condition& GetChangeCondition(InodeId inode_id) {
    return change_conditions_[ToInteger(inode_id) % change_conditions_.size()];
  }

 private:
  void StoreLocks(Transaction& transaction, Session& session, InodeId inode_id,
                  const pb::StoredLocks& locks);

  const ShardContext& shard_;
  std::array<Condition, 251> change_conditions_;
};

}  // namespace epochfs
