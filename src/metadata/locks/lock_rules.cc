#include "metadata/locks/lock_rules.h"

#include <boost/icl/interval_set.hpp>

namespace epochfs {
namespace {

using RangeSet = boost::icl::interval_set<uint64_t>;

RangeSet::interval_type GetRange(const pb::FileLock& lock) {
  return RangeSet::interval_type::right_open(lock.begin(), lock.end());
}

bool HaveSameOwnerId(const pb::FileLock& left, const pb::FileLock& right) {
  return left.owner() == right.owner() && left.is_flock() == right.is_flock();
}

bool HaveSameOwner(const HeldLock& left, const HeldLock& right) {
  return left.instance_id() == right.instance_id() && HaveSameOwnerId(left.lock(), right.lock());
}

bool IsConflicting(const HeldLock& held, const HeldLock& requested) {
  const pb::FileLock& lock = requested.lock();
  const pb::FileLock& other = held.lock();
  return lock.type() != pb::FileLock::UNLOCK && other.is_flock() == lock.is_flock() &&
         !HaveSameOwner(held, requested) && other.begin() < lock.end() &&
         lock.begin() < other.end() &&
         (other.type() == pb::FileLock::EXCLUSIVE || lock.type() == pb::FileLock::EXCLUSIVE);
}

}  // namespace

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

const HeldLock* FindConflictingLock(const pb::StoredLocks& locks, const HeldLock& requested) {
  for (const HeldLock& held : locks.locks()) {
    if (IsConflicting(held, requested)) return &held;
  }
  return nullptr;
}

void ApplyLock(const HeldLock& requested, pb::StoredLocks& locks) {
  const pb::FileLock& lock = requested.lock();
  const auto add_range = [&](const HeldLock& held, uint64_t begin, uint64_t end) {
    if (begin >= end) return;
    pb::FileLock& added = *(*locks.add_locks() = held).mutable_lock();
    added.set_begin(begin);
    added.set_end(end);
  };
  uint64_t merged_begin = lock.begin();
  uint64_t merged_end = lock.end();
  for (const HeldLock& held : std::exchange(*locks.mutable_locks(), {})) {
    const pb::FileLock& other = held.lock();
    if (!HaveSameOwner(held, requested) || other.end() < lock.begin() ||
        lock.end() < other.begin()) {
      *locks.add_locks() = held;
    } else if (other.type() == lock.type()) {
      merged_begin = std::min(merged_begin, other.begin());
      merged_end = std::max(merged_end, other.end());
    } else {
      add_range(held, other.begin(), lock.begin());
      add_range(held, lock.end(), other.end());
    }
  }
  if (lock.type() != pb::FileLock::UNLOCK) add_range(requested, merged_begin, merged_end);
}

void EndLocks(InstanceId instance_id, std::optional<int64_t> expiry_time_ns,
              pb::StoredLocks& locks) {
  for (const HeldLock& held : std::exchange(*locks.mutable_locks(), {})) {
    if (InstanceId{held.instance_id()} != instance_id) {
      *locks.add_locks() = held;
    } else if (expiry_time_ns) {
      (*locks.add_expired_locks() = held).set_expiry_time_ns(*expiry_time_ns);
    }
  }
  locks.mutable_expired_locks()->DeleteSubrange(
      0, std::max(locks.expired_locks_size() - kMaxLocksPerFile, 0));
}

bool RemoveConflictingExpiredLocks(const HeldLock& requested, pb::StoredLocks& locks) {
  const auto removed = std::ranges::remove_if(
      *locks.mutable_expired_locks(),
      [&](const HeldLock& expired) { return IsConflicting(expired, requested); });
  if (removed.empty()) return false;
  locks.mutable_expired_locks()->erase(removed.begin(), removed.end());
  return true;
}

Status ReclaimLocks(InstanceId instance_id, const pb::ReclaimLocksRequest& request,
                    pb::StoredLocks& locks) {
  if (request.locks().empty()) return MakeError(ErrorCode::kInvalidArgument, "locks is empty");
  // A request whose response was lost can have split a lock, or made a part of it exclusive.
  RangeSet ranges;
  RangeSet exclusive_ranges;
  for (const HeldLock& expired : std::exchange(*locks.mutable_expired_locks(), {})) {
    if (!HaveSameOwnerId(expired.lock(), request.locks(0)) ||
        std::ranges::count(request.evicted_instance_ids(), expired.instance_id()) == 0) {
      *locks.add_expired_locks() = expired;
      continue;
    }
    ranges += GetRange(expired.lock());
    if (expired.lock().type() == pb::FileLock::EXCLUSIVE)
      exclusive_ranges += GetRange(expired.lock());
  }
  for (const pb::FileLock& lock : request.locks()) {
    ASSIGN_OR_RETURN(const HeldLock held, MakeHeldLock(instance_id, lock));
    if (!HaveSameOwnerId(lock, request.locks(0))) {
      return MakeError(ErrorCode::kInvalidArgument, "locks has both owner={} and owner={}",
                       request.locks(0).owner(), lock.owner());
    }
    if (!boost::icl::contains(lock.type() == pb::FileLock::EXCLUSIVE ? exclusive_ranges : ranges,
                              GetRange(held.lock()))) {
      return MakeError(ErrorCode::kNotFound, "another client may have held it since the eviction");
    }
    ApplyLock(held, locks);
  }
  return {};
}

}  // namespace epochfs
