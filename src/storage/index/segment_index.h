#pragma once

#include <boost/smart_ptr/intrusive_ptr.hpp>
#include <memory>
#include <span>
#include <string>
#include <vector>

#include "storage/index/container_catalog.h"
#include "storage/index/detached_records.h"
#include "storage/log/container_log.h"

namespace epochfs {

class SegmentIndex;

// The node's replica of a segment. An absent segment is one without records.
class Segment {
 public:
  // Appends that are admitted but not yet synced. They continue the segment without a gap.
  struct PendingAppends {
    uint64_t payload_bytes = 0;
    uint32_t record_count = 0;
    CommitPtr last_commit;
  };

  Segment(SegmentIndex& index, SegmentKey key) : index_(index), key_(key) {}

  const SegmentKey& key() const { return key_; }
  uint64_t group_version() const { return group_version_; }
  // Synced, ascending and contiguous from offset 0.
  const std::vector<RecordLocation>& records() const { return records_; }
  uint64_t length() const { return records_.empty() ? 0 : records_.back().end_offset(); }
  uint64_t admitted_length() const { return length() + pending_.payload_bytes; }
  PendingAppends& pending() { return pending_; }
  // Each counts up while the segment is in memory, so a task can tell what happened while it
  // waited.
  uint32_t deletion_count() const { return deletion_count_; }
  uint32_t relocation_count() const { return relocation_count_; }

  // Returns the records from the one that contains `offset` to the last.
  std::span<const RecordLocation> GetRecordsFrom(uint64_t offset) const;
  // Returns the record with exactly this range, or nullptr.
  const RecordLocation* FindRecord(uint64_t offset, uint64_t length) const;

 private:
  friend class SegmentIndex;
  static constexpr Lsn kClean = UINT64_MAX;

  // NOLINTBEGIN(readability-identifier-naming)
  friend void intrusive_ptr_add_ref(Segment* segment) { ++segment->reference_count_; }
  friend void intrusive_ptr_release(Segment* segment) { segment->RemoveReference(); }
  // NOLINTEND(readability-identifier-naming)
  void RemoveReference();
  uint64_t GetDirtyBytes() const;

  SegmentIndex& index_;
  SegmentKey key_;
  uint64_t group_version_ = 0;
  std::vector<RecordLocation> records_;
  PendingAppends pending_;
  std::vector<RecordLocation> stored_records_;  // As in the segment's row.
  Lsn first_dirty_lsn_ = kClean;                // Of the oldest change that the row lacks.
  uint32_t reference_count_ = 0;
  uint32_t deletion_count_ = 0;
  uint32_t relocation_count_ = 0;
  bool is_loaded_ = false;
};

// Keeps a segment in memory. It must not outlive the index.
using SegmentPtr = boost::intrusive_ptr<Segment>;

// The part of the logs that a restart must replay.
struct LogTail {
  Lsn checkpoint_lsn = 0;                        // Entries through it are not replayed.
  std::vector<ContainerId> older_container_ids;  // Begun by checkpoint_lsn, with later entries.

  bool Contains(ContainerId id) const;
};

struct SegmentSummary {
  SegmentId segment_id{};
  uint64_t length = 0;
  uint64_t group_version = 0;
};

struct SegmentPage {
  std::vector<SegmentSummary> segments;
  SegmentId next_segment_id{};  // Starts the next page; 0 after the last page.
};

// Maps segments to the locations of their records. A segment is in memory while it is referenced or
// dirty, and otherwise only a row of the key-value store. A segment that is deleted before a
// checkpoint selects it never gets a row.
class SegmentIndex {
 public:
  Task<Status> Open(Disk& disk, std::string directory, KeyValueStoreOptions options);

  // Usually does not suspend for a new or recently changed segment.
  Task<Result<SegmentPtr>> Load(SegmentKey key);
  // Appends `record`, or replaces the location of the record with the same range. Does nothing if
  // `record` is neither.
  void PutRecord(Segment& segment, const RecordLocation& record, uint64_t group_version, Lsn lsn);
  // Removes every record, pending ones included.
  void Delete(Segment& segment, Lsn lsn);

  // Lists a group's segments in key order from `start_id` on, without the buckets whose digest
  // equals that in `skipped_digests`. Each segment is reported as it was at some time during the
  // call.
  Task<Result<SegmentPage>> List(GroupId group_id, SegmentId start_id,
                                 const BucketDigests& skipped_digests);

  // Durably writes the rows of the segments with a change through tail.checkpoint_lsn. Every entry
  // through it must have been applied or dropped. One call at a time; it may be retried.
  Task<Status> WriteCheckpoint(LogTail tail);

  const LogTail& tail() const { return tail_; }  // Of the last durable checkpoint.
  // Stored with each checkpoint; 0 in a new index.
  uint64_t disk_id() const { return disk_id_; }
  void set_disk_id(uint64_t disk_id) { disk_id_ = disk_id; }
  ContainerCatalog& catalog() { return catalog_; }
  DetachedRecords& detached_records() { return detached_records_; }  // Stored with each checkpoint.
  const DetachedRecords& detached_records() const { return detached_records_; }
  const UsageTable& usage() const { return usage_; }
  // The memory of the dirty segments, which a checkpoint can free.
  uint64_t dirty_bytes() const { return dirty_bytes_; }

 private:
  friend class Segment;

  Task<Status> LoadCheckpoint();
  Task<Result<std::optional<std::string>>> ReadRow(SegmentKey key);
  Task<Result<SegmentPage>> ListBucket(SegmentKey start_key);
  void AddSegmentUpdate(Segment& segment);
  Task<Status> WriteUpdates(const LogTail& tail);

  std::unique_ptr<KeyValueStore> store_;
  absl::btree_map<SegmentKey, std::unique_ptr<Segment>> segments_;
  uint64_t dirty_bytes_ = 0;
  UsageTable usage_;
  StoredUsageTable stored_usage_;
  ContainerCatalog catalog_;
  DetachedRecords detached_records_;
  // No segment of an authority above this id has a row, which spares new segments the lookup.
  absl::btree_map<ShardId, SegmentId> max_stored_ids_;
  LogTail tail_;
  uint64_t disk_id_ = 0;
  // The next batch, which a failed write leaves in place. Its segments stay in memory.
  std::vector<KeyUpdate> updates_;
  std::vector<SegmentPtr> updated_segments_;
};

}  // namespace epochfs
