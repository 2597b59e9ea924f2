#include "map/server/cluster_metrics.h"

#include "base/metrics.h"

namespace epochfs {
namespace {

const Gauge kIsLeader("epochfs_map_leader", "1 on the map server that is the leader.");
const Gauge kEpoch("epochfs_cluster_epoch", "The latest committed map epoch.");
const Gauge kHealth("epochfs_cluster_health", "0 is ok, 1 is warning and 2 is error.");
const Gauge kDownNodeCount("epochfs_cluster_storage_nodes_down", "Storage nodes that are down.");
const Gauge kFullNodeCount("epochfs_cluster_storage_nodes_full", "Storage nodes that are full.");
const Gauge kDownServerCount("epochfs_cluster_metadata_servers_down",
                             "Metadata servers that are down.");
const Gauge kDegradedGroupCount("epochfs_cluster_groups_degraded",
                                "Groups with a member that is untrusted or down.");
const Gauge kCodedBytes("epochfs_pool_coded_bytes", "Logical bytes of file data in stripes.");
const Gauge kBlocklistRangeCount("epochfs_cluster_blocklist_ranges",
                                 "Ranges of instance ids in the blocklist.");

struct PoolGauges {
  explicit PoolGauges(PoolId pool_id)
      : PoolGauges({.name = "pool", .value = std::string(GetPoolName(pool_id))}) {}
  explicit PoolGauges(const MetricLabel& label)
      : used_bytes("epochfs_pool_used_bytes", "Logical bytes in the pool.", label),
        raw_bytes("epochfs_pool_raw_bytes", "Bytes of the pool's replicas and fragments.", label),
        quota_bytes("epochfs_pool_quota_bytes", "The pool's quota; 0 is none.", label),
        is_full("epochfs_pool_full", "1 while the pool is full.", label) {}

  Gauge used_bytes;
  Gauge raw_bytes;
  Gauge quota_bytes;
  Gauge is_full;
};

const std::array kPoolGauges = {PoolGauges(PoolId::kData), PoolGauges(PoolId::kMetadata),
                                PoolGauges(PoolId::kFeed)};

void SetGauge(const Gauge& gauge, std::integral auto value) {
  gauge.Set(static_cast<double>(value));
}

}  // namespace

void ExportClusterMetrics(const ClusterMap& map, const UsageTracker& usage,
                          std::span<const pb::HealthProblem> problems) {
  SetGauge(kIsLeader, map.epoch() != Epoch{});
  SetGauge(kEpoch, ToInteger(map.epoch()));
  int health = 0;
  for (const auto& problem : problems) health = std::max(health, problem.is_error() ? 2 : 1);
  SetGauge(kHealth, health);
  const auto is_down = [](const auto& entry) { return !entry.second.is_up(); };
  SetGauge(kDownNodeCount, std::ranges::count_if(map.nodes(), is_down));
  SetGauge(kDownServerCount, std::ranges::count_if(map.metadata_servers(), is_down));
  SetGauge(kFullNodeCount, std::ranges::count_if(map.nodes(), [](const auto& entry) {
             return entry.second.is_full();
           }));
  size_t degraded_count = 0;
  map.ForEachGroup([&](const ReplicaGroup& group) {
    if (map.CountAvailableReplicas(group) < group.member_count()) ++degraded_count;
  });
  SetGauge(kDegradedGroupCount, degraded_count);
  SetGauge(kCodedBytes, usage.coded_bytes());
  SetGauge(kBlocklistRangeCount, map.blocklist().ranges().size());
  for (const PoolId pool_id : kAllPools) {
    const PoolGauges& gauges = kPoolGauges[ToInteger(pool_id)];
    SetGauge(gauges.used_bytes, usage.GetPoolBytes(pool_id));
    SetGauge(gauges.raw_bytes, usage.GetRawBytes(pool_id));
    SetGauge(gauges.quota_bytes, map.pool(pool_id).quota_bytes());
    SetGauge(gauges.is_full, map.pool(pool_id).is_full());
  }
}

}  // namespace epochfs
