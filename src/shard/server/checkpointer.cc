#include "shard/server/checkpointer.h"

#include "map/health_problem.h"
#include "runtime/backoff.h"

namespace epochfs {
namespace {

// Bounds the records that stream recovery lists.
constexpr uint64_t kMaxBatchCount = 32768;
// Bounds the size of the manifest.
constexpr size_t kMaxExtentCount = 1024;
// Returns the journal's space on a shard that has become idle.
constexpr Duration kMaxInterval = 30s;
constexpr Duration kReleaseTimeout = 300ms;
// The journal may itself be waiting for the space or the segments that the checkpoint frees.
constexpr Duration kSealTimeout = 2s;

const Counter kCheckpointCount("epochfs_shard_checkpoints_total", "Checkpoints committed.");

}  // namespace

Checkpointer::Checkpointer(const Dependencies& dependencies, uint64_t max_interval_bytes)
    : shard_(dependencies),
      runtime_(shard_.writer.runtime()),
      max_interval_bytes_(max_interval_bytes),
      journal_size_gauge_("epochfs_shard_journal_size_bytes", "Size of the untrimmed journal.",
                          {"shard", fmt::format("{}", shard_.writer.shard_id)}) {}

Task<> Checkpointer::Run() {
  while (true) {
    co_await WaitUntilDue();
    JournalCompactor compactor(shard_.writer, shard_.manifest, shard_.space, shard_.standby);
    for (Backoff backoff(runtime_, 200ms, 10s);;) {
      last_status_ = co_await WriteCheckpoint();
      shard_.space.HandleCheckpoint(last_status_, snapshot_sequence_, progress_.uploaded_bytes);
      shard_.journal.set_is_trimmable(last_status_.has_value());
      shard_.feed_buffer.set_is_journal_trimmable(last_status_.has_value());
      if (last_status_) break;
      LOG(kWarning, "shard={} cannot write a checkpoint: {}", shard_.writer.shard_id,
          last_status_.error().message);
      co_await CompactJournalUntil(runtime_.GetDeadline(backoff.TakeNextDelay()), compactor);
    }
  }
}

Task<> Checkpointer::WaitForCheckpoint() {
  const uint64_t offset = requested_offset_ = shard_.manifest.end_offset();
  while (committed_offset_ < offset) co_await committed_.Wait();
}

void Checkpointer::FillReport(pb::ShardReport& report) const {
  // Set here, because the journal grows most while Run waits for an upload or the map service.
  const JournalManifest& manifest = shard_.manifest;
  journal_size_gauge_.Set(static_cast<double>(manifest.end_offset() - manifest.begin_offset()));
  if (shard_.space.IsChangeWaitingForCheckpoint())
    report.set_checkpoint_stall_ms(progress_.steps.GetStallDuration(runtime_.GetTime()) / 1ms);
  if (last_status_) return;
  *report.add_problems() =
      MakeHealthWarning(pb::HealthProblem::CHECKPOINT_FAILED,
                        fmt::format("shard {} cannot write a checkpoint, so its journal grows: {}",
                                    shard_.writer.shard_id, last_status_.error().message),
                        fmt::format("delete files, or {}", kAddStorageAdvice));
}

Task<> Checkpointer::WaitUntilDue() {
  JournalManifest& manifest = shard_.manifest;
  const uint64_t due_sequence = manifest.last_sequence() + kMaxBatchCount;
  const TimePoint due_time = runtime_.GetDeadline(kMaxInterval);
  TimePoint shrink_time = due_time;
  while (true) {
    co_await runtime_.WaitUntil(manifest.write_added(), runtime_.GetDeadline(1s));
    // This task makes every commit of the manifest, because none may overlap an upload.
    if (manifest.feature_level() < shard_.writer.storage.map().feature_level())
      co_await manifest.Commit(manifest.checkpoint(), manifest.begin_offset());
    const uint64_t new_bytes = manifest.end_offset() - manifest.checkpoint().journal_offset();
    // The removal of a few large rows journals too little for a checkpoint or a compaction.
    if (runtime_.GetTime() >= shrink_time && new_bytes < SpaceBudget::kMinJournalQuota) {
      if (co_await ShrinkDatabase()) co_return;
      shrink_time = runtime_.GetDeadline(kMaxInterval);
    }
    // A full pool admits no change that would flush tables and so cause a compaction.
    const bool may_free_space =
        manifest.end_offset() - manifest.begin_offset() >= SpaceBudget::kMinJournalQuota ||
        shard_.writer.storage.map().pool(PoolId::kMetadata).is_full();
    if (shard_.space.IsCheckpointDue() || requested_offset_ > committed_offset_ ||
        new_bytes >= max_interval_bytes_ || manifest.last_sequence() >= due_sequence ||
        manifest.extent_count() >= kMaxExtentCount ||
        (runtime_.GetTime() >= due_time && may_free_space)) {
      co_return;
    }
  }
}

Task<bool> Checkpointer::ShrinkDatabase() {
  uint64_t checkpoint_bytes = 0;
  for (const pb::Checkpoint::File& file : shard_.manifest.checkpoint().files()) {
    if (IsTableFile(file.name())) checkpoint_bytes += file.size();
  }
  const uint64_t min_saved_bytes = std::max(checkpoint_bytes / 4, SpaceBudget::kMinJournalQuota);
  if (checkpoint_bytes < min_saved_bytes) co_return false;
  // After an error, the next checkpoint reports the state of the disk.
  const Result<uint64_t> table_bytes = co_await shard_.replica.ReclaimSpace();
  co_return table_bytes && *table_bytes + min_saved_bytes <= checkpoint_bytes;
}

// Keeps most feed records out of the checkpoint.
Task<bool> Checkpointer::ReleaseFeedRecords() {
  co_await shard_.feed_buffer.WaitUntilReleased(shard_.feed_buffer.last_record());
  co_return true;
}

Task<bool> Checkpointer::FlushJournal() {
  co_await shard_.journal.WaitForAcknowledgement(shard_.journal.RequestWrite());
  co_return true;
}

Task<> Checkpointer::SealJournal() {
  shard_.journal.SealSegment();
  co_await runtime_.RunWithTimeout(FlushJournal(), kSealTimeout);
}

Task<> Checkpointer::CompactJournalUntil(TimePoint deadline, JournalCompactor& compactor) {
  while (runtime_.GetTime() < deadline) {
    if (compactor.IsDue()) {
      co_await SealJournal();
      shard_.journal.ReportFinishedSegments();
      co_await compactor.CompactJournal();
    } else {
      co_await runtime_.WaitUntil(shard_.manifest.write_added(), deadline);
    }
  }
}

Task<Status> Checkpointer::WriteCheckpoint() {
  JournalManifest& manifest = shard_.manifest;
  co_await runtime_.RunWithTimeout(ReleaseFeedRecords(), kReleaseTimeout);
  // Trimming frees only the segments that the checkpoint covers completely. The retries of an idle
  // shard reuse the first attempt's seal, so that they do not grow the journal.
  if (last_status_ || manifest.last_sequence() != snapshot_sequence_) co_await SealJournal();
  snapshot_sequence_ = manifest.last_sequence();
  Result<pb::Checkpoint> upload = co_await UploadCheckpoint(
      shard_.writer, shard_.replica, last_upload_, shard_.space.ComputeCapacity(), progress_);
  shard_.journal.ReportFinishedSegments();
  if (HasErrorCode(upload, ErrorCode::kCorrupt) || HasErrorCode(upload, ErrorCode::kIo)) {
    shard_.replica.ReportFailure(upload.error());
  }
  if (!upload) {
    co_await manifest.Commit(manifest.checkpoint(), manifest.checkpoint().journal_offset());
    co_return std::unexpected(std::move(upload).error());
  }
  runtime_.ReachTracePoint("shard.checkpoint_uploaded");
  last_upload_ = *std::move(upload);
  // A standby may lag by one checkpoint before it has to restore one.
  const uint64_t begin_offset =
      std::max(co_await shard_.standby.WaitForStandby(last_upload_.journal_offset()),
               manifest.checkpoint().journal_offset());
  co_await manifest.Commit(last_upload_, begin_offset);
  committed_offset_ = last_upload_.journal_offset();
  committed_.NotifyAll();
  kCheckpointCount.Increment();
  runtime_.ReachTracePoint("shard.checkpoint_committed");
  co_return {};
}

}  // namespace epochfs
