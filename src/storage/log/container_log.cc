#include "storage/log/container_log.h"

#include <algorithm>
#include <array>
#include <cstring>

#include "base/metrics.h"
#include "runtime/for_each.h"

namespace epochfs {
namespace {

// With its alignment and reference count, a page fits the allocator's size class of 256 KiB.
constexpr size_t kPageSize = 248 * kKiB;
// Bounds the time for which a small append waits behind one write.
constexpr size_t kMaxBatchSize = 2 * kMiB;
// The deletion log is slow, and only a sealed container is released: a large one grows for hours.
constexpr size_t kMaxDeletionContainerSize = 512 * kKiB;
// A marker repeats the last commit mark in its container, where it outlasts the mark's slot.
constexpr Duration kMarkerDelay = 1s;
// A file of zeros is sized to last this long, so zeros cost about as much as the log itself.
constexpr Duration kPreparedFileDuration = 30s;
// A log reserves its next file this long before it reaches the end of the current one.
constexpr Duration kReservationLeadTime = 2s;
constexpr std::array<char, kDiskBlockSize> kPadding{};

const Counter kWrittenBytes("epochfs_storage_disk_written_bytes_total",
                            "Bytes written to containers, with headers and padding.");
const LatencyHistogram kCommitLatency("epochfs_storage_commit_seconds",
                                      "Time to write and sync one group commit.");

// Each shard has one journal batch in flight, which would otherwise wait for another shard's. File
// data has many more writers, who gain more by sharing a sync. See journal/commit-latency.md.
size_t GetMaxWriteCount(LogKind kind) { return kind == LogKind::kJournal ? 3 : 1; }

}  // namespace

Task<Status> WaitForCommit(CommitPtr commit) {
  if (!commit) co_return {};
  co_await commit->finished.Wait();
  co_return commit->status;
}

ContainerLog::ContainerLog(Runtime& runtime, ContainerSet& containers, CommitMarks& marks,
                           CommitCopies& copies, RangeCache& cache, Lsn& next_lsn, LogKind kind,
                           CommitCallback on_commit)
    : runtime_(runtime),
      containers_(containers),
      marks_(marks),
      copies_(copies),
      cache_(cache),
      next_lsn_(next_lsn),
      kind_(kind),
      on_commit_(std::move(on_commit)) {
  tasks_.Spawn(RunCommitLoop());
}

ContainerLog::Position ContainerLog::Append(EntryHeader header, std::string_view payload) {
  if (!is_batch_open_) OpenBatch();
  Position position{container_->header.id, offset_, batches_.back().commit};
  AppendEntry(header, payload);
  if (offset_ >= containers_.container_size() ||
      (kind_ == LogKind::kDeletion && offset_ >= kMaxDeletionContainerSize)) {
    SealContainer();
  } else if (batches_.back().size >= kMaxBatchSize) {
    CloseBatch();
  }
  return position;
}

CommitPtr ContainerLog::Seal(ContainerId id) {
  if (container_ != nullptr && container_->header.id == id) {
    if (!is_batch_open_) OpenBatch();
    SealContainer();
  }
  return batches_.empty() ? nullptr : batches_.back().commit;
}

void ContainerLog::OpenBatch() {
  if (container_ == nullptr) {
    ContainerHeader header{.id = ContainerId{next_lsn_++},
                           .log = kind_,
                           .previous_id = last_id_,
                           .last_abandoned_id = last_abandoned_id_};
    std::memcpy(&header.nonce, runtime_.GetSecureRandomBytes(sizeof(header.nonce)).data(),
                sizeof(header.nonce));
    const bool should_recycle = RecyclesFiles(kind_) || last_abandoned_id_ != ContainerId{};
    container_ = &containers_.Create(header, should_recycle);
    last_id_ = header.id;
    offset_ = 0;
    entry_count_ = 0;
    page_size_used_ = page_size_batched_ = page_.size();
  }
  batches_.push_back({.container = container_,
                      .offset = offset_,
                      .first_entry_index = entry_count_,
                      .commit_index = commit_count_++,
                      .commit = std::make_shared<Commit>(kind_)});
  // Its write may overlap those from this batch on, but no earlier one.
  const Batch& overlapped = *(batches_.end() - std::min(batches_.size(), GetMaxWriteCount(kind_)));
  Batch& batch = batches_.back();
  batch.synced_entry_count = overlapped.container == container_ ? overlapped.first_entry_index : 0;
  batch.needs_marker = batch.synced_entry_count < entry_count_;
  container_->last_write_time = runtime_.GetTime();
  is_batch_open_ = true;
  marker_timer_.Cancel();
  changed_.NotifyAll();
  if (offset_ == 0) AppendBytes(EncodeContainerHeader(container_->header));
}

void ContainerLog::CloseBatch() {
  batches_.back().padding_size = RoundUpToBlock(offset_) - offset_;
  AppendBytes({kPadding.data(), batches_.back().padding_size});
  AddPageToBatch();
  is_batch_open_ = false;
}

void ContainerLog::SealContainer() {
  EntryHeader seal{.fields = {.type = EntryType::kSeal}};
  AppendEntry(seal, {});
  CloseBatch();
  std::exchange(container_, nullptr)->is_sealed = true;
}

void ContainerLog::AppendEntry(EntryHeader& header, std::string_view payload) {
  header.fields.nonce = container_->header.nonce;
  header.fields.index = entry_count_++;
  header.fields.synced_entry_count = batches_.back().synced_entry_count;
  std::array<char, kMaxEntryHeaderSize> buffer;  // NOLINT(cppcoreguidelines-pro-type-member-init)
  AppendBytes(EncodeEntryHeader(header, offset_, buffer));
  AppendBytes(payload);
  if (header.fields.type == EntryType::kRecord) {
    batches_.back().needs_marker = true;
    batches_.back().record_end_index = entry_count_;
  }
  container_->last_lsn = std::max(container_->last_lsn, header.fields.lsn);
  containers_.Extend(*container_, offset_);
}

void ContainerLog::AppendBytes(std::string_view data) {
  batches_.back().size += data.size();
  container_->unsynced_bytes += data.size();
  while (!data.empty()) {
    if (page_size_used_ == page_.size()) {
      AddPageToBatch();
      page_ = MutableBytes(kPageSize, kDiskBlockSize);
      page_size_used_ = page_size_batched_ = 0;
      // Readers look up only synced ranges, so the rest of the page may still change.
      cache_.Insert(container_->header.id, offset_, page_.Share());
    }
    const size_t size = data.copy(page_.data() + page_size_used_, page_.size() - page_size_used_);
    page_size_used_ += size;
    offset_ += size;
    data.remove_prefix(size);
  }
}

void ContainerLog::AddPageToBatch() {
  if (page_size_batched_ == page_size_used_) return;
  batches_.back().pages.push_back(
      page_.Share().Slice(page_size_batched_, page_size_used_ - page_size_batched_));
  page_size_batched_ = page_size_used_;
}

Task<> ContainerLog::RunCommitLoop() {
  while (true) {
    if (started_count_ > 0 && batches_.front().status) {
      const Batch& batch = batches_.front();
      if (const Status status = *batch.status; !status) {
        co_await writes_.Join();  // A late write must not reach the file's next use.
        AbandonContainer(status);
        continue;
      }
      if (batch.needs_marker && batches_.size() == 1) ScheduleMarker();
      if (batch.record_end_index > 0)
        last_mark_ = Mark{batch.container->header.id, batch.record_end_index};
      AvoidSmallExtensions(batch);
      --started_count_;
      FinishBatch({});
    } else if (CanStartWrite()) {
      if (started_count_ + 1 == batches_.size()) co_await runtime_.WaitForIdle();
      if (!CanStartWrite()) continue;
      if (started_count_ + 1 == batches_.size() && is_batch_open_) CloseBatch();
      if (started_count_ > CountSyncedBatches())
        runtime_.ReachTracePoint("storage.writes_overlapped");
      writes_.Spawn(WriteBatch(batches_[started_count_++]));
    } else {
      co_await changed_.Wait();
    }
  }
}

size_t ContainerLog::CountSyncedBatches() const {
  return std::ranges::find(batches_, false, &Batch::is_synced) - batches_.begin();
}

bool ContainerLog::CanStartWrite() const {
  if (started_count_ >= std::min(batches_.size(), CommitMarks::kSlotsPerLog)) return false;
  const size_t synced_count = CountSyncedBatches();
  if (started_count_ == synced_count) return true;
  if (started_count_ - synced_count >= GetMaxWriteCount(kind_)) return false;
  // A container's header is synced after the previous container, and before its other commits. An
  // extension runs alone, because only one of the concurrent syncs would get a metadata error.
  const Batch& batch = batches_[started_count_];
  return batches_[synced_count].offset > 0 && batch.offset > 0 &&
         batch.offset + batch.size <= batch.container->allocated_size;
}

Task<> ContainerLog::WriteBatch(Batch& batch) {
  batch.is_extension = batch.offset >= batch.container->allocated_size;
  if (batch.is_extension && kind_ == LogKind::kJournal)
    runtime_.ReachTracePoint("storage.journal_file_extended");
  const TimePoint start_time = runtime_.GetTime();
  batch.status = co_await (ShouldCopy(batch) ? WriteWithCopy(batch) : WriteWithMark(batch));
  changed_.NotifyAll();
  if (!*batch.status) co_return;
  kCommitLatency.Observe(runtime_.GetTime() - start_time);
  kWrittenBytes.Increment(batch.size);
}

Task<Status> ContainerLog::WriteToContainer(Batch& batch) {
  CO_RETURN_IF_ERROR(
      co_await containers_.WriteAndSync(*batch.container, batch.offset, std::move(batch.pages)));
  batch.is_synced = true;
  changed_.NotifyAll();
  co_return {};
}

// A copy proves that its container exists, and the replay must need no space to restore it.
bool ContainerLog::ShouldCopy(const Batch& batch) const {
  return batch.record_end_index > 0 && batch.offset > 0 &&
         batch.offset + batch.size <= batch.container->allocated_size &&
         copies_.Accepts(kind_, batch.size - batch.padding_size);
}

Task<Status> ContainerLog::WriteWithCopy(Batch& batch) {
  runtime_.ReachTracePoint("storage.commit_copied");
  std::vector<Task<Status>> writes;
  writes.push_back(WriteToContainer(batch));
  writes.push_back(copies_.WriteCopy(batch.container->header, batch.offset,
                                     batch.synced_entry_count, batch.pages,
                                     batch.size - batch.padding_size));
  return WaitForAllToSucceed(std::move(writes));
}

// A replay requires no seal of the containers through last_abandoned_id_. So the last record in
// them needs a mark that the following commits do not overwrite.
Task<Status> ContainerLog::WriteFinalMark() {
  if (!last_mark_ || last_mark_->container_id > last_abandoned_id_) co_return {};
  CO_RETURN_IF_ERROR(
      co_await marks_.WriteFinalMark(last_mark_->container_id, last_mark_->entry_count));
  last_mark_.reset();
  co_return {};
}

Task<Status> ContainerLog::WriteWithMark(Batch& batch) {
  if (batch.offset == 0) CO_RETURN_IF_ERROR(co_await WriteFinalMark());
  CO_RETURN_IF_ERROR(co_await WriteToContainer(batch));
  if (batch.record_end_index == 0) co_return {};
  // The mark also covers the earlier commits, whose writes may overlap this one.
  while (batches_.front().commit_index + CountSyncedBatches() <= batch.commit_index) {
    if (const auto& failure = batches_[CountSyncedBatches()].status) co_return *failure;
    co_await changed_.Wait();
  }
  co_return co_await marks_.WriteMark(batch.container->header, batch.record_end_index,
                                      batch.commit_index);
}

void ContainerLog::AvoidSmallExtensions(const Batch& synced_batch) {
  const std::optional<uint64_t> bytes_per_second =
      small_commit_detector_.RecordCommit(synced_batch.size, runtime_.GetTime());
  if (!bytes_per_second || synced_batch.container != container_ ||
      offset_ + (*bytes_per_second * (kReservationLeadTime / 1s)) < container_->allocated_size) {
    return;
  }
  const bool has_free_file = containers_.ReserveFreeFile(
      kind_, RoundUpToBlock(*bytes_per_second * (kPreparedFileDuration / 1s)));
  if (has_free_file && synced_batch.is_extension) Seal(container_->header.id);
}

void ContainerLog::FinishBatch(const Status& status) {
  const Batch batch = std::move(batches_.front());
  batches_.pop_front();
  batch.container->unsynced_bytes -= batch.size;
  batch.commit->status = status;
  batch.commit->finished.Set();
  on_commit_(*batch.commit);
}

void ContainerLog::AbandonContainer(const Status& error) {
  runtime_.ReachTracePoint("storage.write_failed");
  batches_.back().container->is_sealed = true;
  last_abandoned_id_ = batches_.back().container->header.id;
  container_ = nullptr;
  is_batch_open_ = false;
  started_count_ = 0;
  while (!batches_.empty()) FinishBatch(error);
}

void ContainerLog::ScheduleMarker() {
  runtime_.StartTimer(marker_timer_, runtime_.GetTime() + kMarkerDelay,
                      [this] { Append({.fields = {.type = EntryType::kMarker}}, {}); });
}

}  // namespace epochfs
