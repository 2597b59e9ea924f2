#pragma once

#include <deque>

#include "shard/journal/batch_format.h"
#include "shard/journal/batch_pacer.h"
#include "shard/journal/journal_manifest.h"
#include "stream/stream_writer.h"

namespace epochfs {

// A writer may answer reads for this long after it sent a batch or a fence check that all three
// replicas accepted.
inline constexpr Duration kShardLeaseDuration = 750ms;

// Collects a shard's updates in the open batch, and appends batches to the journal with pipelining.
// It writes nothing unless asked to.
class JournalWriter {
 public:
  class Listener {
   public:
    // Delays the next batch.
    virtual Task<> WaitForCapacity() = 0;
    // Adds the last updates of a batch.
    virtual void CompleteBatch(BatchBuilder& batch) = 0;
    // Called for each batch in order, before the tasks that wait for it resume.
    virtual void HandleAcknowledgement(Bytes batch) = 0;

   protected:
    ~Listener() = default;
  };

  // `manifest` has taken over. It is told of each acknowledged write.
  JournalWriter(const ShardWriter& writer, JournalManifest& manifest);

  // Writes the requested batches. Returns only the error that ends the stream.
  Task<Status> Run(Listener& listener);

  BatchBuilder& open_batch() { return open_batch_; }
  uint64_t GetOpenBatchEnd() const { return open_batch_offset_ + open_batch_.size(); }
  // Schedules the open batch, even if it is empty. Returns GetOpenBatchEnd().
  uint64_t RequestWrite();
  bool IsAcknowledged(uint64_t offset) const { return offset <= manifest_.end_offset(); }
  // Schedules the batch of `offset`, which comes from GetOpenBatchEnd and is not acknowledged yet.
  Condition::Awaiter WaitForAcknowledgement(uint64_t offset);

  // Returns whether this process's map has given the shard to another writer.
  bool IsReplaced() const;
  // Returns whether the lease is valid now, and starts its renewal once half of it has passed.
  bool CheckLease();
  // Returns once the lease extends past the time at which the task started.
  Task<> WaitForLease();
  // While the journal cannot be trimmed, fence checks renew the lease instead of empty batches.
  void set_is_trimmable(bool is_trimmable) { is_trimmable_ = is_trimmable; }
  // Returns the age of the oldest request that is not acknowledged.
  Duration GetPendingDuration() const;

  // Makes later batches use another segment, so that trimming frees the earlier ones.
  void SealSegment();
  void ReportFinishedSegments();

 private:
  struct PendingBatch {
    TimePoint request_time;
    uint64_t end_offset = UINT64_MAX;  // Set when the batch is sent.
    Condition acknowledged;
  };

  bool is_write_requested() const { return pending_batches_.size() > sent_batch_count_; }
  bool ShouldSendBatch() const;
  Task<> WriteBatch(Listener& listener);
  // Does nothing if a pending batch or fence check will extend the lease.
  void StartLeaseRenewal();
  Task<> RenewLeaseByFenceCheck();
  void ExtendLease(TimePoint send_time);

  const ShardWriter& writer_;
  Runtime& runtime_;
  JournalManifest& manifest_;
  ShardSegmentAllocator allocator_;
  StreamWriter stream_;
  BatchPacer pacer_;
  BatchBuilder open_batch_;
  uint64_t open_batch_offset_;
  std::deque<PendingBatch> pending_batches_;  // The sent ones, then the open one if requested.
  size_t sent_batch_count_ = 0;
  uint64_t sealed_hedge_count_ = 0;  // At the last SealSegment.
  bool has_queued_batch_ = false;  // The open batch was requested before the last acknowledgement.
  TimePoint lease_expiry_time_ = TimePoint::min();
  bool is_trimmable_ = true;
  Condition lease_extended_;
  Condition changed_;
  TaskScope fence_check_;
};

}  // namespace epochfs
