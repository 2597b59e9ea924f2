#include "map/instance_set.h"

#include <algorithm>

namespace epochfs {
namespace {

// True if no id lies between a range that ends at `last` and a later one that starts at `first`.
bool AreContiguous(InstanceId last, InstanceId first) {
  return first <= last || ToInteger(first) - 1 == ToInteger(last);
}

}  // namespace

void InstanceSet::InsertRange(InstanceId first, InstanceId last) {
  auto range = ranges_.upper_bound(first);
  if (range != ranges_.begin() && AreContiguous(std::prev(range)->second, first)) --range;
  while (range != ranges_.end() && AreContiguous(last, range->first)) {
    first = std::min(first, range->first);
    last = std::max(last, range->second);
    range = ranges_.erase(range);
  }
  ranges_.emplace(first, last);
}

bool InstanceSet::Contains(InstanceId instance_id) const {
  const auto next_range = ranges_.upper_bound(instance_id);
  return next_range != ranges_.begin() && instance_id <= std::prev(next_range)->second;
}

InstanceSet InstanceSet::ComputeDifference(const InstanceSet& excluded) const {
  InstanceSet difference;
  auto exclusion = excluded.ranges_.begin();
  for (const auto& [range_first, last] : ranges_) {
    for (InstanceId first = range_first;; first = InstanceId{ToInteger(exclusion->second) + 1}) {
      while (exclusion != excluded.ranges_.end() && exclusion->second < first) ++exclusion;
      if (exclusion == excluded.ranges_.end() || exclusion->first > last) {
        difference.InsertRange(first, last);
        break;
      }
      if (exclusion->first > first) {
        difference.InsertRange(first, InstanceId{ToInteger(exclusion->first) - 1});
      }
      if (exclusion->second >= last) break;
    }
  }
  return difference;
}

}  // namespace epochfs
