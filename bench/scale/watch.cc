// Prints a JSON line for each server that the map marks as down, and for each takeover of a shard.
#include "client_set.h"
#include "map/cluster_map.h"
#include "map/map_service_client.h"

namespace epochfs::bench {
namespace {

constexpr Duration kPollDuration = 1s;

struct WatchArguments {
  std::string config_path;
};

void PrintEvent(const Json& event) {
  fmt::print("{}\n", event.dump());
  std::ignore = std::fflush(stdout);
}

// Requires that `delta` follows `map`.
void PrintFailures(const ClusterMap& map, const pb::MapDelta& delta) {
  const auto print_if_marked_down = [&](const auto* previous, const auto& server) {
    if (previous == nullptr || !previous->is_up() || server.is_up()) return;
    PrintEvent({{"type", "down"}, {"epoch", delta.epoch()}, {"name", server.name()}});
  };
  for (const pb::NodeInfo& node : delta.nodes()) {
    print_if_marked_down(map.FindNode(NodeId{node.node_id()}), node);
  }
  for (const pb::MetadataServerInfo& server : delta.metadata_servers()) {
    const auto entry = map.metadata_servers().find(server.name());
    print_if_marked_down(entry == map.metadata_servers().end() ? nullptr : &entry->second, server);
  }
  for (const pb::ShardAssignment& shard : delta.shards()) {
    const pb::ShardAssignment& previous = *map.FindShard(ShardId{shard.shard_id()});
    if (previous.writer_instance_id() == shard.writer_instance_id()) continue;
    PrintEvent({{"type", "takeover"},
                {"epoch", delta.epoch()},
                {"name", previous.active().name()},
                {"successor", shard.active().name()},
                {"shard", shard.shard_id()}});
  }
}

// Applies one epoch at a time, unlike a MapFollower, so that a brief failure is not missed.
Status ApplyUpdate(const pb::MapUpdate& update, ClusterMap& map) {
  if (!update.snapshot().empty()) {
    ASSIGN_OR_RETURN(ClusterMap snapshot, ClusterMap::ParseSnapshot(update.snapshot()));
    if (map.epoch() == Epoch{}) {
      PrintEvent({{"type", "start"}, {"epoch", ToInteger(snapshot.epoch())}});
    } else {
      PrintFailures(map, snapshot.ComputeDeltaFrom(map));
    }
    map = std::move(snapshot);
  }
  for (const std::string& serialized : update.deltas()) {
    pb::MapDelta delta;
    if (!delta.ParseFromString(serialized)) {
      return MakeError(ErrorCode::kCorrupt, "malformed map delta after epoch={}", map.epoch());
    }
    PrintFailures(map, delta);
    RETURN_IF_ERROR(map.ApplyDelta(delta));
  }
  return {};
}

Task<Status> RunWatch(SystemRuntime& runtime, const WatchArguments& arguments) {
  CO_ASSIGN_OR_RETURN(const auto access, LoadClusterAccess(arguments.config_path, Role::kAdmin));
  ConnectionPool pool(runtime, access.keyring);
  MapServiceClient map_service(pool, access.map_addresses);
  ClusterMap map;
  while (true) {
    pb::WatchMapRequest request;
    request.set_known_epoch(ToInteger(map.epoch()));
    request.set_max_wait_ms(kPollDuration / 1ms);
    const Result<pb::MapUpdate> update = co_await map_service.Call(kWatchMap, request);
    if (HasErrorCode(update, ErrorCode::kUnavailable)) continue;  // The map service has no leader.
    CO_RETURN_IF_ERROR(update);
    CO_RETURN_IF_ERROR(ApplyUpdate(*update, map));
  }
}

}  // namespace

void AddWatchCommand(Command root) {
  Command command = root.AddCommand("watch", "Print failed servers and takeovers until killed",
                                    "scale_benchmark watch");
  command.AddConfigOption(&command.SetHandler(RunWatch).config_path);
}

}  // namespace epochfs::bench
