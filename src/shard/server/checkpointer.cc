#include "shard/server/checkpointer.h"

#include "map/health_problem.h"
#include "runtime/backoff.h"
#include "shard/replica/checkpoint_upload.h"

namespace epochfs {
namespace {

// All journals together may take this fraction of the cluster's capacity. Once a node is full, they
// must fit well into the reserve of one space class.
constexpr uint64_t kCapacityDivisor = 16;
constexpr uint64_t kFullCapacityDivisor = 256;
// Bounds the records that stream recovery lists.
constexpr uint64_t kMaxBatchCount = 32768;
// Bounds the size of the manifest.
constexpr size_t kMaxExtentCount = 256;
// Returns the journal's space on a shard that has become idle.
constexpr Duration kMaxInterval = 30s;
constexpr uint64_t kMinIntervalBytes = 128 * kKiB;
constexpr Duration kPreparationTimeout = 300ms;

const Counter kCheckpointCount("epochfs_shard_checkpoints_total", "Checkpoints committed.");

uint64_t ComputeJournalQuota(const ClusterMap& map) {
  const bool is_full =
      map.pool(PoolId::kMetadata).is_full() ||
      std::ranges::any_of(map.nodes(), [](const auto& entry) { return entry.second.is_full(); });
  const uint64_t divisor = is_full ? kFullCapacityDivisor : kCapacityDivisor;
  const uint64_t capacity = map.ComputePoolCapacity(PoolId::kMetadata);
  return std::max(capacity / divisor / map.shard_count(), kMinIntervalBytes);
}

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
    for (Backoff backoff(runtime_, 200ms, 10s);; co_await backoff.Wait()) {
      last_status_ = co_await WriteCheckpoint();
      if (last_status_) break;
      LOG(kWarning, "shard={} cannot write a checkpoint: {}", shard_.writer.shard_id,
          last_status_.error().message);
    }
  }
}

void Checkpointer::ReportProblems(pb::ShardReport& report) const {
  // Set here, because the journal grows most while Run waits for an upload or the map service.
  const JournalManifest& manifest = shard_.manifest;
  journal_size_gauge_.Set(static_cast<double>(manifest.end_offset() - manifest.begin_offset()));
  if (last_status_) return;
  *report.add_problems() =
      MakeHealthWarning(pb::HealthProblem::CHECKPOINT_FAILED,
                        fmt::format("shard {} cannot write a checkpoint, so its journal grows: {}",
                                    shard_.writer.shard_id, last_status_.error().message),
                        fmt::format("delete files, or {}", kAddStorageAdvice));
}

uint64_t Checkpointer::GetIntervalBytes() {
  const ClusterMap& map = shard_.map;
  if (std::exchange(interval_epoch_, map.epoch()) != map.epoch()) {
    interval_bytes_ = std::min(ComputeJournalQuota(map), max_interval_bytes_);
  }
  return interval_bytes_;
}

Task<> Checkpointer::WaitUntilDue() {
  JournalManifest& manifest = shard_.manifest;
  const uint64_t due_sequence = manifest.last_sequence() + kMaxBatchCount;
  const TimePoint due_time = runtime_.GetDeadline(kMaxInterval);
  while (true) {
    co_await runtime_.WaitUntil(manifest.write_added(), runtime_.GetDeadline(1s));
    const uint64_t new_bytes = manifest.end_offset() - manifest.checkpoint().journal_offset();
    if (new_bytes >= GetIntervalBytes() || manifest.last_sequence() >= due_sequence ||
        manifest.extent_count() >= kMaxExtentCount ||
        (runtime_.GetTime() >= due_time &&
         manifest.end_offset() - manifest.begin_offset() >= kMinIntervalBytes)) {
      co_return;
    }
  }
}

// Saves space: the checkpoint then covers whole segments, and holds few feed records.
Task<bool> Checkpointer::PrepareJournal() {
  co_await shard_.feed_buffer.WaitUntilReleased(shard_.feed_buffer.last_record());
  shard_.journal.SealSegment();
  co_await shard_.journal.WaitForAcknowledgement(shard_.journal.RequestWrite());
  co_return true;
}

Task<Status> Checkpointer::WriteCheckpoint() {
  JournalManifest& manifest = shard_.manifest;
  co_await runtime_.RunWithTimeout(PrepareJournal(), kPreparationTimeout);
  Result<pb::Checkpoint> upload =
      co_await UploadCheckpoint(shard_.writer, shard_.replica, last_upload_);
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
  kCheckpointCount.Increment();
  runtime_.ReachTracePoint("shard.checkpoint_committed");
  co_return {};
}

}  // namespace epochfs
