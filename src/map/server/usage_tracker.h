#pragma once

#include <absl/container/flat_hash_map.h>

#include "map/server/map_editor.h"

namespace epochfs {

// The latest report of each storage node, and the pool usage and full flags that follow from them.
// It lives in the leader's memory only. Performs no I/O.
class UsageTracker {
 public:
  void RecordReport(NodeId node_id, pb::StorageReport report);
  // Call it once the node's data counts on other nodes or no longer exists.
  void RemoveReport(NodeId node_id);

  // Returns an empty report for a node that has sent none.
  const pb::StorageReport& GetReport(NodeId node_id) const;
  bool HasAllReports(const ClusterMap& map) const;  // Of the nodes that are up.
  uint64_t GetNodePoolBytes(NodeId node_id, PoolId pool_id) const;
  uint64_t GetPoolBytes(PoolId pool_id) const;  // Logical bytes.
  pb::SpaceUsage GetSpaceUsage(const ClusterMap& map) const;
  // Returns how much a node may write before it reports again: so little that all nodes together
  // use only a fraction of the space that is left below a quota.
  uint64_t GetReportThreshold(const ClusterMap& map) const;

  // True if a pool's usage has reached its quota and the pool is not flagged yet. O(1).
  bool IsFullFlagMissing(const ClusterMap& map) const;
  // Sets or clears the full flag of each pool. A pool at its quota stays full until its usage is
  // 5% below it. The groups of a full metadata pool stay writable: shards refuse to grow instead.
  void UpdateFullFlags(MapEditor& editor) const;
  // Changes the quota and recomputes the flag without hysteresis.
  void SetQuota(MapEditor& editor, PoolId pool_id, uint64_t quota_bytes) const;

 private:
  uint64_t GetBytesBelowQuota(const pb::PoolInfo& pool) const;
  bool AreNodesExhausted(const ClusterMap& map, PoolId pool_id) const;
  void UpdateFullFlag(MapEditor& editor, PoolId pool_id, uint64_t margin_bytes) const;

  absl::flat_hash_map<NodeId, pb::StorageReport> reports_;
  std::array<uint64_t, kPoolCount> replica_bytes_{};  // The sums over reports_.
};

}  // namespace epochfs
