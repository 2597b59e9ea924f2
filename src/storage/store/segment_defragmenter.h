#pragma once

#include <absl/container/btree_set.h>

#include "storage/store/container_compactor.h"
#include "storage/store/space_limits.h"

namespace epochfs {

// A fragment is a sequence of a segment's records that are adjacent on the disk, and so cost one
// seek. Returns the records of each long run of small fragments, in segment order.
std::vector<RecordLocation> FindScatteredRecords(std::span<const RecordLocation> records);

// Rewrites the scattered records of file data contiguously. It runs within seconds of the appends,
// so it usually finds them in the write cache, and it also serves files that are never closed.
class SegmentDefragmenter {
 public:
  SegmentDefragmenter(Runtime& runtime, const SpaceLimits& limits, const ContainerSet& containers,
                      SegmentIndex& index, ContainerCompactor compactor)
      : runtime_(runtime),
        limits_(limits),
        containers_(containers),
        index_(index),
        compactor_(compactor) {}

  // Call it for each append and read. The schedule is bounded, and a restart loses it.
  void ScheduleCheck(const Segment& segment);
  // Waits for scheduled segments, and defragments them. Run it in a loop.
  Task<Status> RunOnce();

 private:
  Task<> DefragmentSegment(SegmentPtr segment);

  Runtime& runtime_;
  const SpaceLimits& limits_;
  const ContainerSet& containers_;
  SegmentIndex& index_;
  ContainerCompactor compactor_;
  absl::btree_set<SegmentKey> scheduled_keys_;
  Condition segment_scheduled_;
};

}  // namespace epochfs
