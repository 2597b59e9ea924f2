#pragma once

#include "map/cluster_map.h"
#include "shard/replica/local_replica.h"

namespace epochfs {

struct ShardMemoryBudget {
  ReplicaMemoryBudget replica;
  // Used only while the shard is active.
  uint64_t cache_bytes = 0;
  uint64_t grant_bytes = 0;
  uint64_t listing_bytes = 0;

  bool operator==(const ShardMemoryBudget&) const = default;
};

// Returns one shard's share of the memory of the server `server_name`, for its roles in `map`.
inline ShardMemoryBudget DivideMemoryBudget(uint64_t server_budget_bytes, const ClusterMap& map,
                                            const std::string& server_name) {
  constexpr uint64_t kMaxWriteBufferBytes = 32 * kMiB;  // A takeover must flush it.
  // The sums of the parts below, in thirds of a share.
  constexpr uint64_t kActiveWeight = 4;
  constexpr uint64_t kStandbyWeight = 2;
  uint64_t weight = 0;
  if (const auto server = map.metadata_servers().find(server_name);
      server != map.metadata_servers().end()) {
    for (uint32_t index = 0; index < map.shard_count(); ++index) {
      const pb::ShardAssignment& shard = *map.FindShard(ShardId{index});
      if (shard.active().instance_id() == server->second.instance_id()) weight += kActiveWeight;
      if (shard.standby().instance_id() == server->second.instance_id()) weight += kStandbyWeight;
    }
  }
  const uint64_t share = 3 * server_budget_bytes / std::max(weight, kActiveWeight);
  return {.replica = {.database_bytes = share / 2,
                      .write_buffer_bytes = std::min(share / 32, kMaxWriteBufferBytes)},
          .cache_bytes = share / 4,
          .grant_bytes = share / 2,
          .listing_bytes = share / 128};
}

}  // namespace epochfs
