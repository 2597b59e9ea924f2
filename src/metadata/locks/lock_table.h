#pragma once

#include <absl/container/btree_set.h>

#include <array>

#include "metadata/locks/lock_rules.h"
#include "metadata/sessions/session.h"
#include "shard/shard_context.h"

namespace epochfs {

class SessionTable;

inline constexpr size_t kMaxLockedFilesPerSession = 65536;
inline constexpr size_t kMaxFilesWithExpiredLocks = 65536;
inline constexpr Duration kMaxExpiredLockAge = 24h;

// The journaled flock and fcntl locks of one shard's files.
// Invariant: no lock has conflicted with an expired lock since that was granted.
class LockTable {
 public:
  explicit LockTable(const ShardContext& shard) : shard_(shard) {}

  // Restores Session::locked_inodes of the loaded `sessions`.
  Task<Status> LoadLocks(SessionTable& sessions);
  // Deletes the oldest expired locks beyond the limits.
  Task<> Run();

  static Result<pb::StoredLocks> GetLocks(Transaction& transaction, InodeId inode_id);
  // Returns a lock of another owner that conflicts with `lock`, if any.
  static Result<std::optional<HeldLock>> FindConflict(Transaction& transaction,
                                                      InstanceId instance_id, InodeId inode_id,
                                                      const pb::FileLock& lock);
  // The same for a client, which may act on the absence of a lock. So if there is none, it deletes
  // the conflicting expired locks.
  Result<std::optional<HeldLock>> TestLock(Transaction& transaction, InstanceId instance_id,
                                           InodeId inode_id, const pb::FileLock& lock);
  // Replaces the owner's locks in the range of `lock`. Fails with kWouldBlock or kTooManyLocks.
  Status SetLock(Transaction& transaction, Session& session, InodeId inode_id,
                 const pb::FileLock& lock);
  // Fails with kBusy while an evicted instance of `request` still has a lock on the file.
  Status ReclaimLocks(Transaction& transaction, Session& session,
                      const pb::ReclaimLocksRequest& request);
  Status DeleteExpiredLocks(Transaction& transaction, InodeId inode_id,
                            int64_t max_expiry_time_ns = INT64_MAX);
  // From feature level 2 on, those of an evicted session remain as expired locks.
  Task<Status> RemoveSessionLocks(Session& session);

  // Notified when the locks of the file change, and spuriously.
  Condition& GetChangeCondition(InodeId inode_id) {
    return change_conditions_[ToInteger(inode_id) % change_conditions_.size()];
  }

 private:
  // `session` may be null if only the expired locks have changed.
  void StoreLocks(Transaction& transaction, Session* session, InodeId inode_id,
                  const pb::StoredLocks& locks);
  void UpdateExpiryIndex(InodeId inode_id, std::optional<int64_t> first_expiry_time_ns);

  const ShardContext& shard_;
  std::array<Condition, 251> change_conditions_;
  // The expiry time of each file's oldest expired lock.
  absl::btree_map<InodeId, int64_t> expiry_times_ns_;
  absl::btree_set<std::pair<int64_t, InodeId>> files_by_expiry_time_;
};

}  // namespace epochfs
