#pragma once

#include "shard/journal/journal_takeovers.h"
#include "shard/replica/checkpoint_download.h"

namespace epochfs {

struct ReplicaMemoryBudget {
  uint64_t database_bytes = 0;
  uint64_t write_buffer_bytes = kMiB;

  bool operator==(const ReplicaMemoryBudget&) const = default;
};

// A server's copy of one shard: a key-value store, and a write buffer of later journal batches.
// It outlives the server's roles for the shard. Its disk operations run one at a time in tasks of
// its own, so cancelling a caller never leaves one half done.
//
// Invariants: it is given only acknowledged batches, and the key-value store always holds a prefix
// of the journal together with that prefix's length and last takeover. Any older copy of it is
// therefore usable, and a copy from a clone of the cluster is detected.
class LocalReplica {
 public:
  LocalReplica(StorageClient& storage, std::string directory);

  // Opens the key-value store unless it is open. One that is damaged is replaced by an empty one.
  Task<Status> Open(ReplicaMemoryBudget budget);
  // An open key-value store is resized in the background.
  void SetMemoryBudget(ReplicaMemoryBudget budget);
  // Closes the replica, deletes its files and clears its failure.
  Task<Status> Discard();

  // Returns the first error of the local disk. Every operation but Discard fails from then on.
  Task<Status> WaitForFailure();
  void ReportFailure(const Error& error);
  const Status& failure() const { return failure_; }

  // The remaining methods require an open replica.

  // Replays `image`, or else only downloads its checkpoint if the replica is before its
  // begin_offset or inside a compacted range; the next call installs that. Fails with kUnavailable
  // if `image` is outdated.
  Task<Status> CatchUp(pb::ShardImage image);
  // Adds the batch at position().
  void AppendBatch(Bytes batch);
  // Waits while the key-value store is far behind position().
  Task<> WaitForBufferSpace();
  // Moves the write buffer into the key-value store.
  Task<Status> Flush();
  // Flushes, and calls KeyValueStore::ReclaimSpace.
  Task<Result<uint64_t>> ReclaimSpace();
  // Makes the replica durable in the background, once for each `offset` that it has reached.
  void RequestSync(uint64_t offset);

  struct Snapshot {
    std::string directory;
    std::vector<CheckpointFile> files;
    uint64_t journal_offset = 0;
  };
  // Flushes, and replaces the previous snapshot with a copy of the key-value store.
  Task<Result<Snapshot>> CreateSnapshot();
  Task<Status> RemoveSnapshot();

  const pb::JournalPosition& position() const { return position_; }  // Includes the write buffer.
  // database() holds at least the journal up to this offset.
  uint64_t flushed_offset() const { return flushed_offset_; }
  // Changes with each read of CatchUp.
  uint64_t GetCatchUpProgress() const { return position_.offset() + download_.downloaded_bytes(); }
  KeyValueStore& database() const { return *database_; }

 private:
  template <typename T>
  Task<Result<T>> RunExclusively(Task<Result<T>> operation, bool should_clear_failure = false);
  void AdvancePosition(uint64_t offset);
  // Returns the unflushed bytes in units of write_buffer_bytes.
  uint64_t CountFullBuffers() const;
  std::string GetPath(std::string_view name) const;
  Task<Status> OpenDatabase();
  // With `should_keep_files`, they stay in the directory "rolled-back".
  Task<Status> RemoveDatabase(bool should_keep_files = false);
  Task<Status> OpenOrReplaceDatabase();
  Task<Status> ResizeDatabase();
  Task<Status> RemoveFiles();
  Task<Status> ApplyImage(pb::ShardImage image);
  Task<Status> ReplayJournal(const pb::ShardImage& image);
  Task<Status> WriteBuffer();
  Task<Result<Snapshot>> WriteSnapshot();
  Task<> RunFlushes();
  Task<> RunSyncs();

  Runtime& runtime_;
  StorageClient& storage_;
  std::string directory_;
  ReplicaMemoryBudget budget_;
  CheckpointDownload download_;
  std::unique_ptr<KeyValueStore> database_;
  pb::JournalPosition position_;
  JournalTakeovers takeovers_;  // Those of the last image.
  uint64_t flushed_offset_ = 0;
  uint64_t sync_offset_ = 0;  // Of the latest accepted RequestSync.
  std::vector<Bytes> write_buffer_;
  Status failure_;
  Condition failed_;
  Condition buffer_filled_;
  Condition flushed_;
  Condition sync_requested_;
  Semaphore operation_mutex_{1};
  Semaphore sync_mutex_{1};  // Keeps database_ open during a sync, which delays no operation.
  TaskScope tasks_;
};

}  // namespace epochfs
