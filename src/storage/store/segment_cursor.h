#pragma once

#include <vector>

#include "storage/store/local_store.h"

namespace epochfs {

// Iterates over the segments of a store, in bounded memory.
class SegmentCursor {
 public:
  SegmentCursor(LocalStore& store, GroupId group_id) : store_(store), group_ids_{group_id} {}
  // All groups, from a random one on, so that passes which restarts interrupt still reach each.
  SegmentCursor(Runtime& runtime, LocalStore& store);

  // Returns the next segments, or none at the end.
  Task<Result<std::vector<SegmentKey>>> ReadNextBatch();

 private:
  LocalStore& store_;
  std::vector<GroupId> group_ids_;  // The last one is being listed.
  SegmentId next_segment_id_{};
};

}  // namespace epochfs
