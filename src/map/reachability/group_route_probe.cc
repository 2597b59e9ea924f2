#include "map/reachability/group_route_probe.h"

#include "map/reachability/storage_probe.h"

namespace epochfs {
namespace {

constexpr Duration kPingTimeout = 2s;

}  // namespace

void GroupRouteProbe::CheckNode(const std::string& name) {
  if (checked_names_.contains(name)) return;
  const pb::NodeInfo* node = map_.FindNodeByName(name);
  if (node == nullptr) return;
  checked_names_.insert(name);
  pings_.Spawn(PingUntilAnswered(NodeId{node->node_id()}, name));
}

bool GroupRouteProbe::HasUnreachableGroup() const {
  if (silent_node_ids_.size() < kReplicaCount) return false;
  const auto is_unreachable = [&](const ReplicaGroup& group) {
    size_t silent_count = 0;
    for (size_t index = 0; index < group.member_count(); ++index) {
      if (silent_node_ids_.contains(group.node_ids[index]) && map_.IsReplicaAvailable(group, index))
        ++silent_count;
    }
    return silent_count > 0 && silent_count == map_.CountAvailableReplicas(group);
  };
  return std::ranges::any_of(kAllPools, [&](PoolId pool_id) {
    return std::ranges::any_of(map_.groups(pool_id), is_unreachable);
  });
}

// It continues after the shard has moved, so that the shard does not return while the fault lasts.
Task<> GroupRouteProbe::PingUntilAnswered(NodeId node_id, std::string name) {
  for (const pb::NodeInfo* node = map_.FindNode(node_id); node != nullptr && node->is_up();
       node = map_.FindNode(node_id)) {
    const TimePoint next_time = runtime_.GetDeadline(kPingTimeout);
    ConnectionPool pool(runtime_, keyring_);  // An earlier connection may be dead.
    if (co_await PingStorageNode(RpcClient(pool), node->address(), kPingTimeout)) break;
    silent_node_ids_.insert(node_id);
    co_await runtime_.Sleep(std::max(next_time - runtime_.GetTime(), Duration{}));
  }
  silent_node_ids_.erase(node_id);
  co_await runtime_.Sleep(kPingTimeout);  // Bounds the pings to a node that is only busy.
  checked_names_.erase(name);
}

}  // namespace epochfs
