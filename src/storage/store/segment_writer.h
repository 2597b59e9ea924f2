#pragma once

#include <array>
#include <deque>
#include <memory>
#include <span>
#include <vector>

#include "storage/index/segment_index.h"
#include "storage/log/container_log.h"
#include "storage/store/record.h"

namespace epochfs {

// Logs the changes of segments, and applies each record to the index once it is synced. It checks
// no space limit.
class SegmentWriter {
 public:
  // Runs after each commit and each deletion.
  using ChangeCallback = std::function<void(const Status& status)>;

  SegmentWriter(Runtime& runtime, ContainerSet& containers, CommitMarks& marks,
                CommitCopies& copies, RangeCache& cache, SegmentIndex& index,
                ChangeCallback on_change);
  // Call it before the first change. `next_lsn` exceeds every LSN and container id on the disk.
  void SetNextLsn(Lsn next_lsn) { next_lsn_ = next_lsn; }

  // `record` starts at the segment's admitted length. A segment's pending appends share one log,
  // which takes precedence over `log`.
  CommitPtr AppendRecord(Segment& segment, const Record& record, LogKind log);
  // Writes a new copy of a synced record of `segment`.
  CommitPtr RewriteRecord(Segment& segment, const Record& record);
  // Takes effect at once, and is durable after the next FlushDeletions.
  void DeleteSegment(Segment& segment);

  // Logs the deletions so far, and the release of `container_ids`. One call at a time.
  Task<Status> FlushDeletions(std::span<const ContainerId> container_ids);
  // Returns once the container is complete.
  Task<Status> SealContainer(const ContainerHeader& container);

  // Returns an LSN through which every entry is applied to the index or dropped.
  Lsn GetAppliedLsn() const;
  bool has_unlogged_deletions() const { return !unlogged_deletions_.empty(); }
  // The size of the pending appends, with headers.
  uint64_t pending_bytes() const { return pending_bytes_; }
  uint64_t pending_record_count() const { return pending_record_count_; }

 private:
  struct PendingRecord {
    SegmentPtr segment;
    uint32_t deletion_count;  // The record is dropped if the segment's count has changed.
    bool is_append;
    RecordLocation location;
    uint64_t group_version;
    Lsn lsn;
    const Commit* commit;
  };

  CommitPtr LogRecord(Segment& segment, const Record& record, LogKind log, bool is_append);
  void ApplyCommit(const Commit& commit);
  void ApplyRecord(const PendingRecord& record, bool is_synced);

  SegmentIndex& index_;
  ChangeCallback on_change_;
  Lsn next_lsn_ = 0;
  uint64_t pending_bytes_ = 0;
  uint64_t pending_record_count_ = 0;
  std::vector<EntryFields> unlogged_deletions_;
  std::array<std::deque<PendingRecord>, kLogCount> pending_records_;
  std::array<std::unique_ptr<ContainerLog>, kLogCount> logs_;
};

}  // namespace epochfs
