#pragma once

#include "proto/journal.pb.h"
#include "shard/metadata_server_options.h"
#include "support/storage_cluster_fixture.h"

namespace epochfs {

inline constexpr std::array kShardAdditionSteps = {
    "shard_addition.requested", "shard_addition.map_committed", "shard_addition.activated",
    "shard_addition.cursors_fetched", "shard_addition.cursors_stored"};

struct SimulatedClusterOptions {
  uint32_t shard_count = 2;
  size_t metadata_server_count = 2;
  size_t storage_node_count = 6;
  StorageNodeOptions storage;
  MetadataServerOptions metadata;
  MapServerOptions map;  // Its shard_count is ignored.
};

// A storage cluster and the servers "metadata-1" to "metadata-<metadata_server_count>".
// Tests of the file system use the subclass SimulatedCluster.
class ShardClusterFixture : public StorageClusterFixture {
 public:
  using ServerMain = std::function<Task<Status>(Runtime&, ServerOptions, MetadataServerOptions)>;

  // Advances virtual time until every shard serves requests.
  ShardClusterFixture(Simulator& simulator, const SimulatedClusterOptions& options,
                      const ServerMain& run_server);

  const std::vector<SimulatedProcess*>& metadata_servers() const { return metadata_servers_; }
  // Each returns the process that the current map names, which must exist.
  SimulatedProcess& GetActiveServer(ShardId shard_id) const;
  SimulatedProcess& GetStandbyServer(ShardId shard_id) const;

  // Waits until the shard serves, and returns where its checkpoint and its journal are.
  Task<Result<pb::ShardImage>> GetShardImage(ShardId shard_id);
  // Waits until every shard has completed its takeover. Returns false after a timeout.
  Task<bool> WaitUntilShardsServe();
  // Returns once the fixture's map has the new shards, which may not serve yet.
  Task<Status> AddShards(uint32_t count);

 private:
  SimulatedProcess& GetServer(const pb::ShardAssignment::Server& server) const;

  std::vector<SimulatedProcess*> metadata_servers_;
};

}  // namespace epochfs
