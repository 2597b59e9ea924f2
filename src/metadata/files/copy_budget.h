#pragma once

#include <deque>

#include "metadata/files/space_effects.h"
#include "shard/shard_context.h"

namespace epochfs {

// Decides whether a shard's compaction has space for a copy. All shards together may hold half of
// the free space during their copies. The copies that take more than they free stop, in their sum,
// well before the pool is full.
class CopyBudget {
 public:
  explicit CopyBudget(const ShardContext& shard) : shard_(shard) {}

  // Fails with kNoSpace if the copy must not start.
  Task<Status> ReserveCopy(uint64_t copy_bytes, CopyEffect effect);
  // Returns whether a full pool admits such a copy, which then brings it closer to its recovery.
  bool IsAdmittedOnFullPool(CopyEffect effect) const;

 private:
  struct RecentCopy {
    TimePoint expiry_time;
    uint64_t byte_count = 0;
  };

  const ShardContext& shard_;
  // The copies that take space, until the pool's usage includes them.
  std::deque<RecentCopy> recent_copies_;
  uint64_t recent_bytes_ = 0;
};

}  // namespace epochfs
