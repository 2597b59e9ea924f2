#pragma once

#include <absl/container/btree_set.h>

#include "proto/locks.pb.h"
#include "shard/shard_context.h"
#include "shard/shard_router.h"

namespace epochfs {

// A lock can protect files on any shard, and a shard serves an evicted client until it has the
// epoch that blocklists it. So the client's locks must last until every shard has that epoch.
class BlocklistBarrier {
 public:
  explicit BlocklistBarrier(const ShardContext& shard) : shard_(shard) {}

  static void RegisterMethods(const ShardRoutes<BlocklistBarrier>& routes);

  // Waits until every shard has `epoch`, which this one must have. Concurrent calls share requests.
  Task<Status> WaitForAllShards(Epoch epoch);
  // Returns a shard for which a call waits, if any.
  std::optional<ShardId> FindAwaitedShard() const;

 private:
  Task<Result<pb::ConfirmEpochResponse>> ConfirmEpoch(CallContext& call,
                                                      const pb::ConfirmEpochRequest& request);
  Task<Status> WaitForShard(ShardId shard_id, Epoch epoch);

  const ShardContext& shard_;
  Epoch confirmed_epoch_{};
  Semaphore mutex_{1};
  absl::btree_set<ShardId> awaited_shard_ids_;
};

}  // namespace epochfs
