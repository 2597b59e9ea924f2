#pragma once

#include <deque>

#include "map/map_relay.h"
#include "map/server/committer.h"

namespace epochfs {

// Issues instance ids and ends them. Every issued id that is not blocklisted counts as live, so a
// registration stores nothing but the counter. Ended and vanished instances join the blocklist in
// batches, which keeps its range count near the count of live instances.
class InstanceRegistry {
 public:
  // An instance that no relay has seen for this long is blocklisted.
  static constexpr Duration kAbsenceTimeout = 10min;

  InstanceRegistry(RpcClient rpc, Committer& committer)
      : rpc_(std::move(rpc)), committer_(committer), relay_(rpc_.runtime(), committer.history()) {}

  // Blocklists vanished instances until it is cancelled.
  Task<> Run();
  const std::deque<pb::Eviction>& recent_evictions() const { return recent_evictions_; }
  // Adds the instances that the relays have seen with a revoked key to the uncommitted blocklist.
  // No server accepts any other instance of that key, so it ends like a crashed one.
  Task<> EvictInstancesOfKeys(absl::btree_set<uint64_t> key_fingerprints);

  // An instance is upgradable if this leader knows that it supports a level above the map's.
  void RecordFeatureLevel(InstanceId instance_id, FeatureLevel level);
  bool IsUpgradable(InstanceId instance_id) const { return upgradable_ids_.Contains(instance_id); }
  // Returns the other live instances of the uncommitted map, except its servers.
  InstanceSet ListClientsNotUpgradable() const;
  pb::ListWatchersResponse ListOwnWatchers(const pb::ListWatchersRequest& request) {
    return relay_.ListWatchers(request);
  }

  Task<Result<pb::RegisterInstanceResponse>> RegisterInstance(
      const CallContext& context, const pb::RegisterInstanceRequest& request);
  Task<Result<pb::EpochResponse>> EndInstance(const CallContext& context,
                                              const pb::EndInstanceRequest& request);
  Task<Result<pb::EpochResponse>> BlocklistInstances(const CallContext& context,
                                                     const pb::BlocklistRequest& request);
  Task<Result<pb::MapUpdate>> WatchMap(const CallContext& context,
                                       const pb::WatchMapRequest& request);

 private:
  // Returns the instances that follow the map, or nullopt unless every relay that is up answers.
  Task<std::optional<InstanceSet>> ListWatchers();
  void EvictInstance(InstanceId instance_id, Role requester_role);
  void BlocklistUnlessServer(const InstanceSet& instance_ids);

  RpcClient rpc_;
  Committer& committer_;
  MapRelay relay_;
  InstanceSet ended_instance_ids_;
  InstanceSet upgradable_ids_;
  std::deque<pb::Eviction> recent_evictions_;
  Timer blocklist_timer_;
};

}  // namespace epochfs
