#include "shard/replica/local_replica.h"

#include "base/metrics.h"
#include "shard/journal/batch_format.h"
#include "shard/journal/journal_reader.h"
#include "shard/journal/journal_rollback.h"
#include "shard/keys.h"
#include "shard/replica/update_coalescing.h"

namespace epochfs {
namespace {

constexpr std::string_view kDatabaseName = "database";
constexpr std::string_view kSnapshotName = "snapshot";
// Long, so that temporary files never reach the key-value store.
constexpr Duration kMaxFlushInterval = 30s;
constexpr uint64_t kMaxUnflushedBufferCount = 4;

const Counter kFlushedKeyCount("epochfs_shard_flushed_keys_total",
                               "Updates written to local replicas after coalescing.");
const Counter kRestoreCount("epochfs_shard_restores_total",
                            "Local replicas replaced by a checkpoint.");

std::string GetPositionKey() { return EncodeStoredKey({Table::kShardState}, "position"); }

}  // namespace

LocalReplica::LocalReplica(StorageClient& storage, std::string directory)
    : runtime_(storage.runtime()),
      storage_(storage),
      directory_(std::move(directory)),
      download_(storage, GetPath("download")) {
  tasks_.Spawn(RunFlushes());
  tasks_.Spawn(RunSyncs());
}

template <typename T>
Task<Result<T>> LocalReplica::RunExclusively(Task<Result<T>> operation, bool should_clear_failure) {
  struct Outcome {
    Result<T> result;
    Event ended;
  };
  const auto outcome = std::make_shared<Outcome>();
  tasks_.Spawn([=, this, operation = std::move(operation)]() mutable -> Task<> {
    const Semaphore::Permit permit = co_await operation_mutex_.Acquire();
    if (should_clear_failure) failure_ = {};
    Result<T>& result = outcome->result;
    if (failure_) {
      result = co_await operation;
    } else {
      result = std::unexpected(failure_.error());
    }
    if (!result && !IsTransientError(result.error().code)) ReportFailure(result.error());
    outcome->ended.Set();
  });
  co_await outcome->ended.Wait();
  co_return std::move(outcome->result);
}

Task<Status> LocalReplica::Open(ReplicaMemoryBudget budget) {
  budget_ = budget;
  return RunExclusively(OpenOrReplaceDatabase());
}

void LocalReplica::SetMemoryBudget(ReplicaMemoryBudget budget) {
  budget_ = budget;
  if (CountFullBuffers() > 0) buffer_filled_.NotifyAll();
  // RunExclusively reports a failure.
  tasks_.Spawn([this]() -> Task<> { std::ignore = co_await RunExclusively(ResizeDatabase()); });
}

Task<Status> LocalReplica::ResizeDatabase() {
  if (!database_) co_return {};
  co_return co_await database_->SetMemoryBudget(budget_.database_bytes);
}

Task<Status> LocalReplica::Discard() {
  return RunExclusively(RemoveFiles(), /*should_clear_failure=*/true);
}

Task<Status> LocalReplica::CatchUp(pb::ShardImage image) {
  return RunExclusively(ApplyImage(std::move(image)));
}

Task<Status> LocalReplica::Flush() { return RunExclusively(WriteBuffer()); }

void LocalReplica::RequestSync(uint64_t offset) {
  if (offset == sync_offset_ || offset > position_.offset()) return;
  sync_offset_ = offset;
  sync_requested_.NotifyAll();
}

Task<Result<LocalReplica::Snapshot>> LocalReplica::CreateSnapshot() {
  return RunExclusively(WriteSnapshot());
}

Task<Status> LocalReplica::RemoveSnapshot() {
  return RunExclusively(runtime_.disk().RemoveAll(GetPath(kSnapshotName)));
}

Task<Status> LocalReplica::WaitForFailure() {
  while (failure_) co_await failed_.Wait();
  co_return failure_;
}

void LocalReplica::ReportFailure(const Error& error) {
  if (failure_) failure_ = MakeError(error.code, "{}: {}", directory_, error.message);
  failed_.NotifyAll();
}

void LocalReplica::AppendBatch(Bytes batch) {
  AdvancePosition(position_.offset() + batch.size());
  write_buffer_.push_back(std::move(batch));
  if (CountFullBuffers() > 0) buffer_filled_.NotifyAll();
}

void LocalReplica::AdvancePosition(uint64_t offset) {
  position_.set_offset(offset);
  *position_.mutable_takeover() = FindTakeover(takeovers_, offset);
}

Task<> LocalReplica::WaitForBufferSpace() {
  while (CountFullBuffers() >= kMaxUnflushedBufferCount) co_await flushed_.Wait();
}

uint64_t LocalReplica::CountFullBuffers() const {
  return (position_.offset() - flushed_offset_) / budget_.write_buffer_bytes;
}

std::string LocalReplica::GetPath(std::string_view name) const {
  return fmt::format("{}/{}", directory_, name);
}

Task<Status> LocalReplica::OpenDatabase() {
  Disk& disk = runtime_.disk();
  CO_RETURN_IF_ERROR(co_await disk.CreateDirectories(directory_));
  CO_ASSIGN_OR_RETURN(
      database_, co_await disk.OpenKeyValueStore(GetPath(kDatabaseName), {budget_.database_bytes}));
  CO_ASSIGN_OR_RETURN(const auto value, co_await database_->Get(GetPositionKey()));
  CO_RETURN_IF_ERROR(ParseValue(value.value_or(""), position_));
  flushed_offset_ = position_.offset();
  co_return {};
}

Task<Status> LocalReplica::RemoveDatabase(bool should_keep_files) {
  const Semaphore::Permit permit = co_await sync_mutex_.Acquire();
  database_.reset();
  write_buffer_.clear();
  position_.Clear();
  flushed_offset_ = 0;
  // The rename keeps a crash from leaving a database that lacks some of its files.
  Disk& disk = runtime_.disk();
  const std::string obsolete_path = GetPath(should_keep_files ? "rolled-back" : "obsolete");
  CO_RETURN_IF_ERROR(co_await disk.RemoveAll(obsolete_path));
  const Status status = co_await disk.Rename(GetPath(kDatabaseName), obsolete_path);
  if (!HasErrorCode(status, ErrorCode::kNotFound)) CO_RETURN_IF_ERROR(status);
  if (should_keep_files) co_return {};
  co_return co_await disk.RemoveAll(obsolete_path);
}

Task<Status> LocalReplica::OpenOrReplaceDatabase() {
  if (database_) co_return {};
  const Status status = co_await OpenDatabase();
  if (status) co_return {};
  LOG(kWarning, "replacing the database in {}: {}", directory_, status.error().message);
  runtime_.ReachTracePoint("shard.damaged_replica_replaced");
  CO_RETURN_IF_ERROR(co_await RemoveDatabase());
  co_return co_await OpenDatabase();
}

Task<Status> LocalReplica::RemoveFiles() {
  download_.Reset();
  CO_RETURN_IF_ERROR(co_await RemoveDatabase());
  co_return co_await runtime_.disk().RemoveAll(directory_);
}

Task<Status> LocalReplica::ApplyImage(pb::ShardImage image) {
  if (position_.offset() > 0 && position_.journal_id() != image.journal_id()) {
    LOG(kWarning, "replacing {}, which belongs to another cluster", directory_);
    CO_RETURN_IF_ERROR(co_await RemoveFiles());
    CO_RETURN_IF_ERROR(co_await OpenDatabase());
  }
  if (HasRolledBackBatches(position_, image.rollback_offsets()) ||
      HasDivergentBatches(position_, image.takeovers(), image.begin_offset())) {
    LOG(kWarning, "replacing {}, whose last changes the journal has lost or a clone has made",
        directory_);
    download_.Reset();
    CO_RETURN_IF_ERROR(co_await RemoveDatabase(/*should_keep_files=*/true));
    CO_RETURN_IF_ERROR(co_await OpenDatabase());
  }
  if (IsInsideCompactedRange(image.compacted_ranges(), position_.offset())) {
    runtime_.ReachTracePoint("shard.replica_inside_compacted_range");
    CO_RETURN_IF_ERROR(co_await RemoveDatabase());
    CO_RETURN_IF_ERROR(co_await OpenDatabase());
  }
  takeovers_ = image.takeovers();
  position_.set_journal_id(image.journal_id());
  position_.set_rollback_count(image.rollback_offsets_size());
  if (position_.offset() < image.begin_offset()) {
    if (download_.journal_offset() < image.begin_offset()) {
      co_return co_await download_.Download(image.checkpoint());
    }
    CO_RETURN_IF_ERROR(co_await RemoveDatabase());
    CO_RETURN_IF_ERROR(co_await download_.MoveTo(GetPath(kDatabaseName)));
    CO_RETURN_IF_ERROR(co_await OpenDatabase());
    if (position_.offset() < image.begin_offset()) {
      co_return MakeError(ErrorCode::kCorrupt, "the checkpoint has offset={}; begin_offset={}",
                          position_.offset(), image.begin_offset());
    }
    position_.set_rollback_count(image.rollback_offsets_size());
    AdvancePosition(position_.offset());
    kRestoreCount.Increment();
    runtime_.ReachTracePoint("shard.checkpoint_restored");
  }
  co_return co_await ReplayJournal(image);
}

Task<Status> LocalReplica::ReplayJournal(const pb::ShardImage& image) {
  while (position_.offset() < image.end_offset()) {
    CO_ASSIGN_OR_RETURN(
        const uint64_t offset,
        co_await ReadJournalBatches(storage_, image, position_.offset(), write_buffer_));
    AdvancePosition(offset);
    if (CountFullBuffers() > 0) CO_RETURN_IF_ERROR(co_await WriteBuffer());
  }
  co_return {};
}

Task<Status> LocalReplica::WriteBuffer() {
  if (write_buffer_.empty()) co_return {};
  const pb::JournalPosition position = position_;
  CO_ASSIGN_OR_RETURN(std::vector<KeyUpdate> updates,
                      co_await CoalesceUpdates(runtime_, std::exchange(write_buffer_, {})));
  kFlushedKeyCount.Increment(static_cast<double>(updates.size()));
  updates.push_back({GetPositionKey(), position.SerializeAsString()});
  CO_RETURN_IF_ERROR(co_await database_->Write(std::move(updates)));
  flushed_offset_ = position.offset();
  flushed_.NotifyAll();
  runtime_.ReachTracePoint("shard.buffer_flushed");
  co_return {};
}

Task<Result<LocalReplica::Snapshot>> LocalReplica::WriteSnapshot() {
  CO_RETURN_IF_ERROR(co_await WriteBuffer());
  Snapshot snapshot{.directory = GetPath(kSnapshotName), .journal_offset = flushed_offset_};
  CO_RETURN_IF_ERROR(co_await runtime_.disk().RemoveAll(snapshot.directory));
  CO_ASSIGN_OR_RETURN(snapshot.files, co_await database_->CreateCheckpoint(snapshot.directory));
  co_return snapshot;
}

Task<> LocalReplica::RunFlushes() {
  while (true) {
    if (CountFullBuffers() == 0 || !failure_) {
      co_await runtime_.WaitUntil(buffer_filled_, runtime_.GetDeadline(kMaxFlushInterval));
    }
    std::ignore = co_await Flush();  // WaitForFailure returns the error.
  }
}

Task<Result<uint64_t>> LocalReplica::ReclaimSpace() {
  CO_RETURN_IF_ERROR(co_await Flush());
  const Semaphore::Permit permit = co_await sync_mutex_.Acquire();
  if (!database_) co_return MakeError(ErrorCode::kUnavailable, "{} is closed", directory_);
  co_return co_await database_->ReclaimSpace();
}

Task<> LocalReplica::RunSyncs() {
  for (uint64_t synced_offset = 0;;) {
    while (synced_offset == sync_offset_) co_await sync_requested_.Wait();
    synced_offset = sync_offset_;
    if (!co_await Flush()) continue;
    const Semaphore::Permit permit = co_await sync_mutex_.Acquire();
    if (!database_) continue;
    if (const Status status = co_await database_->Flush(); !status) ReportFailure(status.error());
    runtime_.ReachTracePoint("shard.replica_synced");
  }
}

}  // namespace epochfs
