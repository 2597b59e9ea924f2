#include "storage/store/local_store.h"

#include <algorithm>
#include <ranges>

#include "runtime/for_each.h"
#include "storage/store/log_replay.h"
#include "storage/store/segment_cursor.h"

namespace epochfs {
namespace {

// Shares of the memory budget. The rest is for connections, queued commits and the cluster map.
constexpr uint64_t kWriteCacheDivisor = 3;
constexpr uint64_t kReadCacheDivisor = 6;
constexpr uint64_t kIndexDivisor = 8;
constexpr uint64_t kKeyValueStoreDivisor = 8;

// After the disk itself reports ENOSPC, file data is refused for this long.
constexpr Duration kDiskFullDuration = 5s;
constexpr Duration kSpacePollInterval = 50ms;
// A container header, a seal and padding may come with a record.
constexpr uint64_t kMaxFramingSize = 2 * kDiskBlockSize;
constexpr size_t kDeletionConcurrency = 8;

std::string GetIndexDirectory(const std::string& directory) { return directory + "/index"; }

}  // namespace

LocalStore::LocalStore(Runtime& runtime, LocalStoreOptions options)
    : runtime_(runtime),
      options_(std::move(options)),
      limits_(options_.quota_bytes),
      containers_(runtime, {.directory = options_.directory + "/containers",
                            .container_size = limits_.container_size(),
                            .capacity_bytes = limits_.capacity(),
                            .recycling_limit_bytes = limits_.file_data_limit(),
                            .disk_reserve_bytes = limits_.disk_reserve()}),
      write_cache_(options_.memory_budget_bytes / kWriteCacheDivisor),
      container_reader_(containers_, write_cache_,
                        options_.memory_budget_bytes / kReadCacheDivisor),
      segment_reader_(container_reader_, damage_),
      writer_(runtime, containers_, commit_marks_, commit_copies_, write_cache_, index_,
              [this](const Status& status) { HandleChange(status); }),
      checkpointer_(runtime, containers_, index_, writer_,
                    options_.memory_budget_bytes / kIndexDivisor),
      reclaimer_(runtime, limits_, containers_, container_reader_, index_, writer_, checkpointer_,
                 compactor_) {}

Task<Status> LocalStore::RemoveIndex(Disk& disk, const std::string& directory) {
  return disk.RemoveAll(GetIndexDirectory(directory));
}

Task<Status> LocalStore::Open() {
  CO_RETURN_IF_ERROR(co_await Recover());
  CO_ASSIGN_OR_RETURN(space_probe_,
                      co_await runtime_.disk().OpenFile(options_.directory + "/space-probe",
                                                        {.should_create = true}));
  UpdateIndexReserve();
  is_full_ = true;  // The flag's state before the restart is unknown.
  UpdateFullFlag();
  UpdateNamespaceFullFlag();
  tasks_.Spawn(RunBackgroundLoop([this] { return checkpointer_.RunOnce(); }));
  tasks_.Spawn(RunBackgroundLoop([this] { return reclaimer_.RunReleaseOnce(); }));
  tasks_.Spawn(RunBackgroundLoop([this] { return reclaimer_.RunCompactionOnce(); }));
  tasks_.Spawn(RunBackgroundLoop([this] { return defragmenter_.RunOnce(); }));
  tasks_.Spawn(RunBackgroundLoop([this] { return checker_.RunOnce(*space_probe_); }));
  tasks_.Spawn(ReportSegmentsOfMissingContainers());
  co_return {};
}

Task<Status> LocalStore::Recover() {
  CO_RETURN_IF_ERROR(co_await runtime_.disk().CreateDirectories(options_.directory));
  // The key-value store is opened first, because its lock keeps a second process out.
  CO_RETURN_IF_ERROR(co_await index_.Open(
      runtime_.disk(), GetIndexDirectory(options_.directory),
      {.memory_budget_bytes = options_.memory_budget_bytes / kKeyValueStoreDivisor}));
  CO_ASSIGN_OR_RETURN(const size_t damaged_file_count,
                      co_await containers_.Load(index_.catalog().TakeLoadedFiles()));
  CO_ASSIGN_OR_RETURN(SyncedEntryCounts synced_counts, co_await commit_marks_.Load());
  CO_ASSIGN_OR_RETURN(const std::vector<CommitCopy> copies,
                      co_await commit_copies_.Load(synced_counts));
  CO_ASSIGN_OR_RETURN(const ReplayResult replay,
                      co_await ReplayLogs(containers_, synced_counts, copies, index_));
  if (replay.has_restored_commit) runtime_.ReachTracePoint("storage.commit_restored");
  if (replay.has_torn_commit) runtime_.ReachTracePoint("storage.torn_commit_dropped");
  for (const SegmentKey& key : replay.damaged_segments) damage_.AddSegment(key);
  const size_t unreadable_block_count = containers_.FinishRecovery();
  may_have_lost_records_ =
      damaged_file_count > 0 || unreadable_block_count > 0 || replay.may_have_lost_records;
  if (may_have_lost_records_) {
    runtime_.ReachTracePoint("storage.records_lost");
    damage_.RequestScrub();
    for (const auto& [key, location] : replay.detached_records) {
      if (detached_records().AddRecord(key, location)) continue;
      LOG(kError, "record_count={} after gaps exceeds the limit of {}; dropping the excess",
          replay.detached_records.size(), DetachedRecords::kMaxRecordCount);
      break;
    }
  }
  // The checkpoint that discards the evidence of a loss also stores the new id. Without an index
  // the whole log was replayed, but nothing tells whether a container is missing too.
  if (may_have_lost_records_ || disk_id() == 0)
    index_.set_disk_id(1 + runtime_.GetRandom(UINT64_MAX));
  writer_.SetNextLsn(replay.last_lsn + 1);
  // The replayed containers leave the tail, so that a torn commit is never scanned again.
  co_return co_await checkpointer_.WriteFullCheckpoint();
}

Task<> LocalStore::ReportSegmentsOfMissingContainers() {
  const auto is_missing = [this](ContainerId id) { return !containers_.containers().contains(id); };
  if (std::ranges::none_of(std::views::keys(usage().containers()), is_missing)) co_return;
  SegmentCursor cursor(runtime_, *this);
  while (true) {
    const Result<std::vector<SegmentKey>> keys = co_await cursor.ReadNextBatch();
    if (!keys || keys->empty()) co_return;  // After an error, the scrub finds the rest.
    for (const SegmentKey& key : *keys) {
      const Result<SegmentPtr> segment = co_await LoadSegment(key);
      if (segment &&
          std::ranges::any_of((*segment)->records(), is_missing, &RecordLocation::container_id)) {
        damage_.AddSegment(key);
      }
    }
  }
}

Task<Status> LocalStore::WaitForFailure() {
  co_await failed_.Wait();
  co_return failure_;
}

Task<Result<SegmentPtr>> LocalStore::LoadSegment(SegmentKey key) {
  Result<SegmentPtr> segment = co_await index_.Load(key);
  if (HasErrorCode(segment, ErrorCode::kCorrupt)) HandleError(segment.error());
  co_return segment;
}

Task<Result<SegmentPage>> LocalStore::ListSegments(GroupId group_id, SegmentId start_id,
                                                   const BucketDigests& skipped_digests) {
  Result<SegmentPage> page = co_await index_.List(group_id, start_id, skipped_digests);
  if (HasErrorCode(page, ErrorCode::kCorrupt)) HandleError(page.error());
  co_return page;
}

Task<std::vector<Record>> LocalStore::ReadDetachedRecord(SegmentKey key, uint64_t offset) {
  std::vector<Record> records;
  const std::optional<RecordLocation> location = detached_records().FindRecord(key, offset);
  if (!location) co_return records;
  const std::vector<ContainerRange> ranges(1, location->GetEntryRange());
  const auto entries = co_await container_reader_.ReadRanges(ranges, CachePolicy::kUseCache);
  if (!entries) co_return records;
  if (Result<Record> record = DecodeRecord(key, *location, entries->front())) {
    records.push_back(*std::move(record));
  }
  co_return records;
}

Result<CommitPtr> LocalStore::Append(Segment& segment, const Record& record,
                                     pb::SpaceClass space_class, LogKind log, bool is_writeback) {
  const uint64_t offset = record.segment_offset;
  if (segment.FindRecord(offset, record.payload.size()) != nullptr) return nullptr;
  if (offset >= segment.length() && offset < segment.admitted_length() &&
      offset + record.payload.size() <= segment.admitted_length()) {
    return segment.pending().last_commit;
  }
  if (offset != segment.admitted_length()) {
    return MakeError(ErrorCode::kOffsetMismatch,
                     "segment_offset={} but segment_id={} has length={}", offset,
                     segment.key().segment_id, segment.admitted_length());
  }
  if (segment.records().size() + segment.pending().record_count >= kMaxSegmentRecordCount) {
    return MakeError(ErrorCode::kInvalidArgument, "segment_id={} has the maximum of {} records",
                     segment.key().segment_id, kMaxSegmentRecordCount);
  }
  RETURN_IF_ERROR(CheckSpace(record, space_class, is_writeback));
  defragmenter_.ScheduleCheck(segment);
  if (HoldsFileData(log)) reclaimer_.RecordClientWrite();
  return writer_.AppendRecord(segment, record, log);
}

Result<CommitPtr> LocalStore::Replace(Segment& segment, const Record& record) {
  if (segment.FindRecord(record.segment_offset, record.payload.size()) == nullptr) {
    return MakeError(ErrorCode::kOffsetMismatch,
                     "segment_id={} has no record with segment_offset={} length={}",
                     segment.key().segment_id, record.segment_offset, record.payload.size());
  }
  RETURN_IF_ERROR(CheckSpace(record, pb::SPACE_CLASS_JOURNAL));
  return writer_.RewriteRecord(segment, record);
}

uint64_t LocalStore::GetUnusedPageReserve() {
  const uint64_t charged_bytes = GetChargedBytes(pb::SPACE_CLASS_FILE_DATA);
  writeback_bytes_ = std::min({writeback_bytes_, limits_.page_reserve(),
                               charged_bytes - std::min(charged_bytes, limits_.file_data_limit())});
  return limits_.page_reserve() - writeback_bytes_;
}

Status LocalStore::CheckSpace(const Record& record, pb::SpaceClass space_class, bool is_writeback) {
  if (!failure_) {
    return MakeError(ErrorCode::kUnavailable, "the disk failed: {}", failure_.error().message);
  }
  UpdateIndexReserve();
  const bool is_file_data = space_class == pb::SPACE_CLASS_FILE_DATA;
  const uint64_t size = record.entry_size() + kIndexBytesPerRecord;
  // The classes up to repair leave the pages' unused reserve below the limit of repair.
  const uint64_t unused_page_reserve = GetUnusedPageReserve();
  const uint64_t kept_bytes =
      space_class == pb::SPACE_CLASS_FEED_ARCHIVE || space_class == pb::SPACE_CLASS_REPAIR
          ? unused_page_reserve
          : 0;
  const auto exceeds_live_limit = [&] {
    return GetChargedBytes(space_class) + kept_bytes + size > limits_.GetLiveLimit(space_class);
  };
  if (is_writeback && size <= unused_page_reserve && exceeds_live_limit())
    space_class = pb::SPACE_CLASS_REPAIR;
  const bool is_disk_full = is_file_data && IsDiskFull();
  const bool needs_reclamation = NeedsReclamation(size, space_class);
  // Pinned containers must not block the journal, or the catch-up that unpins them.
  if (needs_reclamation && !is_file_data && !detached_records().empty() && !exceeds_live_limit() &&
      !reclaimer_.CanReclaim()) {
    LOG(kWarning, "discarding the records after gaps to admit {} bytes of {}", size,
        pb::SpaceClass_Name(space_class));
    detached_records().DiscardAll();
  }
  if (is_disk_full || exceeds_live_limit() || (needs_reclamation && !reclaimer_.CanReclaim())) {
    if (is_file_data) refused_bytes_ = std::max(refused_bytes_, size);
    SetFullFlag(true);
    return MakeError(ErrorCode::kNoSpace,
                     "no space for {} bytes of {}: charged_bytes={} limit={} is_disk_full={}", size,
                     pb::SpaceClass_Name(space_class), GetChargedBytes(space_class),
                     limits_.GetLiveLimit(space_class), is_disk_full);
  }
  if (needs_reclamation || checkpointer_.IsOverBudget()) {
    runtime_.ReachTracePoint("storage.append_throttled");
    return MakeError(ErrorCode::kWouldBlock, "compaction or the index checkpoint is behind");
  }
  if (is_writeback) writeback_bytes_ += size;
  return {};
}

bool LocalStore::IsDiskFull() const {
  return is_full_ && runtime_.GetTime() < disk_full_expiry_time_;
}

bool LocalStore::NeedsReclamation(uint64_t size, pb::SpaceClass space_class) const {
  return containers_.occupied_bytes() + containers_.reserved_bytes() + size + kMaxFramingSize >
         limits_.GetOccupiedLimit(space_class);
}

Task<> LocalStore::WaitForSpace() {
  checkpointer_.CheckMemory();
  reclaimer_.RequestCompaction();
  co_await runtime_.WaitUntil(reclaimer_.space_released(), runtime_.GetTime() + kSpacePollInterval);
}

Task<Result<CommitPtr>> LocalStore::RetryWhileBlocked(
    std::function<Result<CommitPtr>()> try_admit) {
  while (true) {
    Result<CommitPtr> commit = try_admit();
    if (!HasErrorCode(commit, ErrorCode::kWouldBlock)) co_return commit;
    co_await WaitForSpace();
  }
}

Task<Status> LocalStore::DeleteSegments(std::span<const SegmentKey> keys) {
  // Deleted rows stay in memory until a checkpoint. On a full disk, that needs the deletions first.
  while (checkpointer_.IsOverBudget() && !IsDiskFull()) co_await WaitForSpace();
  co_return co_await ForEachConcurrently(
      keys, kDeletionConcurrency, [this](const SegmentKey& key) -> Task<Status> {
        CO_ASSIGN_OR_RETURN(const SegmentPtr segment, co_await LoadSegment(key));
        writer_.DeleteSegment(*segment);
        co_return {};
      });
}

Task<Status> LocalStore::ClearLogTail() {
  std::vector<ContainerHeader> open_headers;
  for (const auto& [id, container] : containers_.containers()) {
    if (!container.is_complete() && container.header.log != LogKind::kDeletion) {
      open_headers.push_back(container.header);
    }
  }
  Status status = failure_;
  for (const ContainerHeader& header : open_headers) {
    if (status) status = co_await writer_.SealContainer(header);
  }
  if (status) status = co_await checkpointer_.WriteFullCheckpoint();
  if (!status) HandleError(status.error());
  co_return status;
}

uint64_t LocalStore::GetUsedBytes() const {
  return usage().live_bytes() + writer_.pending_bytes() + containers_.reserved_bytes();
}

uint64_t LocalStore::GetAvailableBytes() const {
  const uint64_t free_bytes =
      std::min(space_probe_->GetFreeBytes().value_or(0), options_.quota_bytes);
  // Garbage and free files are reused, so the node's own files count as space.
  const uint64_t disk_bytes = free_bytes + containers_.file_bytes() + containers_.reserved_bytes();
  const uint64_t limit = std::min(limits_.file_data_limit(),
                                  disk_bytes - std::min(disk_bytes, limits_.disk_reserve()));
  return limit - std::min(limit, GetChargedBytes(pb::SPACE_CLASS_FILE_DATA));
}

void LocalStore::HandleChange(const Status& status) {
  if (!status) HandleError(status.error());
  UpdateIndexReserve();
  checkpointer_.CheckMemory();
  reclaimer_.NotifyChange();
}

void LocalStore::HandleError(const Error& error) {
  if (error.code == ErrorCode::kNoSpace) {
    if (!is_full_) LOG(kWarning, "the disk is full below the quota: {}", error.message);
    disk_full_expiry_time_ = runtime_.GetTime() + kDiskFullDuration;
    SetFullFlag(true);
  } else if (failure_) {
    failure_ = std::unexpected(error);
    failed_.Set();
  }
}

void LocalStore::UpdateIndexReserve() {
  containers_.set_reserved_bytes((usage().record_count() + writer_.pending_record_count()) *
                                 kIndexBytesPerRecord);
}

void LocalStore::UpdateFullFlag() {
  if (!is_full_ || IsDiskFull()) return;
  const uint64_t margin = std::max(refused_bytes_, limits_.file_data_limit() / 32);
  if (GetChargedBytes(pb::SPACE_CLASS_FILE_DATA) + margin <= limits_.file_data_limit() &&
      !NeedsReclamation(margin, pb::SPACE_CLASS_FILE_DATA)) {
    refused_bytes_ = 0;
    SetFullFlag(false);
  }
}

bool LocalStore::ExceedsNamespaceLimit(uint64_t added_bytes) const {
  return GetChargedBytes(pb::SPACE_CLASS_NAMESPACE_GROWTH) + added_bytes >
         limits_.GetLiveLimit(pb::SPACE_CLASS_NAMESPACE_GROWTH);
}

void LocalStore::UpdateNamespaceFullFlag() {
  const uint64_t limit = limits_.GetLiveLimit(pb::SPACE_CLASS_NAMESPACE_GROWTH);
  const uint64_t margin = is_namespace_full_ ? (limit - limits_.file_data_limit()) / 4 : 0;
  const bool is_full = ExceedsNamespaceLimit(margin);
  if (std::exchange(is_namespace_full_, is_full) != is_full) full_flag_changed_.NotifyAll();
}

void LocalStore::SetFullFlag(bool is_full) {
  if (std::exchange(is_full_, is_full) != is_full) full_flag_changed_.NotifyAll();
}

Task<> LocalStore::RunBackgroundLoop(std::function<Task<Status>()> run_once) {
  while (failure_) {
    if (const Status status = co_await run_once(); !status) HandleError(status.error());
    UpdateFullFlag();
    UpdateNamespaceFullFlag();
  }
}

}  // namespace epochfs
