#pragma once

#include <memory>
#include <string>

#include "storage/store/container_checker.h"
#include "storage/store/segment_defragmenter.h"
#include "storage/store/segment_reader.h"
#include "storage/store/space_reclaimer.h"

namespace epochfs {

struct LocalStoreOptions {
  std::string directory;
  uint64_t quota_bytes = 0;  // At least kMinStorageQuota.
  uint64_t memory_budget_bytes = 0;
};

// The segments on one node's disk. It knows nothing of the cluster map or of other nodes.
//
// Invariants:
//  - A record is visible only once it is synced, and then survives a crash until it is deleted.
//  - A segment has no gap. A crash may undo a recent deletion, wholly or for a prefix.
//  - The files stay within the quota.
class LocalStore {
 public:
  LocalStore(Runtime& runtime, LocalStoreOptions options);

  // Removes the index of a store that is not open, so that the next Open rebuilds it.
  static Task<Status> RemoveIndex(Disk& disk, const std::string& directory);
  // Creates or recovers the store, and starts its background tasks. Call it first, and once.
  // Fails with kCorrupt if the index is damaged.
  Task<Status> Open();
  // Speeds up small commits. Call it once the disk has feature level 2: an earlier release would
  // take damage to such a commit for a torn write. Calls must not overlap.
  Task<Status> EnableCommitCopies() { return commit_copies_.Enable(); }
  // A random number that Open replaces if the store is new or synced records may be missing.
  uint64_t disk_id() const { return index_.disk_id(); }
  // Increases with each record or deletion.
  Lsn GetAppliedLsn() const { return writer_.GetAppliedLsn(); }
  // Whether Open found damage. Without an index, it cannot detect a missing container.
  bool may_have_lost_records() const { return may_have_lost_records_; }
  // Returns once a write has failed with anything but kNoSpace, or with kCorrupt once the index is
  // found damaged. The store then admits nothing.
  Task<Status> WaitForFailure();

  Task<Result<SegmentPtr>> LoadSegment(SegmentKey key);
  // See SegmentIndex::List.
  Task<Result<SegmentPage>> ListSegments(GroupId group_id, SegmentId start_id,
                                         const BucketDigests& skipped_digests = {});
  SegmentReader& reader() { return segment_reader_; }
  DetachedRecords& detached_records() { return index_.detached_records(); }
  // Returns the detached record at `offset`, or none if it is absent or damaged.
  Task<std::vector<Record>> ReadDetachedRecord(SegmentKey key, uint64_t offset);
  SegmentDefragmenter& defragmenter() { return defragmenter_; }

  // Admits `record` and returns the commit to wait for, which for a duplicate may be null. Fails
  // with kOffsetMismatch, kNoSpace, kInvalidArgument, kUnavailable, or kWouldBlock if the caller
  // should retry after WaitForSpace. Only a writeback of mapped pages counts against their reserve.
  Result<CommitPtr> Append(Segment& segment, const Record& record, pb::SpaceClass space_class,
                           LogKind log, bool is_writeback = false);
  // The same for a correct copy of a damaged record.
  Result<CommitPtr> Replace(Segment& segment, const Record& record);
  Task<> WaitForSpace();
  // Repeats `try_admit` for as long as it fails with kWouldBlock.
  Task<Result<CommitPtr>> RetryWhileBlocked(std::function<Result<CommitPtr>()> try_admit);
  // Also drops pending appends. The deletions become durable in the background.
  Task<Status> DeleteSegments(std::span<const SegmentKey> keys);
  void PostponeCompaction(const Segment& segment) { reclaimer_.PostponeCompaction(segment); }
  // Whether the next Open scans the container, and counts its damaged entries as lost.
  bool IsInLogTail(ContainerId id) const {
    return index_.tail().Contains(id) && containers_.containers().contains(id);
  }
  // Seals the open containers of records and writes a checkpoint that covers them.
  Task<Status> ClearLogTail();

  const UsageTable& usage() const { return index_.usage(); }
  DamageReports& damage() { return damage_; }
  // Returns the space of the live and the pending records.
  uint64_t GetUsedBytes() const;
  // Returns what counts against the limit of `space_class`: see GetCheckpointReserve.
  uint64_t GetChargedBytes(pb::SpaceClass space_class) const {
    return GetUsedBytes() + GetCheckpointReserve(space_class, usage().metadata_bytes());
  }
  // Returns the space that is left for file data, below the reserves of the quota and of the disk.
  uint64_t GetAvailableBytes() const;
  uint64_t GetCachedBytes() const { return container_reader_.GetCachedBytes(); }
  // Set when file data is refused; cleared, with hysteresis, once it fits again.
  bool is_full() const { return is_full_; }
  // Set, with hysteresis, while the live records exceed the limit of namespace growth. A journal
  // mixes all classes, so its shard refuses such mutations before it appends them.
  bool is_namespace_full() const { return is_namespace_full_; }
  // The current value from which that flag is updated in the background.
  bool ExceedsNamespaceLimit(uint64_t added_bytes = 0) const;
  Condition& full_flag_changed() { return full_flag_changed_; }

 private:
  Task<Status> Recover();
  // Reads only the index, and so finds them much sooner than a scrub.
  Task<> ReportSegmentsOfMissingContainers();
  Status CheckSpace(const Record& record, pb::SpaceClass space_class, bool is_writeback = false);
  uint64_t GetUnusedPageReserve();
  bool IsDiskFull() const;
  bool NeedsReclamation(uint64_t size, pb::SpaceClass space_class) const;
  void HandleChange(const Status& status);
  void HandleError(const Error& error);
  void UpdateIndexReserve();
  void UpdateFullFlag();
  void UpdateNamespaceFullFlag();
  void SetFullFlag(bool is_full);
  Task<> RunBackgroundLoop(std::function<Task<Status>()> run_once);

  Runtime& runtime_;
  LocalStoreOptions options_;
  SpaceLimits limits_;
  bool may_have_lost_records_ = false;
  bool is_full_ = false;
  bool is_namespace_full_ = false;
  uint64_t refused_bytes_ = 0;  // Of the largest file data record refused since is_full_ was set.
  // The writebacks since the start that may be above the limit for file data.
  uint64_t writeback_bytes_ = 0;
  TimePoint disk_full_expiry_time_ = TimePoint::min();
  Condition full_flag_changed_;
  Status failure_;
  Event failed_;
  DamageReports damage_;
  std::unique_ptr<DiskFile> space_probe_;  // An empty file, for the free space of its disk.

  ContainerSet containers_;
  CommitMarks commit_marks_{runtime_, options_.directory};
  CommitCopies commit_copies_{runtime_, options_.directory};
  RangeCache write_cache_;
  ContainerReader container_reader_;
  SegmentIndex index_;
  SegmentReader segment_reader_;
  SegmentWriter writer_;
  IndexCheckpointer checkpointer_;
  ContainerCompactor compactor_{containers_, container_reader_, index_, writer_, damage_};
  SpaceReclaimer reclaimer_;
  SegmentDefragmenter defragmenter_{runtime_, limits_, containers_, index_, compactor_};
  ContainerChecker checker_{runtime_, containers_, index_.usage(), writer_, damage_};
  TaskScope tasks_;
};

}  // namespace epochfs
