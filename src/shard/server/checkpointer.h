#pragma once

#include "base/metrics.h"
#include "map/cluster_map.h"
#include "shard/feed_buffer.h"
#include "shard/journal/journal_writer.h"
#include "shard/replica/local_replica.h"
#include "shard/server/standby_tracker.h"

namespace epochfs {

// Decides when an active shard writes a checkpoint, and trims its journal.
class Checkpointer {
 public:
  struct Dependencies {
    const ClusterMap& map;
    const ShardWriter& writer;
    JournalManifest& manifest;
    JournalWriter& journal;
    LocalReplica& replica;
    StandbyTracker& standby;
    FeedBuffer& feed_buffer;
  };

  Checkpointer(const Dependencies& dependencies, uint64_t max_interval_bytes);

  Task<> Run();
  void ReportProblems(pb::ShardReport& report) const;

 private:
  uint64_t GetIntervalBytes();
  Task<> WaitUntilDue();
  Task<bool> PrepareJournal();
  Task<Status> WriteCheckpoint();

  Dependencies shard_;
  Runtime& runtime_;
  uint64_t max_interval_bytes_;
  uint64_t interval_bytes_ = 0;
  Epoch interval_epoch_{};  // Of the map that interval_bytes_ was computed from.
  pb::Checkpoint last_upload_;
  Status last_status_;
  Gauge journal_size_gauge_;
};

}  // namespace epochfs
