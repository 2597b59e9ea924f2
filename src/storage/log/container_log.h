#pragma once

#include <deque>
#include <functional>
#include <memory>
#include <optional>

#include "storage/log/commit_copies.h"
#include "storage/log/container_set.h"
#include "storage/log/range_cache.h"
#include "storage/log/small_commit_detector.h"

namespace epochfs {

// The outcome of one group commit.
struct Commit {
  LogKind log{};
  Event finished;
  Status status;
};
using CommitPtr = std::shared_ptr<Commit>;

// A null `commit` succeeds at once.
Task<Status> WaitForCommit(CommitPtr commit);

// Appends entries to a sequence of containers, with group commit.
//
// A write takes everything that was queued meanwhile. One is in flight at a time, or a few in the
// journal log, and they finish in order. Only those can be torn. A failed write also fails every
// later commit that is queued, and the log continues in a new container: the failed range is never
// written or synced again. A commit with records succeeds only once CommitMarks or
// CommitCopies has it.
class ContainerLog {
 public:
  struct Position {
    ContainerId container_id;
    uint32_t offset;
    CommitPtr commit;
  };
  // Runs for each commit, in order, before its waiters resume.
  using CommitCallback = std::function<void(const Commit&)>;

  // `next_lsn` is shared by all logs. The log adds the pages that it writes to `cache`.
  ContainerLog(Runtime& runtime, ContainerSet& containers, CommitMarks& marks, CommitCopies& copies,
               RangeCache& cache, Lsn& next_lsn, LogKind kind, CommitCallback on_commit);

  // Copies an entry into the next commit. Sets the header's nonce, index and synced_entry_count.
  Position Append(EntryHeader header, std::string_view payload);
  // Seals the container `id` if it is the open one. Returns the last queued commit, if any.
  CommitPtr Seal(ContainerId id);

 private:
  struct Batch {
    Container* container;
    uint32_t offset;
    uint32_t first_entry_index;
    uint64_t commit_index;
    CommitPtr commit;
    BytesList pages;
    uint32_t size = 0;
    uint32_t padding_size = 0;        // Included in size.
    uint32_t synced_entry_count = 0;  // See EntryFields.
    uint32_t record_end_index = 0;    // The entry index after its last record; 0 without a record.
    bool needs_marker = false;  // It has records, or cannot prove that earlier ones are synced.
    bool is_extension = false;
    bool is_synced = false;
    std::optional<Status> status;  // Set when its write and that of its mark or copy have ended.
  };

  struct Mark {
    ContainerId container_id;
    uint32_t entry_count;
  };

  void OpenBatch();
  void CloseBatch();
  void SealContainer();
  void AppendEntry(EntryHeader& header, std::string_view payload);
  void AppendBytes(std::string_view data);
  void AddPageToBatch();
  Task<> RunCommitLoop();
  // Counts the leading batches that are synced. Their marks may overlap later writes.
  size_t CountSyncedBatches() const;
  bool CanStartWrite() const;
  Task<> WriteBatch(Batch& batch);
  Task<Status> WriteToContainer(Batch& batch);
  bool ShouldCopy(const Batch& batch) const;
  Task<Status> WriteWithCopy(Batch& batch);
  Task<Status> WriteWithMark(Batch& batch);
  Task<Status> WriteFinalMark();
  void FinishBatch(const Status& status);
  void AbandonContainer(const Status& error);
  void ScheduleMarker();
  void AvoidSmallExtensions(const Batch& synced_batch);

  Runtime& runtime_;
  ContainerSet& containers_;
  CommitMarks& marks_;
  CommitCopies& copies_;
  RangeCache& cache_;
  Lsn& next_lsn_;
  LogKind kind_;
  CommitCallback on_commit_;

  Container* container_ = nullptr;  // The open container.
  uint32_t offset_ = 0;             // Of the next byte in container_.
  uint32_t entry_count_ = 0;
  uint64_t commit_count_ = 0;
  SmallCommitDetector small_commit_detector_{kind_};
  ContainerId last_id_{};
  ContainerId last_abandoned_id_{};
  std::optional<Mark> last_mark_;  // Of the last acknowledged record.

  MutableBytes page_;  // The aligned write buffer, which the cache shares.
  size_t page_size_used_ = 0;
  size_t page_size_batched_ = 0;

  std::deque<Batch> batches_;
  bool is_batch_open_ = false;  // The last of batches_ takes more entries.
  size_t started_count_ = 0;    // The first of batches_ whose writes have started.
  Condition changed_;           // A batch was opened or written.
  Timer marker_timer_;
  TaskScope writes_;
  TaskScope tasks_;
};

}  // namespace epochfs
