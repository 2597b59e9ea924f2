#include "metadata/files/lock_table.h"

#include "metadata/sessions/session_table.h"
#include "runtime/for_each.h"
#include "shard/keys.h"

namespace epochfs {
namespace {

using HeldLock = pb::StoredLocks::HeldLock;

// The keys are inode ids.
constexpr Partition kLockPartition{Table::kFileLock};
constexpr size_t kRemovalConcurrency = 256;

Result<pb::StoredLocks> GetLocks(Transaction& transaction, InodeId inode_id) {
  ASSIGN_OR_RETURN(auto locks,
                   GetMessage<pb::StoredLocks>(transaction, kLockPartition, EncodeKey(inode_id)));
  return std::move(locks).value_or(pb::StoredLocks());
}

// Validates `lock`, and extends a flock lock to the whole file.
Result<HeldLock> MakeHeldLock(InstanceId instance_id, const pb::FileLock& lock) {
  if (!pb::FileLock::Type_IsValid(lock.type()) ||
      (!lock.is_flock() && lock.begin() >= lock.end())) {
    return MakeError(ErrorCode::kInvalidArgument, "lock has type={} begin={} end={}",
                     static_cast<int>(lock.type()), lock.begin(), lock.end());
  }
  HeldLock held;
  held.set_instance_id(ToInteger(instance_id));
  *held.mutable_lock() = lock;
  if (lock.is_flock()) {
    held.mutable_lock()->set_begin(0);
    held.mutable_lock()->set_end(UINT64_MAX);
  }
  return held;
}

bool HaveSameOwner(const HeldLock& left, const HeldLock& right) {
  return left.instance_id() == right.instance_id() && left.lock().owner() == right.lock().owner() &&
         left.lock().is_flock() == right.lock().is_flock();
}

const HeldLock* FindConflictingLock(const pb::StoredLocks& locks, const HeldLock& requested) {
  const pb::FileLock& lock = requested.lock();
  if (lock.type() == pb::FileLock::UNLOCK) return nullptr;
  for (const HeldLock& held : locks.locks()) {
    const pb::FileLock& other = held.lock();
    if (other.is_flock() == lock.is_flock() && !HaveSameOwner(held, requested) &&
        other.begin() < lock.end() && lock.begin() < other.end() &&
        (other.type() == pb::FileLock::EXCLUSIVE || lock.type() == pb::FileLock::EXCLUSIVE)) {
      return &held;
    }
  }
  return nullptr;
}

// Splits the owner's locks of another type around `requested`, and merges those of its type.
pb::StoredLocks ApplyLock(const pb::StoredLocks& locks, const HeldLock& requested) {
  const pb::FileLock& lock = requested.lock();
  pb::StoredLocks result;
  const auto add_range = [&](const HeldLock& held, uint64_t begin, uint64_t end) {
    if (begin >= end) return;
    pb::FileLock& added = *(*result.add_locks() = held).mutable_lock();
    added.set_begin(begin);
    added.set_end(end);
  };
  uint64_t merged_begin = lock.begin();
  uint64_t merged_end = lock.end();
  for (const HeldLock& held : locks.locks()) {
    const pb::FileLock& other = held.lock();
    if (!HaveSameOwner(held, requested) || other.end() < lock.begin() ||
        lock.end() < other.begin()) {
      *result.add_locks() = held;
    } else if (other.type() == lock.type()) {
      merged_begin = std::min(merged_begin, other.begin());
      merged_end = std::max(merged_end, other.end());
    } else {
      add_range(held, other.begin(), lock.begin());
      add_range(held, lock.end(), other.end());
    }
  }
  if (lock.type() != pb::FileLock::UNLOCK) add_range(requested, merged_begin, merged_end);
  return result;
}

}  // namespace

Task<Status> LockTable::LoadLocks(SessionTable& sessions) {
  return ScanPartition(shard_.store, kLockPartition,
                       [&sessions](std::string_view key, std::string_view value) -> Status {
                         ASSIGN_OR_RETURN(const auto locks, ParseValue<pb::StoredLocks>(value));
                         for (const HeldLock& held : locks.locks()) {
                           Session& session =
                               *sessions.sessions().at(InstanceId{held.instance_id()});
                           session.locked_inodes.insert(InodeId{DecodeKey(key)});
                         }
                         return {};
                       });
}

Result<std::optional<HeldLock>> LockTable::FindConflict(Transaction& transaction,
                                                        InstanceId instance_id, InodeId inode_id,
                                                        const pb::FileLock& lock) {
  ASSIGN_OR_RETURN(const HeldLock requested, MakeHeldLock(instance_id, lock));
  ASSIGN_OR_RETURN(const pb::StoredLocks locks, GetLocks(transaction, inode_id));
  const HeldLock* held = FindConflictingLock(locks, requested);
  if (held == nullptr) return std::nullopt;
  return *held;
}

Status LockTable::SetLock(Transaction& transaction, Session& session, InodeId inode_id,
                          const pb::FileLock& lock) {
  ASSIGN_OR_RETURN(const HeldLock requested, MakeHeldLock(session.instance_id(), lock));
  ASSIGN_OR_RETURN(const pb::StoredLocks old_locks, GetLocks(transaction, inode_id));
  if (const HeldLock* held = FindConflictingLock(old_locks, requested)) {
    return MakeError(ErrorCode::kWouldBlock, "instance_id={} holds a conflicting lock on inode={}",
                     held->instance_id(), inode_id);
  }
  const pb::StoredLocks new_locks = ApplyLock(old_locks, requested);
  const bool is_new_file =
      lock.type() != pb::FileLock::UNLOCK && !session.locked_inodes.contains(inode_id);
  if (new_locks.locks_size() > kMaxLocksPerFile ||
      (is_new_file && session.locked_inodes.size() >= kMaxLockedFilesPerSession)) {
    return MakeError(ErrorCode::kTooManyLocks,
                     "a lock on inode={} would exceed {} locks per file or {} files per session",
                     inode_id, kMaxLocksPerFile, kMaxLockedFilesPerSession);
  }
  StoreLocks(transaction, session, inode_id, new_locks);
  return {};
}

Task<Status> LockTable::RemoveSessionLocks(Session& session) {
  const std::vector inode_ids(session.locked_inodes.begin(), session.locked_inodes.end());
  const auto remove_locks = [&](InodeId inode_id) -> Task<Status> {
    co_return co_await shard_.store.Execute([&](Transaction& transaction) -> Status {
      ASSIGN_OR_RETURN(const pb::StoredLocks locks, GetLocks(transaction, inode_id));
      pb::StoredLocks remaining;
      for (const HeldLock& held : locks.locks()) {
        if (InstanceId{held.instance_id()} != session.instance_id()) *remaining.add_locks() = held;
      }
      StoreLocks(transaction, session, inode_id, remaining);
      return {};
    });
  };
  co_return co_await ForEachConcurrently(inode_ids, kRemovalConcurrency, remove_locks);
}

void LockTable::StoreLocks(Transaction& transaction, Session& session, InodeId inode_id,
                           const pb::StoredLocks& locks) {
  if (locks.locks().empty()) {
    transaction.Delete(kLockPartition, EncodeKey(inode_id));
  } else {
    PutMessage(transaction, kLockPartition, EncodeKey(inode_id), locks);
  }
  const bool has_lock = std::ranges::any_of(locks.locks(), [&](const HeldLock& held) {
    return InstanceId{held.instance_id()} == session.instance_id();
  });
  transaction.OnCommit([this, &session, inode_id, has_lock] {
    if (has_lock) {
      session.locked_inodes.insert(inode_id);
    } else {
      session.locked_inodes.erase(inode_id);
    }
    GetChangeCondition(inode_id).NotifyAll();
  });
}

}  // namespace epochfs
