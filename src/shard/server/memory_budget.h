#pragma once

#include "map/cluster_map.h"
#include "shard/replica/local_replica.h"

namespace epochfs {

struct ShardMemoryBudget {
  ReplicaMemoryBudget replica;
  // Used only while the shard is active, so they may include a standby's share.
  uint64_t cache_bytes = 0;
  uint64_t grant_bytes = 0;
  uint64_t listing_bytes = 0;
};

// Returns one shard's share of a server's memory. A server normally holds two shards, one active
// and one standby, and more if the cluster has fewer servers than shards.
inline ShardMemoryBudget DivideMemoryBudget(uint64_t server_budget_bytes, const ClusterMap& map) {
  constexpr uint64_t kMaxWriteBufferBytes = 32 * kMiB;  // A takeover must flush it.
  // Bounds the error while a new cluster's servers are still joining.
  constexpr uint64_t kMaxShareCount = 4;
  const uint64_t server_count = std::max<size_t>(map.metadata_servers().size(), 2);
  const uint64_t share_count = (2 * map.shard_count() + server_count - 1) / server_count;
  const uint64_t share = server_budget_bytes / std::min(share_count, kMaxShareCount);
  return {.replica = {.database_bytes = share / 2,
                      .write_buffer_bytes = std::min(share / 32, kMaxWriteBufferBytes)},
          .cache_bytes = share / 4,
          .grant_bytes = share / 2,
          .listing_bytes = share / 128};
}

}  // namespace epochfs
