#pragma once

#include <functional>
#include <vector>

#include "storage/log/container_reader.h"
#include "storage/store/damage_reports.h"
#include "storage/store/segment_writer.h"

namespace epochfs {

// Copies the live records of a container to the background log, a bounded batch at a time.
class ContainerCompactor {
 public:
  struct LiveRecord {
    SegmentPtr segment;
    RecordLocation location;

    bool IsCurrent() const;
  };

  // Runs between two batches, with the size of the first.
  using BatchPause = std::function<Task<>(uint64_t size)>;

  ContainerCompactor(ContainerSet& containers, ContainerReader& reader, SegmentIndex& index,
                     SegmentWriter& writer, DamageReports& damage)
      : containers_(containers), reader_(reader), index_(index), writer_(writer), damage_(damage) {}

  // `container` is complete. Damaged records stay in it, and are reported. If one has no readable
  // header, only a scrub can find its segment: one is requested, unless `is_retry`.
  Task<> Compact(ContainerHeader container, bool is_retry, BatchPause pause);
  // Copies those of `records` that are still current, in their order. Returns the size of the
  // records that it reports as damaged instead.
  Task<Result<uint64_t>> RelocateBatch(std::vector<LiveRecord> records, CachePolicy cache_policy);

 private:
  // Adds the size of the records that it reports as damaged to `damaged_bytes`.
  Task<Status> RelocateRecords(ContainerHeader container, const BatchPause& pause,
                               uint64_t& damaged_bytes);

  ContainerSet& containers_;
  ContainerReader& reader_;
  SegmentIndex& index_;
  SegmentWriter& writer_;
  DamageReports& damage_;
};

}  // namespace epochfs
