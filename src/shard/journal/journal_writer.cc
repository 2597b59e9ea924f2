#include "shard/journal/journal_writer.h"

#include <algorithm>

#include "base/metrics.h"
#include "map/cluster_map.h"

namespace epochfs {
namespace {

// A batch of this size does not wait for the BatchPacer.
constexpr size_t kLargeBatchSize = 512 * kKiB;

constexpr SlowReplicaPolicy kSlowReplicaPolicy{
    .max_segment_count = 64, .min_window_duration = 500ms, .min_sample_count = 16, .margin = 4ms};
// The spares keep the journal writable during an outage of the map service.
constexpr StreamWriterOptions kStreamOptions{.lane = Lane::kControl,
                                             .segment_size = 256 * kMiB,
                                             .spare_count = 16,
                                             .should_wait_for_space = true,
                                             .slow_replica_policy = kSlowReplicaPolicy};
// A segment holds a limited number of records, so fewer batches make the spares last longer then.
constexpr Duration kOutageThreshold = 10s;
constexpr Duration kOutageBatchInterval = 10ms;
// A hedge can add extents to the manifest, at once or in a recovery. To bound its size, the minimum
// delay of a hedge doubles with each such number of extents and of hedges since the last
// checkpoint.
constexpr uint64_t kExtentsPerHedgeDelayDoubling = 256;
constexpr uint64_t kMaxHedgeDelayDoublingCount = 20;

const Counter kJournalBytes("epochfs_shard_journal_bytes_total", "Acknowledged journal bytes.");
const LatencyHistogram kBatchLatency(
    "epochfs_shard_journal_batch_seconds",
    "Time from the first transaction of a journal batch to its acknowledgement.");

}  // namespace

JournalWriter::JournalWriter(const ShardWriter& writer, JournalManifest& manifest)
    : writer_(writer),
      runtime_(writer.runtime()),
      manifest_(manifest),
      allocator_(writer.MakeAllocator(kJournalStreamId)),
      stream_(writer.storage, allocator_, kJournalStreamId, {}, kStreamOptions),
      open_batch_offset_(manifest.end_offset()) {}

Task<Status> JournalWriter::Run(Listener& listener) {
  TaskScope writes;
  while (stream_.status()) {
    if (!ShouldSendBatch()) {
      co_await changed_.Wait();
      continue;
    }
    if (allocator_.GetWaitDuration() > kOutageThreshold) {
      co_await runtime_.Sleep(kOutageBatchInterval);
    }
    co_await listener.WaitForCapacity();
    // A batch that has waited for the previous one leaves ahead of that one's replies.
    if (!std::exchange(has_queued_batch_, false)) co_await runtime_.WaitForIdle();
    writes.Spawn(WriteBatch(listener));
  }
  co_return stream_.status();
}

// Needs no timer: a batch that the pacer delays leaves with a later request or acknowledgement.
bool JournalWriter::ShouldSendBatch() const {
  return is_write_requested() && (open_batch_.size() >= kLargeBatchSize ||
                                  pacer_.CanSend(runtime_.GetTime(), sent_batch_count_));
}

Task<> JournalWriter::WriteBatch(Listener& listener) {
  listener.CompleteBatch(open_batch_);
  Bytes batch = open_batch_.TakeBatch();
  const uint64_t offset = std::exchange(open_batch_offset_, open_batch_offset_ + batch.size());
  pending_batches_.back().end_offset = open_batch_offset_;
  if (++sent_batch_count_ > 1) runtime_.ReachTracePoint("shard.batch_pipelined");
  const TimePoint send_time = runtime_.GetTime();
  pacer_.RecordSend(send_time);
  const uint64_t extent_count =
      manifest_.extent_count() + stream_.hedge_count() - sealed_hedge_count_;
  const uint64_t doubling_count =
      std::min(extent_count / kExtentsPerHedgeDelayDoubling, kMaxHedgeDelayDoublingCount);
  stream_.EnableHedging(HedgePolicy::kMinDelay * (1 << doubling_count));
  // A batch mixes all kinds of mutations, so growth is refused at admission and not here.
  const Result<StreamWrite> write =
      co_await stream_.Write(offset, /*mtime_ns=*/0, batch, pb::SPACE_CLASS_JOURNAL);
  has_queued_batch_ = is_write_requested();
  changed_.NotifyAll();
  if (!write) co_return;

  ExtendLease(send_time);
  pacer_.RecordAcknowledgement(runtime_.GetTime() - send_time, write->service_time);
  kJournalBytes.Increment(static_cast<double>(batch.size()));
  kBatchLatency.Observe(GetPendingDuration());
  manifest_.AddWrite(*write);
  listener.HandleAcknowledgement(std::move(batch));
  pending_batches_.front().acknowledged.NotifyAll();
  pending_batches_.pop_front();
  --sent_batch_count_;
  runtime_.ReachTracePoint("shard.batch_acknowledged");
}

uint64_t JournalWriter::RequestWrite() {
  if (!is_write_requested()) pending_batches_.push_back({.request_time = runtime_.GetTime()});
  if (ShouldSendBatch()) changed_.NotifyAll();
  return GetOpenBatchEnd();
}

Condition::Awaiter JournalWriter::WaitForAcknowledgement(uint64_t offset) {
  if (offset > open_batch_offset_) RequestWrite();
  return std::ranges::lower_bound(pending_batches_, offset, {}, &PendingBatch::end_offset)
      ->acknowledged.Wait();
}

bool JournalWriter::IsReplaced() const {
  const pb::ShardAssignment& assignment = *writer_.storage.map().FindShard(writer_.shard_id);
  return InstanceId{assignment.writer_instance_id()} != writer_.instance_id();
}

bool JournalWriter::CheckLease() {
  const TimePoint now = runtime_.GetTime();
  if (now + kShardLeaseDuration / 2 > lease_expiry_time_) StartLeaseRenewal();
  return now < lease_expiry_time_;
}

Task<> JournalWriter::WaitForLease() {
  const TimePoint start_time = runtime_.GetTime();
  while (lease_expiry_time_ <= start_time) {
    StartLeaseRenewal();
    co_await lease_extended_.Wait();
  }
}

void JournalWriter::StartLeaseRenewal() {
  if (!pending_batches_.empty() || !fence_check_.empty()) return;
  if (is_trimmable_) {
    RequestWrite();
  } else {
    fence_check_.Spawn(RenewLeaseByFenceCheck());
  }
}

Task<> JournalWriter::RenewLeaseByFenceCheck() {
  const TimePoint send_time = runtime_.GetTime();
  const Status status = co_await stream_.CheckUnfenced(kShardLeaseDuration / 2);
  if (status) {
    ExtendLease(send_time);
    runtime_.ReachTracePoint("shard.lease_renewed_without_batch");
  } else {
    LOG(kDebug, "the journal's fence check failed: {}", status.error().message);
    RequestWrite();  // Moves the stream to a healthy group, or ends it if it is fenced.
  }
}

void JournalWriter::ExtendLease(TimePoint send_time) {
  lease_expiry_time_ = std::max(lease_expiry_time_, send_time + kShardLeaseDuration);
  lease_extended_.NotifyAll();
}

Duration JournalWriter::GetPendingDuration() const {
  return pending_batches_.empty() ? 0s : runtime_.GetTime() - pending_batches_.front().request_time;
}

void JournalWriter::SealSegment() {
  stream_.SealSegment();
  sealed_hedge_count_ = stream_.hedge_count();
  runtime_.ReachTracePoint("shard.journal_sealed");
}

void JournalWriter::ReportFinishedSegments() {
  manifest_.AddFinishedSegments(stream_.TakeFinishedSegments(manifest_.last_sequence()));
}

}  // namespace epochfs
