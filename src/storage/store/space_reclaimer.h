#pragma once

#include <absl/container/btree_map.h>

#include "storage/store/container_compactor.h"
#include "storage/store/index_checkpointer.h"
#include "storage/store/space_limits.h"

namespace epochfs {

// Frees the space of deleted records. A container whose records are all deleted is released without
// any copying. Any other is compacted only when space is short or its garbage is old, because most
// of its records will soon be deleted too.
class SpaceReclaimer {
 public:
  SpaceReclaimer(Runtime& runtime, const SpaceLimits& limits, ContainerSet& containers,
                 ContainerReader& reader, SegmentIndex& index, SegmentWriter& writer,
                 IndexCheckpointer& checkpointer, ContainerCompactor compactor)
      : runtime_(runtime),
        limits_(limits),
        containers_(containers),
        reader_(reader),
        index_(index),
        writer_(writer),
        checkpointer_(checkpointer),
        compactor_(compactor) {}

  // Each waits for work and performs one step. Run each in its own loop.
  Task<Status> RunReleaseOnce();
  Task<Status> RunCompactionOnce();

  // Call it after a commit or a deletion.
  void NotifyChange() { store_changed_.NotifyAll(); }
  // Looks for a victim now instead of after the next release.
  void RequestCompaction() { compaction_requested_.NotifyAll(); }
  // Treats the containers of `segment`, which is about to be coded, as young. Coding follows the
  // order of the writes, so it soon releases their other large segments too.
  void PostponeCompaction(const Segment& segment);
  // Call it for each append of a client's file data.
  void RecordClientWrite();
  // Returns whether waiting can reduce the occupied space.
  bool CanReclaim() const { return is_compacting_ || ChooseVictim() != nullptr; }
  Condition& space_released() { return space_released_; }

 private:
  enum class Pressure : uint8_t {
    kNone,
    kModerate,  // Three quarters of the space for file data is occupied.
    kUrgent,    // Appends are about to wait for garbage to be reclaimed.
  };

  Pressure GetPressure() const;
  // A container is compacted only if its share of garbage exceeds the result.
  double GetMinGarbageRatio(const Container& container, Pressure pressure, TimePoint now) const;
  Task<Status> ReleaseDeadContainers();
  // Returns the container with the largest share of garbage that is worth compacting now, if any.
  const Container* ChooseVictim() const;
  Task<Status> CompactContainer(ContainerHeader container);
  // Slows the compaction that follows coding, while clients write and space is not short.
  Task<> PauseAfterBatch(ContainerId id, uint64_t size);

  Runtime& runtime_;
  const SpaceLimits& limits_;
  ContainerSet& containers_;
  ContainerReader& reader_;
  SegmentIndex& index_;
  SegmentWriter& writer_;
  IndexCheckpointer& checkpointer_;
  ContainerCompactor compactor_;
  TimePoint next_flush_time_ = TimePoint::min();
  TimePoint busy_end_time_ = TimePoint::min();
  bool is_compacting_ = false;
  absl::btree_map<ContainerId, TimePoint> retry_times_;  // For compactions that failed.
  absl::btree_map<ContainerId, TimePoint> postponement_end_times_;
  Semaphore release_mutex_{1};
  Condition store_changed_;
  Condition compaction_requested_;
  Condition space_released_;
};

}  // namespace epochfs
