#pragma once

#include "storage/store/segment_writer.h"

namespace epochfs {

// Writes the index behind the logs. A periodic checkpoint covers only the entries that preceded the
// previous one, so a segment that lives for less than one interval never reaches the key-value
// store, and a restart replays at most two intervals.
class IndexCheckpointer {
 public:
  IndexCheckpointer(Runtime& runtime, ContainerSet& containers, SegmentIndex& index,
                    const SegmentWriter& writer, uint64_t memory_budget_bytes)
      : runtime_(runtime),
        containers_(containers),
        index_(index),
        writer_(writer),
        memory_budget_bytes_(memory_budget_bytes) {}

  // Waits for one interval, or until the index exceeds half of its budget, and writes a checkpoint.
  Task<Status> RunOnce();
  // Writes a checkpoint of everything that is applied.
  Task<Status> WriteFullCheckpoint() { return WriteCheckpoint(writer_.GetAppliedLsn()); }

  // Call it after the index has grown.
  void CheckMemory();
  // Appends wait while this holds.
  bool IsOverBudget() const { return index_.dirty_bytes() > memory_budget_bytes_; }

 private:
  Task<Status> WriteCheckpoint(Lsn lsn);

  Runtime& runtime_;
  ContainerSet& containers_;
  SegmentIndex& index_;
  const SegmentWriter& writer_;
  uint64_t memory_budget_bytes_;
  Semaphore mutex_{1};
  Condition memory_exceeded_;
};

}  // namespace epochfs
