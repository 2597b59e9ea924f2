#pragma once

#include <absl/container/flat_hash_map.h>

#include <algorithm>

#include "base/ids.h"

namespace epochfs {

// The shards on which this instance commits each write before it returns, because a snapshot is
// being taken. The mode covers all streams of a shard, and messages may arrive in any order.
class SynchronousCommits {
 public:
  // Both ignore a `snapshot_id` of 0.
  void RecordPending(ShardId shard_id, uint64_t snapshot_id) {
    if (snapshot_id != 0) Raise(shards_[shard_id].pending_id, snapshot_id);
  }
  void RecordFinished(ShardId shard_id, uint64_t snapshot_id) {
    if (snapshot_id != 0) Raise(shards_[shard_id].finished_id, snapshot_id);
  }

  // Returns the snapshot that requires the mode, or 0.
  uint64_t GetPendingId(ShardId shard_id) const {
    const auto shard = shards_.find(shard_id);
    if (shard == shards_.end()) return 0;
    return shard->second.pending_id > shard->second.finished_id ? shard->second.pending_id : 0;
  }

 private:
  struct SnapshotIds {
    uint64_t pending_id = 0;
    uint64_t finished_id = 0;
  };

  static void Raise(uint64_t& id, uint64_t new_id) { id = std::max(id, new_id); }

  absl::flat_hash_map<ShardId, SnapshotIds> shards_;
};

}  // namespace epochfs
