#pragma once

#include "storage/repair/content_comparer.h"
#include "storage/repair/orphan_collector.h"
#include "storage/repair/replica_copier.h"

namespace epochfs {

// Finds damaged records and replaces them with other members' copies.
class Scrubber {
 public:
  Scrubber(Runtime& runtime, LocalStore& store, ReplicaCopier& copier, OrphanCollector& collector,
           ContentComparer& comparer)
      : runtime_(runtime),
        store_(store),
        copier_(copier),
        collector_(collector),
        comparer_(comparer) {}

  // Each runs until it is cancelled.
  // Verifies and compares all records at a throttled rate, with `interval` between passes unless
  // the store requests one. If the store has records, the first pass starts within a minute.
  Task<> RunPasses(Duration interval);
  // Repairs the segments that any read has reported as damaged.
  Task<> RunRepairs();

  // True from the store's request for a pass until that pass has ended.
  bool HasUnlocatedDamage() const { return is_locating_damage_ || store_.damage().is_scrub_needed; }

 private:
  Task<Status> ScrubAllSegments();
  Task<Status> RepairSegment(SegmentKey key);

  Runtime& runtime_;
  LocalStore& store_;
  ReplicaCopier& copier_;
  OrphanCollector& collector_;
  ContentComparer& comparer_;
  bool is_locating_damage_ = false;
};

}  // namespace epochfs
