#pragma once

#include <array>
#include <memory>
#include <string>
#include <vector>

#include "storage/log/commit_marks.h"
#include "storage/log/container_set.h"

namespace epochfs {

// The bytes of one commit without its padding, and their location.
struct CommitCopy {
  ContainerId container_id{};
  uint32_t offset = 0;
  Bytes data;
};

// The file "commit-copies", which has a second copy of the recent small commits (feature level 2).
//
// A commit mark must follow the sync of its commit, or a torn write would look like damage. A copy
// replaces the mark and is written in parallel with the commit: a replay writes each intact copy to
// its container again. So damage to one of the two after the acknowledgement loses nothing, and a
// crash before it leaves a whole commit or a torn one. See journal/commit-copies.md.
//
// Each slot has zeros or a kCommitCopy entry. Its object_id is the container, its segment_offset
// the commit's offset there, and its synced_entry_count a mark for the container's earlier commits.
class CommitCopies {
 public:
  // A larger copy would gain little time for its bytes.
  static constexpr size_t kSlotSize = 20 * kKiB;
  // Twice the commits that a log has in flight. So before a slot is overwritten, the synced header
  // of a later copy marks its commit.
  static constexpr size_t kSlotsPerLog = 2 * CommitMarks::kSlotsPerLog;
  static constexpr size_t kLogCount = 2;  // The journal log and the data log.
  static constexpr size_t kFileSize = kLogCount * kSlotsPerLog * kSlotSize;

  CommitCopies(Runtime& runtime, std::string directory)
      : runtime_(runtime), directory_(std::move(directory)) {}

  // Returns the intact copies, and adds the marks of all intact headers to `synced_counts`.
  Task<Result<std::vector<CommitCopy>>> Load(SyncedEntryCounts& synced_counts);
  // Creates the file if it is missing. Until this succeeds, Accepts returns false.
  Task<Status> Enable();

  // `size` is that of the commit without its padding.
  bool Accepts(LogKind log, size_t size) const;
  // Copies the first `size` bytes of `pages`, which are written at `offset`. Requires Accepts, and
  // that the header and the first `synced_entry_count` entries of `container` are synced.
  Task<Status> WriteCopy(const ContainerHeader& container, uint32_t offset,
                         uint32_t synced_entry_count, const BytesList& pages, size_t size);

 private:
  std::string GetPath() const { return directory_ + "/commit-copies"; }
  // Returns the blocks of the slot's entry, up to the first unreadable one.
  Task<Result<Bytes>> ReadSlot(DiskFile& file, uint32_t offset);

  Runtime& runtime_;
  std::string directory_;
  std::unique_ptr<DiskFile> file_;  // Null until Enable has succeeded.
  std::array<uint64_t, kLogCount> copy_counts_{};
};

// Writes `copy` to its container unless that has the same bytes. Returns whether it has written.
Task<Result<bool>> RestoreCommit(ContainerSet& containers, const CommitCopy& copy);

}  // namespace epochfs
