#pragma once

#include "storage/repair/orphan_collector.h"
#include "storage/store/local_store.h"

namespace epochfs {

// Finds out whether the map has lost track of local fragments or replicas, as a forced restore can
// make it. A node deletes no fragment because of the map alone.
class StrayFragmentFinder {
 public:
  StrayFragmentFinder(LocalStore& store, OrphanCollector& collector)
      : store_(store), collector_(collector) {}

  // Returns the code of the segments under `storage_id`, which is empty for a replica, if one of
  // them is referenced. For a group that the map lacks, or whose members are not all trusted.
  Task<Result<std::optional<StripeCode>>> FindStrayCode(GroupId storage_id,
                                                        bool should_check_replica_references);

 private:
  Task<Result<bool>> IsAnyReferenced(std::vector<SegmentKey> keys);
  Task<Result<StripeCode>> ReadCode(SegmentKey key);

  LocalStore& store_;
  OrphanCollector& collector_;
};

}  // namespace epochfs
