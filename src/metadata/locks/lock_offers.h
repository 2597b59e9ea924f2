#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>

#include "metadata/locks/lock_rules.h"
#include "runtime/runtime.h"

namespace epochfs {

// The exclusive locks whose waiters have just been told that they are free. Conflicting waiters
// keep waiting meanwhile, so an unlock causes one request instead of one for each waiter.
// An offer refuses no request for a lock.
class LockOffers {
 public:
  // The delay that a waiter causes if it does not request its lock.
  static constexpr Duration kDuration = 200ms;

  explicit LockOffers(Runtime& runtime) : runtime_(runtime) {}

  // Returns when the offers that conflict with `requested` expire, or nullopt if there is none.
  std::optional<TimePoint> FindConflict(InodeId inode_id, const HeldLock& requested);
  // Ignores a shared lock.
  void AddOffer(InodeId inode_id, const HeldLock& requested);
  void RemoveOffers(InodeId inode_id) { files_.erase(inode_id); }

 private:
  struct FileOffers {
    pb::StoredLocks locks;
    TimePoint expiry_time;
  };

  void RemoveExpiredOffers();

  Runtime& runtime_;
  absl::flat_hash_map<InodeId, FileOffers> files_;
  std::deque<std::pair<TimePoint, InodeId>> expiry_queue_;
};

}  // namespace epochfs
