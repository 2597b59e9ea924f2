#include "map/reachability/storage_probe.h"

#include <absl/container/btree_set.h>

#include <algorithm>

#include "rpc/ping_method.h"

namespace epochfs {
namespace {

constexpr size_t kMaxDomainCount = 6;

// kReplicaCount domains must answer if that many are up, and fewer than that may be silent.
size_t GetRequiredAnswerCount(size_t domain_count) {
  if (domain_count <= kReplicaCount) return domain_count;
  return std::max<size_t>(kReplicaCount, domain_count - (kReplicaCount - 1));
}

}  // namespace

Task<bool> PingStorageNode(RpcClient rpc, Address address, Duration timeout) {
  CallOptions options = MakeProbeOptions();
  options.timeout = timeout;
  const auto response = co_await rpc.Call(kPing, address, {}, std::move(options));
  co_return response || !IsTransientError(response.error().code);
}

Task<std::optional<ProbeAnswer>> StorageProbe::PingNodes(ConnectionPool& pool,
                                                         bool should_keep_nodes) {
  UpdateSample(should_keep_nodes);
  const size_t required_count = GetRequiredAnswerCount(node_ids_by_domain_.size());
  const RpcClient rpc(pool);
  size_t answer_count = 0;
  Condition ping_ended;
  size_t pending_count = node_ids_by_domain_.size();
  const auto ping_node = [&](Address address) -> Task<> {
    if (co_await PingStorageNode(rpc, std::move(address), kProbeAttemptTimeout)) ++answer_count;
    --pending_count;
    ping_ended.NotifyAll();
  };
  TaskScope pings;
  for (const auto& [domain, node_id] : node_ids_by_domain_)
    pings.Spawn(ping_node(map_.nodes().at(node_id).address()));
  while (answer_count < required_count && pending_count > 0) co_await ping_ended.Wait();
  if (answer_count < required_count) co_return std::nullopt;
  co_return ProbeAnswer{.uninterrupted_duration = Duration::max()};
}

// A silent domain stays in the sample. Otherwise the sample would converge on the reachable ones.
void StorageProbe::UpdateSample(bool should_keep_nodes) {
  std::map<std::string_view, std::vector<NodeId>> up_node_ids;
  for (const auto& [node_id, node] : map_.nodes()) {
    if (node.is_up()) up_node_ids[node.failure_domain()].push_back(node_id);
  }
  std::erase_if(node_ids_by_domain_,
                [&](const auto& entry) { return !up_node_ids.contains(entry.first); });
  while (node_ids_by_domain_.size() < std::min(kMaxDomainCount, up_node_ids.size())) {
    const auto index = static_cast<ptrdiff_t>(runtime_.GetRandom(up_node_ids.size()));
    node_ids_by_domain_.try_emplace(std::string(std::next(up_node_ids.begin(), index)->first));
  }
  for (auto& [domain, node_id] : node_ids_by_domain_) {
    std::vector<NodeId>& candidates = up_node_ids.at(domain);
    const bool is_up = std::erase(candidates, node_id) > 0;
    if (!is_up || (!should_keep_nodes && !candidates.empty()))
      node_id = candidates[runtime_.GetRandom(candidates.size())];
  }
}

Task<bool> ReachesMetadataGroups(RpcClient rpc, const ClusterMap& map) {
  constexpr Duration kPingTimeout = 2s;
  absl::btree_set<NodeId> member_ids;
  for (const ReplicaGroup& group : map.groups(PoolId::kMetadata))
    member_ids.insert(group.node_ids.begin(), group.node_ids.end());
  absl::btree_set<NodeId> silent_ids;
  const auto ping_node = [&](NodeId node_id, Address address) -> Task<> {
    if (!co_await PingStorageNode(rpc, std::move(address), kPingTimeout))
      silent_ids.insert(node_id);
  };
  TaskScope pings;
  for (const NodeId node_id : member_ids) {
    if (const pb::NodeInfo* node = map.FindNode(node_id); node != nullptr && node->is_up())
      pings.Spawn(ping_node(node_id, node->address()));
  }
  co_await pings.Join();

  bool has_writable_group = false;
  bool reaches_writable_group = false;
  for (const ReplicaGroup& group : map.groups(PoolId::kMetadata)) {
    const size_t silent_count = std::ranges::count_if(group.node_ids, [&](NodeId node_id) {
      const pb::NodeInfo* node = map.FindNode(node_id);
      return silent_ids.contains(node_id) && node != nullptr && node->is_up() &&
             group.HasTrustedMember(node_id);
    });
    if (silent_count > 0 && silent_count >= map.CountAvailableReplicas(group)) co_return false;
    has_writable_group |= map.IsGroupWritable(group);
    reaches_writable_group |= map.IsGroupWritable(group) && silent_count == 0;
  }
  co_return reaches_writable_group || !has_writable_group;
}

}  // namespace epochfs
