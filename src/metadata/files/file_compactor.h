#pragma once

#include <absl/container/btree_set.h>

#include "metadata/files/copy_budget.h"
#include "metadata/files/garbage_survey.h"
#include "metadata/files/stream_table.h"
#include "metadata/tables/inode_table.h"
#include "metadata/versions/cut_table.h"
#include "proto/storage.pb.h"

namespace epochfs {

// Rewrites fragmented files in the background. It merges small adjacent extents, and then empties
// sparse segments. It never delays a writer: copies are discarded if the file has changed. Of the
// attributes, it changes only content_version, and it adds no feed record.
//
// Each copy needs the consent of CopyBudget. Merging may need a second copy of the whole file. A
// sparse segment is emptied as a unit, so that also runs on a full pool if it frees space.
class FileCompactor {
 public:
  // Returns whether the snapshot does not show the file.
  using HiddenFileCheck = std::function<Task<Result<bool>>(uint64_t snapshot_id, InodeId)>;
  // The garbage of one file that a full pool would free if no snapshot had its segments.
  struct RetainedGarbage {
    uint64_t byte_count = 0;
    uint64_t min_segment_counter = UINT64_MAX;  // See GetSegmentCounter.
  };

  FileCompactor(const ShardContext& shard, InodeTable& inodes, CapabilityTable& capabilities,
                StreamTable& streams, DeletionQueue& deletions, const CutTable& cuts,
                HiddenFileCheck is_file_hidden)
      : shard_(shard),
        inodes_(inodes),
        capabilities_(capabilities),
        streams_(streams),
        deletions_(deletions),
        cuts_(cuts),
        is_file_hidden_(std::move(is_file_hidden)) {}

  // As of each file's last compaction on a full pool. The file may have changed since.
  const absl::btree_map<InodeId, RetainedGarbage>& retained_garbage() const {
    return retained_garbage_;
  }
  // Schedules the compaction of `inode` if it is fragmented. The schedule is not journaled.
  void ScheduleIfFragmented(const pb::StoredInode& inode);
  // Runs until it is cancelled.
  Task<> Run();

 private:
  // Adjacent extents that are rewritten as one.
  using ExtentRun = std::vector<pb::Extent>;
  struct Window {
    std::vector<ExtentRun> runs;
    std::optional<uint64_t> next_offset;          // Absent in the last window.
    CopyEffect effect = CopyEffect::kFreesSpace;  // The worst of its extents.
  };
  enum class CommitKind : uint8_t {
    kMerge,
    kLastMerge,
    kMove,  // Part of the extents of sparse segments. The stream stays open.
    kLastMove,
  };

  bool IsPoolFull() const { return shard_.map().pool(PoolId::kData).is_full(); }
  // While the pool is full, schedules each file that has garbage, and repeats failed compactions.
  // Also repeats them after the deletion of a snapshot.
  Task<> ScheduleFilesOfFullPool();
  // Ends early if the pool is no longer full.
  Task<Status> ScanInodes();
  // Sleeps for a duty cycle of 50%.
  Task<> ThrottleSince(TimePoint start_time);
  Task<> CompactFile(InodeId inode_id);
  Task<> AbandonCompaction(InodeId inode_id, Error error);
  void AddFailedFile(InodeId inode_id);
  // Fails with kBusy if the file has a writer, and with kVersionMismatch if it has changed.
  Result<pb::StoredInode> LoadIdleFile(Transaction& transaction, InodeId inode_id,
                                       std::optional<uint64_t> content_version = std::nullopt);

  Task<Status> MergeExtents(InodeId inode_id);
  Result<Window> PlanWindow(Transaction& transaction, pb::FileContent& content, uint64_t offset);

  Task<Status> EmptySparseSegments(InodeId inode_id);
  // Fills `survey` if the file has enough garbage, and returns the file's content_version.
  Task<Result<uint64_t>> SurveyFile(InodeId inode_id, GarbageSurvey& survey);
  // Returns the extents of those `segments` whose copy the budget admits.
  Task<Result<std::vector<pb::Extent>>> AdmitSegments(
      InodeId inode_id, uint64_t content_version,
      std::span<const GarbageSurvey::SparseSegment> segments);
  // Returns whether a snapshot would retain the segment after the file has released it.
  Task<bool> IsRetainedAfterRelease(InodeId inode_id, const pb::SegmentUsage& usage);
  // Commits nothing before all `extents` are copied. Advances `content_version`.
  Task<Status> MoveExtents(InodeId inode_id, uint64_t& content_version,
                           std::vector<pb::Extent> extents);

  // A copy in the repair class can set the metadata pool's full flag, which refuses creations and
  // renames. So that class is used only after the data pool has stayed full for a while.
  pb::SpaceClass ChooseSpaceClass();
  // CopyRuns with a timeout.
  Task<Result<std::vector<pb::Extent>>> CopyWindow(std::span<const ExtentRun> runs);
  Task<Result<std::vector<pb::Extent>>> CopyRuns(std::span<const ExtentRun> runs);
  Task<Status> CommitWindow(InodeId inode_id, uint64_t& content_version,
                            const std::vector<pb::Extent>& copies, CommitKind kind);
  Task<> DiscardCopies();

  const ShardContext& shard_;
  InodeTable& inodes_;
  CapabilityTable& capabilities_;
  StreamTable& streams_;
  DeletionQueue& deletions_;
  const CutTable& cuts_;
  HiddenFileCheck is_file_hidden_;
  CopyBudget budget_{shard_};
  absl::btree_set<InodeId> scheduled_ids_;
  absl::btree_set<InodeId> failed_ids_;  // On a full pool, or for lack of budget.
  absl::btree_map<InodeId, RetainedGarbage> retained_garbage_;
  Condition file_scheduled_;
  // When copies may use the repair class, if the pool has been full since `full_epoch_`.
  uint64_t full_epoch_ = 0;
  TimePoint repair_class_time_ = TimePoint::max();
};

}  // namespace epochfs
