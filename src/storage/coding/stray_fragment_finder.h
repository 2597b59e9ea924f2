#pragma once

#include "storage/repair/orphan_collector.h"
#include "storage/repair/replica_copier.h"

namespace epochfs {

// Finds out whether the map has lost track of local fragments, as a forced restore can make it. A
// node deletes no fragment because of the map alone.
class StrayFragmentFinder {
 public:
  StrayFragmentFinder(const NodeEpoch& node_epoch, LocalStore& store, ReplicaCopier& copier,
                      OrphanCollector& collector)
      : node_epoch_(node_epoch), store_(store), copier_(copier), collector_(collector) {}

  // Returns the code of the segments under `storage_id` if they are fragments, and one is
  // referenced but not known to be on the member with that id. The node must not be that member.
  Task<Result<std::optional<StripeCode>>> FindStrayCode(GroupId storage_id);

 private:
  Task<Result<bool>> IsAnyMissingOnMember(ReplicaGroup group, GroupId storage_id);
  Task<Result<bool>> IsAnyReferenced(std::vector<SegmentKey> keys);
  Task<Result<std::optional<StripeCode>>> ReadCode(SegmentKey key);

  const NodeEpoch& node_epoch_;
  LocalStore& store_;
  ReplicaCopier& copier_;
  OrphanCollector& collector_;
};

}  // namespace epochfs
