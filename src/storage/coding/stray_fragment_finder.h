#pragma once

#include "storage/repair/orphan_collector.h"
#include "storage/store/local_store.h"

namespace epochfs {

// Finds out whether the map has lost track of local fragments, as a forced restore can make it. A
// node deletes no fragment because of the map alone.
class StrayFragmentFinder {
 public:
  StrayFragmentFinder(LocalStore& store, OrphanCollector& collector)
      : store_(store), collector_(collector) {}

  // Returns the code of the segments under `storage_id` if they are fragments, and one is
  // referenced. For a group that the map lacks, or whose members are not all trusted.
  Task<Result<std::optional<StripeCode>>> FindStrayCode(GroupId storage_id);

 private:
  Task<Result<bool>> IsAnyReferenced(std::vector<SegmentKey> keys);
  Task<Result<std::optional<StripeCode>>> ReadCode(SegmentKey key);

  LocalStore& store_;
  OrphanCollector& collector_;
};

}  // namespace epochfs
