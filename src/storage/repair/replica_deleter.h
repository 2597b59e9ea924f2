#pragma once

#include <absl/container/btree_set.h>

#include "storage/lineage_guard.h"
#include "storage/repair/orphan_collector.h"
#include "storage/repair/replica_copier.h"

namespace epochfs {

// Deletes the segments of a group that the node has left. The map alone is no evidence that other
// copies exist, because it may be outdated or restored from an old backup. So a segment is deleted
// only if each present member lists it, or if its authority declares it unreferenced.
class ReplicaDeleter {
 public:
  ReplicaDeleter(Runtime& runtime, LocalStore& store, ReplicaCopier& copier,
                 OrphanCollector& collector, LineageGuard& lineage_guard)
      : runtime_(runtime),
        store_(store),
        copier_(copier),
        collector_(collector),
        lineage_guard_(lineage_guard) {}

  // Returns how many referenced segments it has kept because a member lacks them. Succeeds with 0
  // only if nothing is left under `storage_id`. Requires that no append to it is in flight.
  Task<Result<size_t>> DeleteReplica(ReplicaGroup group, GroupId storage_id);

 private:
  // The local segments that a member lacks.
  struct MissingSegments {
    absl::btree_set<SegmentKey> keys;
    size_t referenced_count = 0;
    bool is_truncated = false;
  };

  // Deletes the unreferenced segments that the member lacks, and adds the others to `missing`.
  Task<Status> CompareWithMember(const ReplicaGroup& group, GroupId storage_id, NodeId member_id,
                                 MissingSegments& missing);

  Runtime& runtime_;
  LocalStore& store_;
  ReplicaCopier& copier_;
  OrphanCollector& collector_;
  LineageGuard& lineage_guard_;
};

}  // namespace epochfs
