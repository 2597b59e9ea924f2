#pragma once

#include <absl/container/btree_set.h>

#include <vector>

#include "storage/repair/orphan_collector.h"
#include "storage/repair/repair_throttle.h"
#include "storage/repair/replica_copier.h"

namespace epochfs {

// Returns the other nodes whose records `node_id` must hold before it may be trusted in `group`:
// any one trusted member, or else all members and former members that are not lost, provided that
// the group is recoverable. Fails with kUnavailable if neither exists. In a coded group, the
// sources only list the stripes, and parity_count + 1 intact members are enough.
Result<std::vector<NodeId>> ChooseCatchUpSources(Runtime& runtime, const ClusterMap& map,
                                                 const ReplicaGroup& group, NodeId node_id);

// Returns the bytes that `node_id` reads to rebuild a fragment, or 0 if that must not be throttled:
// a restarted member lacks little, and a coded group that lacks two fragments is at risk.
uint64_t GetThrottledReadBytes(const ClusterMap& map, const ReplicaGroup& group, NodeId node_id,
                               uint64_t fragment_size);

// Makes the local replica of a group hold every acknowledged record of its earlier versions.
class GroupCatchUp {
 public:
  GroupCatchUp(Runtime& runtime, const NodeEpoch& node_epoch, ReplicaCopier& copier,
               OrphanCollector& collector, RepairThrottle& throttle)
      : runtime_(runtime),
        node_epoch_(node_epoch),
        copier_(copier),
        collector_(collector),
        throttle_(throttle) {}

  // Retries until it succeeds. Cancel it when the group's version changes: a source that restarts
  // meanwhile may have lost its disk, and its start changes the version.
  Task<> CatchUp(GroupId group_id);
  // Copies segments that `source` listed at group.version. Continues after a segment that has no
  // intact copy, and stores that error in `corruption`.
  Task<Status> CopySegments(const ReplicaGroup& group, NodeId source,
                            std::span<const SegmentSummary> segments, Status& corruption);

 private:
  static constexpr size_t kGroupConcurrency = 4;

  Task<Status> TryCatchUp(GroupId group_id);
  // Alternates between listing a page and copying it, so its memory is independent of the group.
  // Adds the segments with detached records on `source` to `detached_ids`.
  Task<Status> CopyFromSource(const ReplicaGroup& group, NodeId source,
                              absl::btree_set<SegmentId>& detached_ids);
  // Skips a stripe that it cannot decode only if that is unreferenced, or its loss was accepted.
  Task<Status> RebuildFragment(const ReplicaGroup& group, SegmentSummary stripe,
                               Status& corruption);

  Runtime& runtime_;
  const NodeEpoch& node_epoch_;
  ReplicaCopier& copier_;
  OrphanCollector& collector_;
  RepairThrottle& throttle_;
  // Each pool has its own limit, so that journal groups do not wait for the copy of file data.
  std::array<Semaphore, kPoolCount> permits_{
      Semaphore(kGroupConcurrency), Semaphore(kGroupConcurrency), Semaphore(kGroupConcurrency)};
  Semaphore coded_permits_{kGroupConcurrency};
};

}  // namespace epochfs
