#include "map/server/instance_registry.h"

#include "base/metrics.h"

namespace epochfs {
namespace {

constexpr size_t kRelayAddressCount = 4;
constexpr size_t kRecentEvictionCount = 10;
constexpr Duration kEndedInstanceDelay = 1s;
constexpr Duration kAuditInterval = 1min;

const Counter kEvictionCount("epochfs_map_evictions_total", "Instances blocklisted on request.");
const Counter kAutomaticEvictionCount("epochfs_map_automatic_evictions_total",
                                      "The evictions that a shard requested, not an operator.");
const Counter kRegistrationCount("epochfs_map_registrations_total", "Instance ids issued.");

// Returns the instances that only a start, a removal or a failover may blocklist.
InstanceSet ListServerInstances(const ClusterMap& map) {
  InstanceSet instance_ids;
  for (const auto& [node_id, node] : map.nodes())
    instance_ids.Insert(InstanceId{node.instance_id()});
  for (const auto& [name, server] : map.metadata_servers())
    instance_ids.Insert(InstanceId{server.instance_id()});
  for (const auto& shard : map.shards())
    instance_ids.Insert(InstanceId{shard.writer_instance_id()});
  return instance_ids;
}

InstanceSet ListLiveInstances(const MapServiceState& state) {
  InstanceSet issued;
  if (const uint64_t last = state.counters.instance_id(); last > 0)
    issued.InsertRange(InstanceId{1}, InstanceId{last});
  return issued.ComputeDifference(state.map.blocklist());
}

}  // namespace

Task<> InstanceRegistry::Run() {
  while (true) {
    InstanceSet absent = ListLiveInstances(committer_.state());
    for (int audit_count = 0; audit_count < kAbsenceTimeout / kAuditInterval;) {
      co_await rpc_.runtime().Sleep(kAuditInterval);
      if (const std::optional<InstanceSet> watchers = co_await ListWatchers()) {
        absent = absent.ComputeDifference(*watchers);
        ++audit_count;
      }
    }
    BlocklistUnlessServer(absent);
    upgradable_ids_ = upgradable_ids_.ComputeDifference(committer_.state().map.blocklist());
  }
}

void InstanceRegistry::RecordFeatureLevel(InstanceId instance_id, FeatureLevel level) {
  if (level > committer_.state().map.feature_level()) upgradable_ids_.Insert(instance_id);
}

InstanceSet InstanceRegistry::ListClientsNotUpgradable() const {
  return ListLiveInstances(committer_.state())
      .ComputeDifference(ListServerInstances(committer_.state().map))
      .ComputeDifference(upgradable_ids_);
}

Task<Result<pb::RegisterInstanceResponse>> InstanceRegistry::RegisterInstance(
    const CallContext& context, const pb::RegisterInstanceRequest& request) {
  const FeatureLevel level = DecodeFeatureLevel(request.feature_level());
  // After this code, an evicted client fails its calls. After any other, they wait without an end.
  if (const FeatureLevel map_level = committer_.state().map.feature_level(); level < map_level) {
    co_return MakeError(ErrorCode::kUnauthenticated,
                        "this program supports feature_level={}, but the cluster has "
                        "feature_level={}; start it from the release that the servers run",
                        level, map_level);
  }
  const std::vector<Address> relays = committer_.committed_map().ListRelayAddresses();
  if (relays.empty() && context.role != Role::kServer) {
    co_return MakeError(ErrorCode::kUnavailable, "no metadata server is up");
  }
  const InstanceId instance_id = committer_.AllocateInstanceId();
  RecordFeatureLevel(instance_id, level);
  CO_RETURN_IF_ERROR(co_await committer_.Commit());
  kRegistrationCount.Increment();
  pb::RegisterInstanceResponse response;
  response.set_instance_id(ToInteger(instance_id));
  response.set_ticket(rpc_.pool().keyring().IssueIdentity(context.role, instance_id).ticket);
  response.set_epoch(ToInteger(committer_.committed_map().epoch()));
  for (size_t index = 0; index < std::min(relays.size(), kRelayAddressCount); ++index) {
    response.add_relay_addresses(relays[(ToInteger(instance_id) + index) % relays.size()]);
  }
  co_return response;
}

Task<Result<pb::EpochResponse>> InstanceRegistry::EndInstance(
    const CallContext& context, const pb::EndInstanceRequest& /*request*/) {
  if (ToInteger(context.instance_id) > committer_.state().counters.instance_id()) co_return {};
  ended_instance_ids_.Insert(context.instance_id);
  if (!blocklist_timer_.is_armed()) {
    rpc_.runtime().StartTimer(
        blocklist_timer_, rpc_.runtime().GetTime() + kEndedInstanceDelay,
        [this] { BlocklistUnlessServer(std::exchange(ended_instance_ids_, {})); });
  }
  co_return {};
}

Task<Result<pb::EpochResponse>> InstanceRegistry::BlocklistInstances(
    const CallContext& context, const pb::BlocklistRequest& request) {
  const MapServiceState& state = committer_.state();
  const InstanceSet server_ids = ListServerInstances(state.map);
  for (const uint64_t id : request.instance_ids()) {
    if (id == 0 || id > state.counters.instance_id()) {
      co_return MakeError(ErrorCode::kNotFound, "instance_id={} was never issued", id);
    }
    if (server_ids.Contains(InstanceId{id}) && !state.map.IsBlocklisted(InstanceId{id})) {
      co_return MakeError(ErrorCode::kInvalidArgument, "instance_id={} is a server, not a client",
                          id);
    }
  }
  for (const uint64_t id : request.instance_ids()) EvictInstance(InstanceId{id}, context.role);
  co_return co_await committer_.CommitAndGetEpoch();
}

Task<Result<pb::MapUpdate>> InstanceRegistry::WatchMap(const CallContext& context,
                                                       const pb::WatchMapRequest& request) {
  // A storage node checks its disk against its first map, so a deposed leader must not supply it.
  if (request.known_epoch() == 0) CO_RETURN_IF_ERROR(co_await committer_.Commit());
  co_return co_await relay_.WatchMap(context, request);
}

Task<> InstanceRegistry::EvictInstancesOfKeys(absl::btree_set<uint64_t> key_fingerprints) {
  pb::ListWatchersRequest request;
  request.set_should_describe(true);
  for (const auto& response : co_await ListWatchersOfRelays(
           rpc_, committer_.committed_map().ListRelayAddresses(), request)) {
    if (!response) continue;
    for (const auto& watcher : response->watchers()) {
      if (key_fingerprints.contains(watcher.key_fingerprint()))
        EvictInstance(InstanceId{watcher.instance_id()}, Role::kAdmin);
    }
  }
}

Task<std::optional<InstanceSet>> InstanceRegistry::ListWatchers() {
  const std::vector<Address> addresses = committer_.committed_map().ListRelayAddresses();
  if (addresses.empty()) co_return std::nullopt;
  const pb::ListWatchersRequest request;
  std::vector<Result<pb::ListWatchersResponse>> responses =
      co_await ListWatchersOfRelays(rpc_, addresses, request);
  responses.emplace_back(relay_.ListWatchers(request));
  InstanceSet watchers;
  for (const auto& response : responses) {
    if (!response) co_return std::nullopt;
    for (const auto& watcher : response->watchers())
      watchers.Insert(InstanceId{watcher.instance_id()});
  }
  co_return watchers;
}

void InstanceRegistry::EvictInstance(InstanceId instance_id, Role requester_role) {
  MapEditor& editor = committer_.editor();
  if (editor.map().IsBlocklisted(instance_id)) return;
  editor.Blocklist(instance_id);
  kEvictionCount.Increment();
  if (requester_role == Role::kServer) kAutomaticEvictionCount.Increment();
  if (recent_evictions_.size() == kRecentEvictionCount) recent_evictions_.pop_front();
  pb::Eviction& eviction = recent_evictions_.emplace_back();
  eviction.set_instance_id(ToInteger(instance_id));
  eviction.set_epoch(editor.next_epoch());
}

void InstanceRegistry::BlocklistUnlessServer(const InstanceSet& instance_ids) {
  MapEditor& editor = committer_.editor();
  const InstanceSet client_ids = instance_ids.ComputeDifference(ListServerInstances(editor.map()));
  for (const auto& [first, last] : client_ids.ranges()) {
    for (uint64_t id = ToInteger(first); id <= ToInteger(last); ++id)
      editor.Blocklist(InstanceId{id});
  }
  committer_.RequestCommit();
}

}  // namespace epochfs
