#pragma once

#include <map>
#include <memory>
#include <string>

#include "runtime/disk.h"
#include "runtime/runtime.h"
#include "storage/log/entry_format.h"

namespace epochfs {

// For some containers, a number of leading entries that are known to have been synced.
using SyncedEntryCounts = std::map<ContainerId, uint32_t>;

// The file "commit-marks", which states how far each log was synced. A log writes a mark between
// the sync of a commit and its acknowledgement, so a replay can tell damage from a torn write. The
// marks are outside the containers, so that a fault at the end of one does not erase both.
//
// Each block is a slot, with zeros or the header of a kMarker entry whose object_id is a container.
class CommitMarks {
 public:
  // A log uses its slots in turn, so that this many of its commits can be in flight.
  static constexpr size_t kSlotsPerLog = 6;

  CommitMarks(Runtime& runtime, std::string directory)
      : runtime_(runtime), directory_(std::move(directory)) {}

  // Creates the file if it is missing, and returns its marks. Ignores damaged slots.
  Task<Result<SyncedEntryCounts>> Load();
  // Requires that the first `entry_count` entries of `container` are synced. `commit_index` is
  // consecutive within the container's log.
  Task<Status> WriteMark(const ContainerHeader& container, uint32_t entry_count,
                         uint64_t commit_index);
  // For a container that may never get a seal. Only kSlotsPerLog later calls of this function
  // overwrite the mark. Requires the same as WriteMark.
  Task<Status> WriteFinalMark(ContainerId container_id, uint32_t entry_count);

 private:
  Task<Status> WriteSlot(LogKind log, uint64_t sequence_number, ContainerId container_id,
                         uint32_t entry_count);

  Runtime& runtime_;
  std::string directory_;
  std::unique_ptr<DiskFile> file_;
  uint64_t final_mark_count_ = 0;
};

}  // namespace epochfs
