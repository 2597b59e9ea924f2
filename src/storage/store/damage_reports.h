#pragma once

#include <absl/container/btree_set.h>

#include "runtime/sync.h"
#include "storage/segment_key.h"

namespace epochfs {

// Damage that the local store has detected, for the scrubber to repair.
struct DamageReports {
  absl::btree_set<SegmentKey> segments;
  bool is_scrub_needed = false;  // Records are damaged, and their segments are not known.
  Condition changed;

  void AddSegment(const SegmentKey& key) {
    if (segments.insert(key).second) changed.NotifyAll();
  }
  void RequestScrub() {
    is_scrub_needed = true;
    changed.NotifyAll();
  }
};

}  // namespace epochfs
