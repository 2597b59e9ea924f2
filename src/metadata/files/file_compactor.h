#pragma once

#include <absl/container/btree_set.h>

#include "metadata/files/garbage_survey.h"
#include "metadata/files/stream_table.h"
#include "metadata/tables/inode_table.h"
#include "proto/storage.pb.h"

namespace epochfs {

// Rewrites fragmented files in the background. It merges small adjacent extents, and then empties
// sparse segments. It never delays a writer: copies are discarded if the file has changed. Of the
// attributes, it changes only content_version, and it adds no feed record.
//
// Merging may need a second copy of the whole file, so it runs only within the shard's share of the
// free space. A sparse segment is emptied as a unit, which always frees space, so that also runs on
// a full pool.
class FileCompactor {
 public:
  FileCompactor(const ShardContext& shard, InodeTable& inodes, CapabilityTable& capabilities,
                StreamTable& streams, DeletionQueue& deletions)
      : shard_(shard),
        inodes_(inodes),
        capabilities_(capabilities),
        streams_(streams),
        deletions_(deletions) {}

  // Schedules the compaction of `inode` if it is fragmented. The schedule is not journaled.
  void ScheduleIfFragmented(const pb::StoredInode& inode);
  // Runs until it is cancelled.
  Task<> Run();

 private:
  // Adjacent extents that are rewritten as one.
  using ExtentRun = std::vector<pb::Extent>;
  struct Window {
    std::vector<ExtentRun> runs;
    std::optional<uint64_t> next_offset;  // Absent in the last window.
  };
  enum class CommitKind : uint8_t {
    kMerge,
    kLastMerge,
    kMove,  // Part of the extents of sparse segments. The stream stays open.
    kLastMove,
  };

  bool IsPoolFull() const { return shard_.map().pool(PoolId::kData).is_full(); }
  // While the pool is full, schedules each file that has garbage, and repeats failed compactions.
  Task<> ScheduleFilesOfFullPool();
  // Ends early if the pool is no longer full.
  Task<Status> ScanInodes();
  // Sleeps for a duty cycle of 50%.
  Task<> ThrottleSince(TimePoint start_time);
  Task<> CompactFile(InodeId inode_id);
  Task<> AbandonCompaction(InodeId inode_id, Error error);
  // Fails with kNoSpace above the shard's share of the free space. All shards share half of it.
  Task<Status> CheckCopyBudget(uint64_t copy_bytes);
  // Fails with kBusy if the file has a writer, and with kVersionMismatch if it has changed.
  Result<pb::StoredInode> LoadIdleFile(Transaction& transaction, InodeId inode_id,
                                       std::optional<uint64_t> content_version = std::nullopt);

  Task<Status> MergeExtents(InodeId inode_id);
  static Result<Window> PlanWindow(Transaction& transaction, pb::FileContent& content,
                                   uint64_t offset);

  Task<Status> EmptySparseSegments(InodeId inode_id);
  // Fills `survey` if the file has enough garbage, and returns the file's content_version.
  Task<Result<uint64_t>> SurveyFile(InodeId inode_id, GarbageSurvey& survey);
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
  absl::btree_set<InodeId> scheduled_ids_;
  absl::btree_set<InodeId> failed_ids_;  // On a full pool.
  Condition file_scheduled_;
  // When copies may use the repair class, if the pool has been full since `full_epoch_`.
  uint64_t full_epoch_ = 0;
  TimePoint repair_class_time_ = TimePoint::max();
};

}  // namespace epochfs
