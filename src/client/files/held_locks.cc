#include "client/files/held_locks.h"

#include <ranges>

#include "base/log.h"

namespace epochfs {
namespace {

constexpr size_t kMaxReportedLockCount = 8;

}  // namespace

HeldLocks::Ranges::interval_type HeldLocks::GetRange(const pb::FileLock& lock) {
  using Interval = Ranges::interval_type;
  return lock.is_flock() ? Interval::right_open(0, UINT64_MAX)
                         : Interval::right_open(lock.begin(), lock.end());
}

std::vector<pb::FileLock> HeldLocks::Owner::ListLocks() const {
  std::vector<pb::FileLock> locks;
  for (const auto& [range, type] : ranges) {
    pb::FileLock& lock = locks.emplace_back(
        MakeWholeFileLock(static_cast<pb::FileLock::Type>(type), key.owner_id, key.is_flock));
    lock.set_begin(range.lower());
    lock.set_end(range.upper());
    lock.set_pid(process_id);
  }
  return locks;
}

HeldLocks::OwnerPointer HeldLocks::FindOrAddOwner(const Key& key) {
  if (OwnerPointer owner = FindOwner(key)) return owner;
  std::shared_ptr<Semaphore> mutex = FindFileMutex(key.inode_id);
  Owner& owner = owners_[key];
  owner.key = key;
  owner.file_mutex = mutex ? std::move(mutex) : std::make_shared<Semaphore>(1);
  return AcquireOwner(owner);
}

HeldLocks::OwnerPointer HeldLocks::FindOwner(const Key& key) {
  const auto entry = owners_.find(key);
  return entry == owners_.end() ? nullptr : AcquireOwner(entry->second);
}

std::vector<HeldLocks::Key> HeldLocks::ListOwners(InodeId inode_id, FileHandle handle) const {
  std::vector<Key> keys;
  for (auto entry = owners_.lower_bound({.inode_id = inode_id});
       entry != owners_.end() && entry->first.inode_id == inode_id; ++entry) {
    if (entry->second.handle == handle) keys.push_back(entry->first);
  }
  return keys;
}

std::shared_ptr<Semaphore> HeldLocks::FindFileMutex(InodeId inode_id) const {
  const auto entry = owners_.lower_bound({.inode_id = inode_id});
  if (entry == owners_.end() || entry->first.inode_id != inode_id) return nullptr;
  return entry->second.file_mutex;
}

bool HeldLocks::HasOwner(ShardId shard_id) const {
  const auto entry = owners_.lower_bound({.inode_id = MakeInodeId(shard_id, 0)});
  return entry != owners_.end() && GetShard(entry->first.inode_id) == shard_id;
}

Status HeldLocks::RecordRequest(Owner& owner) {
  if (!recorder_ || owner.record_guard) return {};
  ASSIGN_OR_RETURN(owner.record_guard, recorder_(owner.key.inode_id));
  return {};
}

void HeldLocks::RecordGrant(Owner& owner, const pb::FileLock& lock, InstanceId instance_id) {
  owner.ranges.set(std::pair(GetRange(lock), static_cast<int>(lock.type())));
  owner.process_id = lock.pid();
  owner.is_intact = true;
  owner.instance_ids = {instance_id};
}

void HeldLocks::RecordUnlock(Owner& owner, const pb::FileLock& unlock) {
  owner.ranges.erase(GetRange(unlock));
  if (!owner.ranges.empty()) return;
  owner.record_guard.reset();
  expired_keys_.erase(owner.key);
  if (lost_keys_.erase(owner.key) > 0 && lost_keys_.empty())
    LOG(kWarning, "the last lost lock was released; opens and changes work again");
}

void HeldLocks::RecordEviction() {
  expired_keys_.clear();
  for (auto& [key, owner] : owners_) {
    owner.is_intact = false;
    if (!owner.ranges.empty() && !lost_keys_.contains(key)) expired_keys_.insert(key);
  }
}

void HeldLocks::RecordReclaim(Owner& owner, InstanceId instance_id, bool has_lost_stores) {
  expired_keys_.erase(owner.key);
  owner.is_intact = !has_lost_stores;
  owner.instance_ids = {instance_id};
}

void HeldLocks::RecordLoss(Owner& owner, std::string reason) {
  expired_keys_.erase(owner.key);
  lost_keys_.insert(owner.key);
  owner.loss_reason = std::move(reason);
  owner.path.clear();
}

Status HeldLocks::CheckNotFenced() const {
  if (!inherited_locks_.empty()) {
    const pb::LostLock& lock = inherited_locks_.front();
    return MakeError(ErrorCode::kIo,
                     "pid={} may rely on an earlier mount's lock on path={:?} inode={}; opens and "
                     "changes fail until it closes that file",
                     lock.process_id(), lock.path(), lock.inode());
  }
  if (lost_keys_.empty()) return {};
  return MakeError(ErrorCode::kIo,
                   "an eviction has ended {}; opens and changes fail until it is released",
                   DescribeLock(owners_.at(*lost_keys_.begin())));
}

pb::ClientActivity HeldLocks::BuildReport() const {
  pb::ClientActivity report;
  report.set_lost_lock_count(inherited_locks_.size() + lost_keys_.size());
  for (const pb::LostLock& lock : inherited_locks_ | std::views::take(kMaxReportedLockCount))
    *report.add_lost_locks() = lock;
  for (const Key& key : lost_keys_ | std::views::take(kMaxReportedLockCount)) {
    const Owner& owner = owners_.at(key);
    pb::LostLock& lock = *report.add_lost_locks();
    lock.set_inode(ToInteger(key.inode_id));
    lock.set_path(owner.path);
    lock.set_process_id(owner.process_id);
  }
  return report;
}

HeldLocks::OwnerPointer HeldLocks::AcquireOwner(Owner& owner) {
  ++owner.use_count;
  return {&owner, [this](Owner* released) {
            if (--released->use_count > 0 || released->handle != FileHandle{}) return;
            const Key key = released->key;
            expired_keys_.erase(key);
            lost_keys_.erase(key);
            owners_.erase(key);
          }};
}

std::vector<HeldLocks::OwnerPointer> HeldLocks::AcquireOwners(const std::set<Key>& keys) {
  std::vector<OwnerPointer> owners;
  owners.reserve(keys.size());
  for (const Key& key : keys) owners.push_back(AcquireOwner(owners_.at(key)));
  return owners;
}

std::string DescribeLock(const HeldLocks::Owner& owner) {
  return fmt::format("the lock of pid={} on {}inode={}", owner.process_id,
                     owner.path.empty() ? "" : fmt::format("path={:?} ", owner.path),
                     owner.key.inode_id);
}

}  // namespace epochfs
