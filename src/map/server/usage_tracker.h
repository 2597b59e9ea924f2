#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include "map/server/map_editor.h"

namespace epochfs {

// A full flag clears once the usage is below the quota by this part of it.
inline constexpr uint64_t kQuotaHysteresisDivisor = 20;

// The latest report of each storage node, and the pool usage and full flags that follow from them.
// It lives in the leader's memory only. Performs no I/O.
class UsageTracker {
 public:
  UsageTracker() = default;  // It accepts no report.
  explicit UsageTracker(const ClusterMap& map) : map_(&map) {}

  void RecordReport(NodeId node_id, pb::StorageReport report);
  // Call it once the node's data counts on other nodes or no longer exists.
  void RemoveReport(NodeId node_id);
  // Call it after edits of nodes or groups.
  void RecountGroups();

  // Returns an empty report for a node that has sent none.
  const pb::StorageReport& GetReport(NodeId node_id) const;
  bool HasAllReports(const ClusterMap& map) const;  // Of the nodes that are up.
  uint64_t GetNodePoolBytes(NodeId node_id, PoolId pool_id) const;
  // Returns logical bytes. A group counts once, however many complete or partial copies it has.
  uint64_t GetPoolBytes(PoolId pool_id) const;
  // Returns the bytes of all replicas and fragments.
  uint64_t GetRawBytes(PoolId pool_id) const { return replica_bytes_[ToInteger(pool_id)]; }
  // The logical bytes in the stripes of all coded groups, or of one.
  uint64_t coded_bytes() const { return coded_bytes_; }
  uint64_t GetCodedBytes(GroupId group_id) const;
  uint64_t GetStoredBytes(NodeId node_id, GroupId storage_id) const;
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
  // Sets or clears exceeds_ssd_space of the metadata pool. Returns whether the flag has changed.
  bool UpdateSsdSpaceFlag(MapEditor& editor) const;

 private:
  using MemberBytes = absl::InlinedVector<uint64_t, kReplicaCount>;
  struct ReportedGroup {
    absl::InlinedVector<std::pair<NodeId, uint64_t>, kReplicaCount> node_bytes;
    int64_t excess_bytes = 0;  // The sum of node_bytes, minus three replicas of the group's size.
    // From the outage of a member until the two smallest replicas have the same size.
    bool may_have_obsolete_segments = false;
  };

  // Applies the differences between two reports of a node, which list their groups in order.
  void UpdateGroups(NodeId node_id, const pb::StorageReport& old_report,
                    const pb::StorageReport& report);
  void SetGroupBytes(NodeId node_id, GroupId group_id, uint64_t size_bytes);
  void RecountGroup(GroupId group_id, ReportedGroup& reported);
  void RecountCodedGroup(const ReplicaGroup& group);
  // Returns the sizes on the members that are trusted and up, in ascending order.
  MemberBytes ListMemberBytes(const ReplicaGroup& group) const;
  // Returns the size of three replicas, from the members that are up to date, or 0 for fragments.
  uint64_t EstimateReplicaBytes(GroupId group_id, const ReportedGroup& reported) const;
  // Returns the logical bytes of file data that fit on the nodes.
  uint64_t ComputeDataSpace(const ClusterMap& map) const;
  // Returns the logical bytes of the metadata groups that have a member without an SSD.
  uint64_t GetMetadataBytesOutsideSsds() const;
  uint64_t GetBytesBelowQuota(const pb::PoolInfo& pool) const;
  bool AreNodesExhausted(const ClusterMap& map, PoolId pool_id) const;
  void UpdateFullFlag(MapEditor& editor, PoolId pool_id, uint64_t margin_bytes) const;

  const ClusterMap* map_ = nullptr;
  absl::flat_hash_map<NodeId, pb::StorageReport> reports_;
  std::array<uint64_t, kPoolCount> replica_bytes_{};    // The sums over reports_.
  absl::flat_hash_map<GroupId, ReportedGroup> groups_;  // By storage id.
  absl::flat_hash_map<GroupId, uint64_t> coded_group_bytes_;
  uint64_t coded_bytes_ = 0;                        // Their sum.
  std::array<int64_t, kPoolCount> excess_bytes_{};  // The sums over groups_.
};

}  // namespace epochfs
