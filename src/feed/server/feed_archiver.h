#pragma once

#include "base/metrics.h"
#include "proto/feed.pb.h"
#include "shard/feed_buffer.h"
#include "shard/shard_context.h"
#include "stream/stream_types.h"

namespace epochfs {

// Empties the FeedBuffer into compressed blocks in the feed pool, and deletes those blocks once
// every consumer has acknowledged them. Records that are acknowledged in time are never archived.
//
// Invariant: each record after the lowest cursor is in the buffer or in the archive index. One
// transaction indexes a run and releases its records, so an interrupted run needs no stream
// recovery: the next active server deletes its segments and archives the records again.
class FeedArchiver : private SegmentAllocator {
 public:
  // The state at the latest pass, for metrics and warnings.
  struct Retention {
    pb::FeedCursor lowest_cursor;
    uint64_t archive_bytes = 0;
  };

  explicit FeedArchiver(const ShardContext& shard);
  ~FeedArchiver() override;

  // Schedules a pass, because a cursor has advanced or was removed.
  void NotifyCursorChange();
  const Retention& retention() const { return retention_; }

 private:
  Task<> RunPasses();
  Task<Status> RunPass();
  Task<Status> DeleteObsoleteSegments();
  Task<Status> ReleaseAcknowledgedRecords();
  Task<Status> ArchiveRecords();
  Task<Result<pb::FeedArchiveRun>> WriteRun();
  Task<Result<std::vector<pb::SegmentGrant>>> AllocateSegments(
      uint32_t count, std::vector<NodeId> avoided_nodes) override;

  ShardContext shard_;
  Retention retention_;
  std::pair<size_t, uint64_t> last_attempt_;  // The map's hash and buffer size at ArchiveRecords.
  bool has_cursor_changed_ = false;
  Gauge archive_bytes_gauge_;
  Gauge lag_gauge_;
  TaskScope tasks_;
};

}  // namespace epochfs
