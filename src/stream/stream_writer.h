#pragma once

#include <memory>
#include <vector>

#include "base/bytes.h"
#include "proto/storage.pb.h"
#include "stream/storage_client.h"
#include "stream/stream_types.h"
#include "stream/write_data.h"

namespace epochfs {

struct StreamWriterOptions {
  Lane lane = Lane::kData;  // Journals use Lane::kControl, which storage nodes commit first.
  uint64_t segment_size = 16 * kMiB;   // The stripe unit.
  uint32_t spare_count = 1;            // Unused segments to keep registered while writing.
  bool should_wait_for_space = false;  // Retries a write that no group has space for.
  SlowReplicaPolicy slow_replica_policy;
};

// The bytes sent to a segment, including overwritten, duplicated and refused records.
struct SentLength {
  SegmentId segment_id;
  uint64_t length;
};

// The one writer of a stream. Creating it starts no task and sends nothing.
//
// A write is acknowledged once all three replicas have synced each of its parts and every earlier
// write is acknowledged. The writer resends to another group if a replica is slow, down, full or at
// another group version, and otherwise retries without a time limit unless space is short.
// A write fails with kIo if, before its acknowledgement, the map shows a loss of a synced part.
//
// The first error (kNoSpace, kBlocklisted, or another permanent error of storage or the allocator)
// fails every unacknowledged and every later write. Those may exist on storage, so the caller must
// close the stream at its authority, committed through acknowledged_sequence(), before it reports
// kNoSpace.
class StreamWriter {
 public:
  // `grants` may be empty. `storage` and `allocator` must outlive the writer, and the writer must
  // outlive its Write tasks.
  StreamWriter(StorageClient& storage, SegmentAllocator& allocator, StreamId stream_id,
               std::vector<pb::SegmentGrant> grants, StreamWriterOptions options = {});
  ~StreamWriter();

  // Writes `data`, of any size above 0, for the logical range at `offset`. The sequence number is
  // assigned when the task starts, and concurrent tasks finish in that order. Cancelling the task
  // does not cancel the write. The caller bounds the bytes that it has outstanding.
  //
  // With lazy `data`, the task must not be cancelled, and no other write may start before its end.
  // A failed load ends the stream, but only after the earlier writes.
  Task<Result<StreamWrite>> Write(uint64_t offset, int64_t mtime_ns, WriteData data,
                                  pb::SpaceClass space_class);

  // Succeeds only if no recovery had fenced the stream when the task started, which is what an
  // acknowledged write proves, but stores nothing. Asks all replicas of the active segment once,
  // and fails without one. A failure does not end the stream.
  Task<Status> CheckUnfenced(Duration timeout);

  // From now on, small records that wait for a straggler are also sent to a second segment, after
  // HedgePolicy's delay but at least `min_delay`. The first copy with three replicas counts, and
  // the stream continues in its segment.
  void EnableHedging(Duration min_delay = HedgePolicy::kMinDelay);
  // Makes the records that are not sent yet use another segment.
  void SealSegment();
  // Ends the stream with `error`, unless it has already failed.
  void Abort(Error error);
  // Continues a failed stream after acknowledged_sequence(). No Write task may be running. Before
  // the next write, the authority must deregister all segments that TakeFinishedSegments returns
  // for that sequence number, because they can hold the failed writes.
  void Resume();

  // The error that ended the stream, if any.
  const Status& status() const;
  // The sequence number of the last write that started, or 0.
  uint64_t last_sequence() const;
  // Every write through this one is durable, though its Write task may not have resumed yet.
  uint64_t acknowledged_sequence() const;
  uint64_t hedge_count() const;
  // Returns whether a write is pending only because of its size, or of the time to load it.
  bool IsLargeWriteProgressing() const;

  // Returns the granted segments that nothing was sent to, which need no deletion.
  std::vector<SegmentId> GetUnusedSegments() const;
  // Covers the used segments that TakeFinishedSegments has not returned.
  std::vector<SentLength> ListSentLengths() const;
  // Returns, once each, the segments that take no more records and hold none after
  // `committed_sequence`. Recovery from that sequence number does not need them.
  std::vector<SegmentId> TakeFinishedSegments(uint64_t committed_sequence);

 private:
  class Impl;
  std::unique_ptr<Impl> impl_;
};

}  // namespace epochfs
