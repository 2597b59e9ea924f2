#pragma once

#include <absl/container/btree_map.h>

#include "base/ids.h"

namespace epochfs {

// A set of instance ids, stored as maximal ranges.
class InstanceSet {
 public:
  // Maps the first id of each range to its last.
  using Ranges = absl::btree_map<InstanceId, InstanceId>;

  // Requires first <= last.
  void InsertRange(InstanceId first, InstanceId last);
  void Insert(InstanceId instance_id) { InsertRange(instance_id, instance_id); }
  bool Contains(InstanceId instance_id) const;
  // Returns the ids of this set that are not in `excluded`.
  InstanceSet ComputeDifference(const InstanceSet& excluded) const;

  bool empty() const { return ranges_.empty(); }
  const Ranges& ranges() const { return ranges_; }

 private:
  Ranges ranges_;
};

}  // namespace epochfs
