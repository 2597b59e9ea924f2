#include "metadata/locks/lock_offers.h"

namespace epochfs {

std::optional<TimePoint> LockOffers::FindConflict(InodeId inode_id, const HeldLock& requested) {
  RemoveExpiredOffers();
  const auto file = files_.find(inode_id);
  if (file == files_.end() || FindConflictingLock(file->second.locks, requested) == nullptr)
    return std::nullopt;
  return file->second.expiry_time;
}

void LockOffers::AddOffer(InodeId inode_id, const HeldLock& requested) {
  if (requested.lock().type() != pb::FileLock::EXCLUSIVE) return;
  RemoveExpiredOffers();
  const auto [file, is_new] = files_.try_emplace(inode_id);
  *file->second.locks.add_locks() = requested;
  if (!is_new) return;
  file->second.expiry_time = runtime_.GetDeadline(kDuration);
  expiry_queue_.emplace_back(file->second.expiry_time, inode_id);
}

void LockOffers::RemoveExpiredOffers() {
  const TimePoint now = runtime_.GetTime();
  for (; !expiry_queue_.empty() && expiry_queue_.front().first <= now; expiry_queue_.pop_front()) {
    const auto file = files_.find(expiry_queue_.front().second);
    if (file != files_.end() && file->second.expiry_time <= now) files_.erase(file);
  }
}

}  // namespace epochfs
