#pragma once

#include "storage/repair/orphan_collector.h"
#include "storage/repair/replica_copier.h"

namespace epochfs {

// Finds damaged records and replaces them with other members' copies.
class Scrubber {
 public:
  Scrubber(Runtime& runtime, LocalStore& store, ReplicaCopier& copier, OrphanCollector& collector)
      : runtime_(runtime), store_(store), copier_(copier), collector_(collector) {}

  // Each runs until it is cancelled.
  // Verifies all records at a throttled rate, with `interval` between passes unless the store
  // requests one.
  Task<> RunPasses(Duration interval);
  // Repairs the segments that any read has reported as damaged.
  Task<> RunRepairs();

 private:
  Task<Status> ScrubAllSegments();
  Task<Status> RepairSegment(SegmentKey key);

  Runtime& runtime_;
  LocalStore& store_;
  ReplicaCopier& copier_;
  OrphanCollector& collector_;
};

}  // namespace epochfs
