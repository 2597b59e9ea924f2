#include "metadata/tables/prepared_locks.h"

#include "base/log.h"

namespace epochfs {

bool PreparedLocks::HasConflict(const NamespaceLock& lock) const {
  if (states_.empty() || lock.mode == LockMode::kNone) return false;
  const auto found = states_.find(Key(lock.inode_id, lock.name));
  if (found == states_.end()) return false;
  const State& state = found->second;
  return lock.mode == LockMode::kExclusive || state.is_exclusive || state.released.has_waiters();
}

Status PreparedLocks::CheckAvailable(Transaction& transaction, const NamespaceLock& lock) {
  if (!HasConflict(lock)) return {};
  ++conflict_count_;
  return transaction.RetryAfter(WaitForRelease(Key(lock.inode_id, lock.name)));
}

void PreparedLocks::Acquire(const NamespaceLock& lock) {
  State& state = states_[Key(lock.inode_id, lock.name)];
  ++state.holder_count;
  state.is_exclusive |= lock.mode == LockMode::kExclusive;
}

void PreparedLocks::Release(const NamespaceLock& lock) {
  const auto found = states_.find(Key(lock.inode_id, lock.name));
  CHECK(found != states_.end(), "inode={} name={:?} is not locked", lock.inode_id, lock.name);
  if (--found->second.holder_count > 0) return;
  found->second.released.NotifyAll();
  states_.erase(found);
}

Task<> PreparedLocks::ApplyDecisions(std::optional<InodeId> inode_id) {
  if (!inode_id || HasConflict({.inode_id = *inode_id})) co_await decision_applier_(inode_id);
}

Task<> PreparedLocks::WaitForRelease(Key key) {
  if (const auto found = states_.find(key); found != states_.end()) {
    co_await found->second.released.Wait();
  }
}

}  // namespace epochfs
