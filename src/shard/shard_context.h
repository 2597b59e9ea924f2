#pragma once

#include "map/map_follower.h"
#include "map/map_relay.h"
#include "map/map_service_client.h"
#include "protocol/hybrid_clock.h"
#include "shard/feed_buffer.h"
#include "shard/journal/journal_manifest.h"
#include "shard/metadata_server_options.h"
#include "shard/shard_store.h"
#include "stream/storage_client.h"

namespace epochfs {

// What the services of one active shard use. It and everything it refers to outlive them.
// `rpc`, `map_service` and `storage` have the identity of the shard's writer instance.
struct ShardContext {
  ShardId shard_id;
  Epoch takeover_epoch;  // The follower has it. Unique for each activation of the shard.
  Runtime& runtime;
  const Keyring& keyring;
  const RpcClient& rpc;
  MapFollower& map_follower;
  MapRelay& map_relay;
  MapServiceClient& map_service;
  StorageClient& storage;
  HybridClock& clock;  // Ahead of every timestamp that an earlier activation journaled.
  ShardStore& store;
  FeedBuffer& feed_buffer;
  uint64_t grant_budget_bytes;    // For the cache grants of all sessions.
  uint64_t listing_budget_bytes;  // For encoded directory listings.
  DirectorySplitOptions split_options;
  const JournalManifest& journal_manifest;
  // Requests a checkpoint of the acknowledged transactions, which a rollback then keeps.
  std::function<Task<>()> wait_for_checkpoint;
  // No earlier writer has completed a transaction for a request that was sent after this time.
  TimePoint previous_lease_end_time;
  TimePoint previous_write_time;  // No earlier writer has sent a journal batch after this time.
  std::function<bool(InstanceId)> is_refusing_instance;  // See RpcServer::IsRefusingInstance.

  const ClusterMap& map() const { return map_follower.map(); }

  // The level of the data that the shard may write. It follows the map's once the shard has stored
  // that, so that an earlier release refuses the data.
  FeatureLevel feature_level() const { return journal_manifest.feature_level(); }
  // Like CheckFeatureLevel, but the body runs again if only the map has `level` so far.
  Status RequireFeatureLevel(Transaction& transaction, FeatureLevel level,
                             std::string_view feature) const {
    if (feature_level() >= level) return {};
    RETURN_IF_ERROR(CheckFeatureLevel(map().feature_level(), level, feature));
    return transaction.RetryAfter(journal_manifest.WaitForFeatureLevel(level));
  }
};

// The services of one activation of a shard. Created once the store is recovered and the
// predecessor's lease is over. Destroyed when the activation ends, after its handlers are
// cancelled.
class ShardServices {
 public:
  virtual ~ShardServices() = default;

  // Loads state from the store and starts background tasks. Requests are parked until it returns,
  // so it must not wait for a client, or for a shard that is not older. An error ends the process.
  virtual Task<Status> Start() = 0;
  // Adds problems for `epochfs status`. Called for each heartbeat after Start.
  virtual void ReportProblems(pb::ShardReport& /*report*/) {}
  // Replaces the budgets of ShardContext, when the server gains or loses a shard.
  virtual void SetMemoryBudget(uint64_t /*grant_bytes*/, uint64_t /*listing_bytes*/) {}
};

}  // namespace epochfs
