#pragma once

#include "base/metrics.h"
#include "shard/feed_buffer.h"
#include "shard/journal/journal_writer.h"
#include "shard/replica/checkpoint_upload.h"
#include "shard/server/journal_compactor.h"
#include "shard/store/space_budget.h"

namespace epochfs {

// Decides when an active shard writes a checkpoint, and trims its journal.
class Checkpointer {
 public:
  struct Dependencies {
    SpaceBudget& space;
    const ShardWriter& writer;
    JournalManifest& manifest;
    JournalWriter& journal;
    LocalReplica& replica;
    StandbyTracker& standby;
    FeedBuffer& feed_buffer;
  };

  Checkpointer(const Dependencies& dependencies, uint64_t max_interval_bytes);

  Task<> Run();
  // Returns once a committed checkpoint covers the journal that is acknowledged at the call.
  Task<> WaitForCheckpoint();
  void FillReport(pb::ShardReport& report) const;

 private:
  Task<> WaitUntilDue();
  // Drops deleted rows, and returns whether a new checkpoint would be much smaller than the last.
  Task<bool> ShrinkDatabase();
  Task<bool> ReleaseFeedRecords();
  Task<bool> FlushJournal();
  Task<> SealJournal();
  Task<Status> WriteCheckpoint();
  Task<> CompactJournalUntil(TimePoint deadline, JournalCompactor& compactor);

  Dependencies shard_;
  Runtime& runtime_;
  uint64_t max_interval_bytes_;
  uint64_t snapshot_sequence_ = 0;  // The latest attempt covers the journal writes through it.
  UploadProgress progress_;         // Of the latest attempt.
  pb::Checkpoint last_upload_;
  Status last_status_;
  uint64_t requested_offset_ = 0;  // The journal offset that WaitForCheckpoint needs.
  uint64_t committed_offset_ = shard_.manifest.checkpoint().journal_offset();
  Condition committed_;
  Gauge journal_size_gauge_;
};

}  // namespace epochfs
