#include "metadata/locks/lock_table.h"

#include "metadata/sessions/session_table.h"
#include "runtime/for_each.h"
#include "shard/keys.h"

namespace epochfs {
namespace {

// The keys are inode ids.
constexpr Partition kLockPartition{Table::kFileLock};
constexpr size_t kRemovalConcurrency = 256;
constexpr Duration kExpiredLockScanInterval = 1min;

std::optional<int64_t> GetFirstExpiryTimeNs(const pb::StoredLocks& locks) {
  if (locks.expired_locks().empty()) return std::nullopt;
  return locks.expired_locks(0).expiry_time_ns();
}

Status CheckLockLimits(const Session& session, InodeId inode_id, const pb::StoredLocks& locks,
                       bool is_unlock) {
  const bool is_new_file = !is_unlock && !session.locked_inodes.contains(inode_id);
  if (locks.locks_size() > kMaxLocksPerFile ||
      (is_new_file && session.locked_inodes.size() >= kMaxLockedFilesPerSession)) {
    return MakeError(ErrorCode::kTooManyLocks,
                     "a lock on inode={} would exceed {} locks per file or {} files per session",
                     inode_id, kMaxLocksPerFile, kMaxLockedFilesPerSession);
  }
  return {};
}

}  // namespace

Task<Status> LockTable::LoadLocks(SessionTable& sessions) {
  return ScanPartition(
      shard_.store, kLockPartition,
      [this, &sessions](std::string_view key, std::string_view value) -> Status {
        const InodeId inode_id{DecodeKey(key)};
        ASSIGN_OR_RETURN(const auto locks, ParseValue<pb::StoredLocks>(value));
        for (const HeldLock& held : locks.locks())
          sessions.sessions().at(InstanceId{held.instance_id()})->locked_inodes.insert(inode_id);
        UpdateExpiryIndex(inode_id, GetFirstExpiryTimeNs(locks));
        return {};
      });
}

Task<> LockTable::Run() {
  while (true) {
    co_await shard_.runtime.Sleep(kExpiredLockScanInterval);
    const int64_t max_time_ns = shard_.runtime.GetWallTimeNs() - kMaxExpiredLockAge.count();
    std::vector<std::pair<InodeId, int64_t>> deletions;
    for (const auto& [time_ns, inode_id] : files_by_expiry_time_) {
      const bool is_excess = expiry_times_ns_.size() - deletions.size() > kMaxFilesWithExpiredLocks;
      if (!is_excess && time_ns > max_time_ns) break;
      deletions.emplace_back(inode_id, is_excess ? INT64_MAX : max_time_ns);
    }
    const Status status = co_await ForEachConcurrently(
        deletions, kRemovalConcurrency, [this](const auto& deletion) -> Task<Status> {
          co_return co_await shard_.store.Execute([&](Transaction& transaction) {
            return DeleteExpiredLocks(transaction, deletion.first, deletion.second);
          });
        });
    if (!status) {
      LOG(kWarning, "shard={} cannot delete expired locks: {}", shard_.shard_id,
          status.error().message);
    }
  }
}

Result<pb::StoredLocks> LockTable::GetLocks(Transaction& transaction, InodeId inode_id) {
  ASSIGN_OR_RETURN(auto locks,
                   GetMessage<pb::StoredLocks>(transaction, kLockPartition, EncodeKey(inode_id)));
  return std::move(locks).value_or(pb::StoredLocks());
}

Result<std::optional<HeldLock>> LockTable::FindConflict(Transaction& transaction,
                                                        InstanceId instance_id, InodeId inode_id,
                                                        const pb::FileLock& lock) {
  ASSIGN_OR_RETURN(const HeldLock requested, MakeHeldLock(instance_id, lock));
  ASSIGN_OR_RETURN(const pb::StoredLocks locks, GetLocks(transaction, inode_id));
  if (const HeldLock* held = FindConflictingLock(locks, requested)) return *held;
  return std::nullopt;
}

Result<std::optional<HeldLock>> LockTable::TestLock(Transaction& transaction,
                                                    InstanceId instance_id, InodeId inode_id,
                                                    const pb::FileLock& lock) {
  ASSIGN_OR_RETURN(const HeldLock requested, MakeHeldLock(instance_id, lock));
  ASSIGN_OR_RETURN(pb::StoredLocks locks, GetLocks(transaction, inode_id));
  if (const HeldLock* held = FindConflictingLock(locks, requested)) return *held;
  if (RemoveConflictingExpiredLocks(requested, locks))
    StoreLocks(transaction, /*session=*/nullptr, inode_id, locks);
  return std::nullopt;
}

Status LockTable::SetLock(Transaction& transaction, Session& session, InodeId inode_id,
                          const pb::FileLock& lock) {
  ASSIGN_OR_RETURN(const HeldLock requested, MakeHeldLock(session.instance_id(), lock));
  ASSIGN_OR_RETURN(pb::StoredLocks locks, GetLocks(transaction, inode_id));
  if (const HeldLock* held = FindConflictingLock(locks, requested)) {
    return MakeError(ErrorCode::kWouldBlock, "instance_id={} holds a conflicting lock on inode={}",
                     held->instance_id(), inode_id);
  }
  RemoveConflictingExpiredLocks(requested, locks);
  ApplyLock(requested, locks);
  RETURN_IF_ERROR(CheckLockLimits(session, inode_id, locks, lock.type() == pb::FileLock::UNLOCK));
  StoreLocks(transaction, &session, inode_id, locks);
  return {};
}

Status LockTable::ReclaimLocks(Transaction& transaction, Session& session,
                               const pb::ReclaimLocksRequest& request) {
  const InodeId inode_id{request.inode()};
  if (request.locks_size() > kMaxLocksPerFile) {
    return MakeError(ErrorCode::kTooManyLocks, "locks has {} elements; the limit is {}",
                     request.locks_size(), kMaxLocksPerFile);
  }
  ASSIGN_OR_RETURN(pb::StoredLocks locks, GetLocks(transaction, inode_id));
  for (const HeldLock& held : locks.locks()) {
    if (std::ranges::count(request.evicted_instance_ids(), held.instance_id()) == 0) continue;
    return MakeError(ErrorCode::kBusy, "instance_id={} still has a lock on inode={}",
                     held.instance_id(), inode_id);
  }
  RETURN_IF_ERROR(
      CheckFeatureLevel(shard_.feature_level(), FeatureLevel::kLevel2, "reclaiming a lock"));
  RETURN_IF_ERROR(epochfs::ReclaimLocks(session.instance_id(), request, locks));
  RETURN_IF_ERROR(CheckLockLimits(session, inode_id, locks, /*is_unlock=*/false));
  transaction.OnCommit([this] { shard_.runtime.ReachTracePoint("lock.reclaimed"); });
  StoreLocks(transaction, &session, inode_id, locks);
  return {};
}

Status LockTable::DeleteExpiredLocks(Transaction& transaction, InodeId inode_id,
                                     int64_t max_expiry_time_ns) {
  ASSIGN_OR_RETURN(pb::StoredLocks locks, GetLocks(transaction, inode_id));
  auto& expired_locks = *locks.mutable_expired_locks();
  expired_locks.erase(expired_locks.begin(),
                      std::ranges::find_if(expired_locks, [&](const HeldLock& expired) {
                        return expired.expiry_time_ns() > max_expiry_time_ns;
                      }));
  StoreLocks(transaction, /*session=*/nullptr, inode_id, locks);
  return {};
}

Task<Status> LockTable::RemoveSessionLocks(Session& session) {
  const std::vector inode_ids(session.locked_inodes.begin(), session.locked_inodes.end());
  const bool should_keep = session.is_evicted && shard_.feature_level() >= FeatureLevel::kLevel2;
  const auto remove_locks = [&](InodeId inode_id) -> Task<Status> {
    co_return co_await shard_.store.Execute([&](Transaction& transaction) -> Status {
      ASSIGN_OR_RETURN(pb::StoredLocks locks, GetLocks(transaction, inode_id));
      EndLocks(session.instance_id(),
               should_keep ? std::optional(shard_.runtime.GetWallTimeNs()) : std::nullopt, locks);
      StoreLocks(transaction, &session, inode_id, locks);
      return {};
    });
  };
  co_return co_await ForEachConcurrently(inode_ids, kRemovalConcurrency, remove_locks);
}

void LockTable::StoreLocks(Transaction& transaction, Session* session, InodeId inode_id,
                           const pb::StoredLocks& locks) {
  if (locks.locks().empty() && locks.expired_locks().empty()) {
    transaction.Delete(kLockPartition, EncodeKey(inode_id));
  } else {
    PutMessage(transaction, kLockPartition, EncodeKey(inode_id), locks);
  }
  const bool has_lock =
      session != nullptr && std::ranges::count(locks.locks(), ToInteger(session->instance_id()),
                                               &HeldLock::instance_id) > 0;
  transaction.OnCommit([this, session, inode_id, has_lock, time_ns = GetFirstExpiryTimeNs(locks)] {
    if (has_lock) {
      session->locked_inodes.insert(inode_id);
    } else if (session != nullptr) {
      session->locked_inodes.erase(inode_id);
    }
    UpdateExpiryIndex(inode_id, time_ns);
    GetChangeCondition(inode_id).NotifyAll();
  });
}

void LockTable::UpdateExpiryIndex(InodeId inode_id, std::optional<int64_t> first_expiry_time_ns) {
  if (const auto entry = expiry_times_ns_.extract(inode_id))
    files_by_expiry_time_.erase({entry.mapped(), inode_id});
  if (!first_expiry_time_ns) return;
  expiry_times_ns_[inode_id] = *first_expiry_time_ns;
  files_by_expiry_time_.emplace(*first_expiry_time_ns, inode_id);
}

}  // namespace epochfs
