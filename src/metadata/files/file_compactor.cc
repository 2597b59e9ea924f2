#include "metadata/files/file_compactor.h"

#include "base/metrics.h"
#include "metadata/capabilities/revocation_set.h"
#include "metadata/files/rewrite_allocator.h"
#include "metadata/peers/cut_methods.h"
#include "metadata/tables/extent_table.h"
#include "runtime/backoff.h"
#include "stream/extent_map.h"
#include "stream/stream_writer.h"

namespace epochfs {
namespace {

// Transaction::AllocateId never returns it. The stream is open while a window is being copied.
constexpr StreamId kCompactionStreamId{1};

// Lets a writer return, and a temporary file be deleted, before any data is copied.
constexpr Duration kStartDelay = 10s;
constexpr Duration kFullPoolInterval = 1s;
constexpr Duration kRepairClassDelay = 30s;
constexpr Duration kCopyTimeout = 60s;
constexpr Duration kAuthorityTimeout = 2s;
constexpr size_t kMaxScheduledFileCount = 65536;

constexpr uint64_t kMinAddedExtentCount = 64;
constexpr uint64_t kMinShadowedBytes = 256 * kKiB;
constexpr uint64_t kMinFullPoolShadowedBytes = 4 * kKiB;
constexpr size_t kScanPageSize = 256;
constexpr uint64_t kSmallExtentSize = 256 * kKiB;
constexpr size_t kWindowExtentCount = 1024;
constexpr uint64_t kWindowSize = 8 * kMiB;
// Small sparse segments are emptied together. This fits in the reserves of the smallest nodes.
constexpr uint64_t kMaxBatchBytes = 1 * kMiB;

const Counter kCopiedByteCount("epochfs_metadata_compacted_bytes_total",
                               "Bytes of fragmented files that were rewritten.");

bool HasManyExtents(const pb::StoredInode& inode) {
  return inode.content().added_extent_count() >=
         std::max(kMinAddedExtentCount, inode.attributes().allocated_bytes() / kSmallExtentSize);
}

bool HasGarbage(const pb::StoredInode& inode, bool is_pool_full) {
  const uint64_t garbage_bytes = inode.content().shadowed_bytes();
  return garbage_bytes >= (is_pool_full ? kMinFullPoolShadowedBytes : kMinShadowedBytes) &&
         IsWorthCopying(garbage_bytes, inode.attributes().allocated_bytes(), is_pool_full);
}

// Earlier releases did not count the garbage that a truncation left in the segments of later
// writes.
Status RecountGarbage(Transaction& transaction, pb::StoredInode& inode) {
  const auto& inline_extents = inode.content().inline_extents();
  if (inline_extents.empty()) return {};
  const std::vector extents(inline_extents.begin(), inline_extents.end());
  ASSIGN_OR_RETURN(const uint64_t garbage_bytes,
                   SegmentLedger(transaction, *inode.mutable_content()).SumGarbageBytes(extents));
  if (garbage_bytes < inode.content().shadowed_bytes() + kMinFullPoolShadowedBytes) return {};
  inode.mutable_content()->set_shadowed_bytes(garbage_bytes);
  InodeTable::StoreSameVersion(transaction, inode);
  return {};
}

void AddToRuns(std::vector<std::vector<pb::Extent>>& runs, const pb::Extent& extent) {
  if (runs.empty() || GetEndOffset(runs.back().back()) != extent.offset()) runs.emplace_back();
  runs.back().push_back(extent);
}

bool AreMergeable(const pb::Extent& extent, const pb::Extent& next) {
  return GetEndOffset(extent) == next.offset() &&
         std::max(extent.length(), next.length()) < kSmallExtentSize;
}

Result<bool> ShouldRewriteExtent(std::span<const pb::Extent> extents, size_t index,
                                 SegmentLedger& ledger) {
  ASSIGN_OR_RETURN(const pb::SegmentUsage* usage,
                   ledger.FindUsage(SegmentId{extents[index].segment_id()}));
  if (usage != nullptr && usage->was_shared()) return false;  // A copy may free nothing.
  return (index > 0 && AreMergeable(extents[index - 1], extents[index])) ||
         (index + 1 < extents.size() && AreMergeable(extents[index], extents[index + 1])) ||
         (usage != nullptr && usage->referenced_bytes() < usage->committed_length() / 2);
}

// Returns `usages`, in which each segment that only this shard's token keeps appears as if this
// shard were its authority. The segments of an authority that does not answer stay unchanged.
Task<std::vector<pb::SegmentUsage>> ResolveRemoteSegments(const ShardContext& shard,
                                                          std::vector<pb::SegmentUsage> usages) {
  absl::btree_map<ShardId, pb::EstimateReleaseRequest> requests;
  for (const pb::SegmentUsage& usage : usages) {
    if (usage.own_token() == 0) continue;
    auto& request = requests[GetAuthority(SegmentId{usage.segment_id()})];
    (*request.mutable_token_counts())[usage.segment_id()] = 1;
  }
  for (auto& [authority, request] : requests) {
    request.set_source(pb::EstimateReleaseRequest::LAST_REFERENCES);
    const auto response =
        co_await CallPeerShard(shard, authority, kEstimateRelease, request, kAuthorityTimeout);
    if (!response) continue;
    for (pb::SegmentUsage& usage : usages) {
      const auto row = response->released_usages().find(usage.segment_id());
      if (row == response->released_usages().end()) continue;
      usage.clear_own_token();
      usage.set_committed_length(row->second.committed_length());
      if (row->second.has_stripe()) *usage.mutable_stripe() = row->second.stripe();
    }
  }
  co_return usages;
}

}  // namespace

void FileCompactor::ScheduleIfFragmented(const pb::StoredInode& inode) {
  const bool is_pool_full = IsPoolFull();
  const bool is_fragmented =
      HasGarbage(inode, is_pool_full) || (!is_pool_full && HasManyExtents(inode));
  if (!is_fragmented || scheduled_ids_.size() >= kMaxScheduledFileCount) return;
  scheduled_ids_.insert(InodeId{inode.attributes().inode()});
  file_scheduled_.NotifyAll();
}

Task<> FileCompactor::Run() {
  co_await DiscardCopies();  // Those of the shard's previous instance.
  TaskScope scheduler;
  scheduler.Spawn(ScheduleFilesOfFullPool());
  while (true) {
    while (scheduled_ids_.empty()) co_await file_scheduled_.Wait();
    const absl::btree_set<InodeId> inode_ids = std::exchange(scheduled_ids_, {});
    const TimePoint start_time = shard_.runtime.GetDeadline(kStartDelay);
    do {
      co_await shard_.runtime.Sleep(kFullPoolInterval);
    } while (!IsPoolFull() && shard_.runtime.GetTime() < start_time);
    for (const InodeId inode_id : inode_ids) co_await CompactFile(inode_id);
  }
}

Task<> FileCompactor::ScheduleFilesOfFullPool() {
  std::optional<uint64_t> scanned_epoch;
  Backoff backoff(shard_.runtime, 2s, 5min);
  TimePoint retry_time = TimePoint::min();
  uint64_t deletion_count = cuts_.deletion_count();
  while (true) {
    co_await shard_.runtime.Sleep(kFullPoolInterval);
    const uint64_t full_epoch = shard_.map().pool(PoolId::kData).last_full_epoch();
    const bool has_deleted_snapshot =
        std::exchange(deletion_count, cuts_.deletion_count()) != cuts_.deletion_count();
    if (IsPoolFull() && scanned_epoch != full_epoch) {
      failed_ids_.clear();
      retained_garbage_.clear();
      backoff.Reset();
      retry_time = TimePoint::min();
      if (const Status status = co_await ScanInodes(); !status) {
        LOG(kError, "cannot scan shard={} for garbage: {}", shard_.shard_id,
            status.error().message);
      }
      scanned_epoch = full_epoch;
    } else if (has_deleted_snapshot ||
               (IsPoolFull() && !failed_ids_.empty() && shard_.runtime.GetTime() >= retry_time)) {
      if (has_deleted_snapshot) backoff.Reset();  // For a file that is being compacted now.
      retry_time = shard_.runtime.GetDeadline(backoff.TakeNextDelay());
      scheduled_ids_.merge(std::exchange(failed_ids_, {}));
      file_scheduled_.NotifyAll();
    }
  }
}

Task<Status> FileCompactor::ScanInodes() {
  for (uint64_t begin_inode = 0; IsPoolFull();) {
    if (scheduled_ids_.size() + kScanPageSize > kMaxScheduledFileCount) {
      co_await shard_.runtime.Sleep(kFullPoolInterval);
      continue;
    }
    const TimePoint start_time = shard_.runtime.GetTime();
    CO_ASSIGN_OR_RETURN(
        const std::vector<uint64_t> page,
        co_await shard_.store.ListOwners(Table::kInode, begin_inode, kScanPageSize));
    if (page.empty()) break;
    CO_RETURN_IF_ERROR(co_await shard_.store.Execute([&](Transaction& transaction) {
      Status status;
      for (const uint64_t inode_id : page) {  // Continues after kRetry, to load all at once.
        auto inode = inodes_.Find(transaction, InodeId{inode_id}, LockMode::kNone);
        if (!inode) status = std::unexpected(inode.error());
        if (!inode || !*inode) continue;
        if (Status recount = RecountGarbage(transaction, **inode); !recount)
          status = std::move(recount);
        ScheduleIfFragmented(**inode);
      }
      return status;
    }));
    begin_inode = page.back() + 1;
    co_await ThrottleSince(start_time);
  }
  co_return Status{};
}

Task<> FileCompactor::ThrottleSince(TimePoint start_time) {
  return shard_.runtime.Sleep(shard_.runtime.GetTime() - start_time);
}

Task<> FileCompactor::CompactFile(InodeId inode_id) {
  // On a full pool, writes fail anyway. The end of a stream schedules the file again.
  if (auto* writers = capabilities_.FindHolders(MakeStreamKey(inode_id));
      writers != nullptr && IsPoolFull()) {
    for (auto& [instance_id, grant] : *writers) {
      if (!grant.is_page_stream) CapabilityTable::RevokeGrant(grant);
    }
  }
  retained_garbage_.erase(inode_id);
  const Status merge_status = co_await MergeExtents(inode_id);
  if (!merge_status) co_await AbandonCompaction(inode_id, merge_status.error());
  // A merge that ran out of space has left garbage in the old segments.
  Status status = merge_status;
  if (merge_status || HasErrorCode(merge_status, ErrorCode::kNoSpace)) {
    status = co_await EmptySparseSegments(inode_id);
    if (!status) co_await AbandonCompaction(inode_id, status.error());
  }
  if (status && merge_status) shard_.runtime.ReachTracePoint("compaction.file_completed");
  if (!status && status.error().code != ErrorCode::kStale && IsPoolFull()) AddFailedFile(inode_id);
}

Task<> FileCompactor::AbandonCompaction(InodeId inode_id, Error error) {
  shard_.runtime.ReachTracePoint("compaction.abandoned");
  LOG(kDebug, "abandoned the compaction of inode={}: {}", inode_id, error.message);
  co_await DiscardCopies();
}

void FileCompactor::AddFailedFile(InodeId inode_id) {
  // The scan of a full pool finds the others again.
  if (IsPoolFull() || failed_ids_.size() < kMaxScheduledFileCount) failed_ids_.insert(inode_id);
}

Result<pb::StoredInode> FileCompactor::LoadIdleFile(Transaction& transaction, InodeId inode_id,
                                                    std::optional<uint64_t> content_version) {
  if (capabilities_.GetWriteCapability(inode_id) != pb::CAPABILITY_NONE) {
    return MakeError(ErrorCode::kBusy, "inode={} has an open stream", inode_id);
  }
  ASSIGN_OR_RETURN(pb::StoredInode inode, inodes_.Load(transaction, inode_id));
  if (inode.content().has_removed_range()) {
    return MakeError(ErrorCode::kBusy, "inode={} has extents that are being deleted", inode_id);
  }
  if (!inode.content().unreadable_ranges().empty()) {
    return MakeError(ErrorCode::kBusy, "inode={} has unreadable ranges", inode_id);
  }
  if (content_version && inode.attributes().content_version() != *content_version) {
    return MakeError(ErrorCode::kVersionMismatch, "content_version={} was read, but it is now {}",
                     *content_version, inode.attributes().content_version());
  }
  return inode;
}

Task<Status> FileCompactor::MergeExtents(InodeId inode_id) {
  pb::StoredInode inode;
  CO_RETURN_IF_ERROR(co_await shard_.store.Execute([&](Transaction& transaction) -> Status {
    ASSIGN_OR_RETURN(inode, LoadIdleFile(transaction, inode_id));
    return {};
  }));
  if (!HasManyExtents(inode)) co_return Status{};
  CO_RETURN_IF_ERROR(streams_.CheckSpace());
  std::optional<CopyEffect> reserved_effect;
  uint64_t content_version = inode.attributes().content_version();
  Window window{.next_offset = 0};
  while (const std::optional<uint64_t> offset = window.next_offset) {
    CO_RETURN_IF_ERROR(co_await shard_.store.Execute([&](Transaction& transaction) -> Status {
      ASSIGN_OR_RETURN(inode, LoadIdleFile(transaction, inode_id, content_version));
      ASSIGN_OR_RETURN(window, PlanWindow(transaction, *inode.mutable_content(), *offset));
      RETURN_IF_ERROR(streams_.CheckSpace());
      // Without the budget, the body stays a read.
      if (window.effect <= reserved_effect)
        StreamTable::OpenShardStream(transaction, kCompactionStreamId);
      return {};
    }));
    if (window.effect > reserved_effect) {
      // Old segments may be freed only by the last window.
      CO_RETURN_IF_ERROR(
          co_await budget_.ReserveCopy(inode.attributes().allocated_bytes(), window.effect));
      reserved_effect = window.effect;
      window.next_offset = offset;
      continue;
    }
    const TimePoint start_time = shard_.runtime.GetTime();
    CO_ASSIGN_OR_RETURN(const std::vector<pb::Extent> copies, co_await CopyWindow(window.runs));
    const CommitKind kind = window.next_offset ? CommitKind::kMerge : CommitKind::kLastMerge;
    CO_RETURN_IF_ERROR(co_await CommitWindow(inode_id, content_version, copies, kind));
    co_await ThrottleSince(start_time);
  }
  co_return Status{};
}

Result<FileCompactor::Window> FileCompactor::PlanWindow(Transaction& transaction,
                                                        pb::FileContent& content, uint64_t offset) {
  Window window;
  ASSIGN_OR_RETURN(std::vector<pb::Extent> extents,
                   ListExtents(transaction, content, offset, UINT64_MAX, kWindowExtentCount));
  SegmentLedger ledger(transaction, content);
  uint64_t remaining_bytes = kWindowSize;
  for (size_t index = 0; index < extents.size() && remaining_bytes > 0; ++index) {
    pb::Extent extent = ClipExtent(extents[index], offset, UINT64_MAX);
    ASSIGN_OR_RETURN(const bool should_rewrite, ShouldRewriteExtent(extents, index, ledger));
    if (should_rewrite) {
      extent.set_length(std::min(extent.length(), remaining_bytes));
      remaining_bytes -= extent.length();
      AddToRuns(window.runs, extent);
      ASSIGN_OR_RETURN(const auto* usage, ledger.GetUsage(SegmentId{extent.segment_id()}));
      window.effect =
          std::max(window.effect, GetCopyEffect(shard_.map(), *usage, usage->referenced_bytes(),
                                                IsSegmentInSnapshot(transaction, *usage)));
    }
    window.next_offset = GetEndOffset(extent);
  }
  return window;
}

Task<Status> FileCompactor::EmptySparseSegments(InodeId inode_id) {
  for (std::optional first_segment_id = SegmentId{}; first_segment_id;) {
    GarbageSurvey survey(*first_segment_id, IsPoolFull());
    CO_ASSIGN_OR_RETURN(uint64_t content_version, co_await SurveyFile(inode_id, survey));
    const std::vector<GarbageSurvey::SparseSegment> segments = survey.TakeSparseSegments();
    for (auto segment = segments.begin(); segment != segments.end();) {
      const auto batch_begin = segment;
      uint64_t batch_bytes = 0;
      do {
        batch_bytes += segment->live_bytes;
      } while (++segment != segments.end() && batch_bytes + segment->live_bytes <= kMaxBatchBytes);
      CO_ASSIGN_OR_RETURN(
          std::vector<pb::Extent> extents,
          co_await AdmitSegments(inode_id, content_version, std::span(batch_begin, segment)));
      if (extents.empty()) continue;
      CO_RETURN_IF_ERROR(co_await MoveExtents(inode_id, content_version, std::move(extents)));
    }
    first_segment_id = survey.next_segment_id();
  }
  co_return Status{};
}

Task<Result<uint64_t>> FileCompactor::SurveyFile(InodeId inode_id, GarbageSurvey& survey) {
  pb::StoredInode inode;
  std::optional<uint64_t> content_version;
  for (uint64_t offset = 0;;) {
    std::vector<std::pair<pb::Extent, pb::SegmentUsage>> page;
    CO_RETURN_IF_ERROR(co_await shard_.store.Execute([&](Transaction& transaction) -> Status {
      page.clear();
      ASSIGN_OR_RETURN(inode, LoadIdleFile(transaction, inode_id, content_version));
      if (!content_version && !HasGarbage(inode, IsPoolFull())) return {};
      ASSIGN_OR_RETURN(
          const std::vector<pb::Extent> extents,
          ListExtents(transaction, inode.content(), offset, UINT64_MAX, kWindowExtentCount));
      SegmentLedger ledger(transaction, *inode.mutable_content());
      for (const pb::Extent& extent : extents) {
        ASSIGN_OR_RETURN(const auto* usage, ledger.GetUsage(SegmentId{extent.segment_id()}));
        page.emplace_back(extent, *usage);
      }
      if (extents.empty() && inode.content().shadowed_bytes() != survey.garbage_bytes()) {
        inode.mutable_content()->set_shadowed_bytes(survey.garbage_bytes());
        InodeTable::StoreSameVersion(transaction, inode);
      }
      return {};
    }));
    content_version = inode.attributes().content_version();
    if (page.empty()) co_return *content_version;
    for (const auto& [extent, usage] : page) survey.AddExtent(extent, usage);
    offset = GetEndOffset(page.back().first);
    co_await shard_.runtime.Sleep(0s);
  }
}

Task<Result<std::vector<pb::Extent>>> FileCompactor::AdmitSegments(
    InodeId inode_id, uint64_t content_version,
    std::span<const GarbageSurvey::SparseSegment> segments) {
  std::vector<pb::SegmentUsage> usages;
  CO_RETURN_IF_ERROR(co_await shard_.store.Execute([&](Transaction& transaction) -> Status {
    usages.clear();
    ASSIGN_OR_RETURN(pb::StoredInode inode, LoadIdleFile(transaction, inode_id, content_version));
    SegmentLedger ledger(transaction, *inode.mutable_content());
    for (const GarbageSurvey::SparseSegment& segment : segments) {
      ASSIGN_OR_RETURN(const auto* usage,
                       ledger.GetUsage(SegmentId{segment.extents.front().segment_id()}));
      usages.push_back(*usage);
    }
    return {};
  }));
  const std::vector<pb::SegmentUsage> resolved_usages =
      co_await ResolveRemoteSegments(shard_, usages);
  absl::btree_map<CopyEffect, GarbageSurvey::SparseSegment> copies;
  for (size_t index = 0; index < segments.size(); ++index) {
    const pb::SegmentUsage& usage = resolved_usages[index];
    const auto& [live_bytes, extents] = segments[index];
    const bool is_retained = co_await IsRetainedAfterRelease(inode_id, usages[index]);
    auto& copy = copies[GetCopyEffect(shard_.map(), usage, live_bytes, is_retained)];
    copy.live_bytes += live_bytes;
    copy.extents.insert(copy.extents.end(), extents.begin(), extents.end());
    if (is_retained && IsPoolFull() &&
        budget_.IsAdmittedOnFullPool(
            GetCopyEffect(shard_.map(), usage, live_bytes, /*is_in_snapshot=*/false))) {
      RetainedGarbage& garbage = retained_garbage_[inode_id];
      garbage.byte_count += usage.committed_length() - live_bytes;
      garbage.min_segment_counter =
          std::min(garbage.min_segment_counter, GetSegmentCounter(usages[index]));
    }
  }
  std::vector<pb::Extent> extents;
  for (const auto& [effect, copy] : copies) {
    const Status status = co_await budget_.ReserveCopy(copy.live_bytes, effect);
    if (HasErrorCode(status, ErrorCode::kNoSpace)) {
      AddFailedFile(inode_id);
      continue;
    }
    CO_RETURN_IF_ERROR(status);
    extents.insert(extents.end(), copy.extents.begin(), copy.extents.end());
  }
  co_return extents;
}

Task<bool> FileCompactor::IsRetainedAfterRelease(InodeId inode_id, const pb::SegmentUsage& usage) {
  for (uint64_t snapshot_id = UINT64_MAX;;) {
    const pb::SnapshotCut* cut = cuts_.FindLiveCutBefore(snapshot_id);
    if (cut == nullptr || GetSegmentCounter(usage) >= cut->first_unissued_id()) co_return false;
    if (!CanExclusionRelease(*cut, usage)) co_return true;
    snapshot_id = cut->snapshot_id();
    const Result<bool> is_hidden = co_await is_file_hidden_(snapshot_id, inode_id);
    if (!is_hidden.value_or(false)) co_return true;
  }
}

Task<Status> FileCompactor::MoveExtents(InodeId inode_id, uint64_t& content_version,
                                        std::vector<pb::Extent> extents) {
  CO_RETURN_IF_ERROR(co_await shard_.store.Execute([&](Transaction& transaction) -> Status {
    RETURN_IF_ERROR(LoadIdleFile(transaction, inode_id, content_version));
    RETURN_IF_ERROR(transaction.ReserveReclamationSpace());
    StreamTable::OpenShardStream(transaction, kCompactionStreamId);
    return {};
  }));
  const TimePoint start_time = shard_.runtime.GetTime();
  std::ranges::sort(extents, {}, &pb::Extent::offset);
  std::vector<std::vector<pb::Extent>> copied_windows;
  for (size_t begin = 0; begin < extents.size(); begin += kWindowExtentCount) {
    const size_t count = std::min(kWindowExtentCount, extents.size() - begin);
    std::vector<ExtentRun> runs;
    for (const pb::Extent& extent : std::span(extents).subspan(begin, count)) {
      AddToRuns(runs, extent);
    }
    CO_ASSIGN_OR_RETURN(std::vector<pb::Extent> copies, co_await CopyWindow(runs));
    copied_windows.push_back(std::move(copies));
  }
  for (const std::vector<pb::Extent>& copies : copied_windows) {
    const auto kind = &copies == &copied_windows.back() ? CommitKind::kLastMove : CommitKind::kMove;
    CO_RETURN_IF_ERROR(co_await CommitWindow(inode_id, content_version, copies, kind));
  }
  co_await ThrottleSince(start_time);
  co_return Status{};
}

pb::SpaceClass FileCompactor::ChooseSpaceClass() {
  if (!IsPoolFull()) return pb::SPACE_CLASS_MAPPED_PAGES;
  const uint64_t full_epoch = shard_.map().pool(PoolId::kData).last_full_epoch();
  if (std::exchange(full_epoch_, full_epoch) != full_epoch) {
    repair_class_time_ = shard_.runtime.GetDeadline(kRepairClassDelay);
  }
  return shard_.runtime.GetTime() < repair_class_time_ ? pb::SPACE_CLASS_MAPPED_PAGES
                                                       : pb::SPACE_CLASS_REPAIR;
}

Task<Result<std::vector<pb::Extent>>> FileCompactor::CopyWindow(std::span<const ExtentRun> runs) {
  auto copies = co_await shard_.runtime.RunWithTimeout(CopyRuns(runs), kCopyTimeout);
  if (!copies)
    co_return MakeError(ErrorCode::kTimeout, "the copy of run_count={} timed out", runs.size());
  if (*copies) shard_.runtime.ReachTracePoint("compaction.window_copied");
  co_return *std::move(copies);
}

Task<Result<std::vector<pb::Extent>>> FileCompactor::CopyRuns(std::span<const ExtentRun> runs) {
  RewriteAllocator allocator(shard_, streams_, kCompactionStreamId);
  StreamWriter writer(shard_.storage, allocator, kCompactionStreamId, {}, {.spare_count = 0});
  const pb::SpaceClass space_class = ChooseSpaceClass();
  std::vector<pb::Extent> copies;
  for (const ExtentRun& run : runs) {
    const uint64_t offset = run.front().offset();
    const uint64_t length = GetEndOffset(run.back()) - offset;
    CO_ASSIGN_OR_RETURN(Bytes data, co_await shard_.storage.ReadRange(run, offset, length));
    CO_ASSIGN_OR_RETURN(const StreamWrite write,
                        co_await writer.Write(offset, 0, std::move(data), space_class));
    copies.insert(copies.end(), write.extents.begin(), write.extents.end());
    kCopiedByteCount.Increment(static_cast<double>(length));
  }
  co_return copies;
}

Task<Status> FileCompactor::CommitWindow(InodeId inode_id, uint64_t& content_version,
                                         const std::vector<pb::Extent>& copies, CommitKind kind) {
  RevocationSet revocations(capabilities_);
  CO_RETURN_IF_ERROR(co_await shard_.store.Execute([&](Transaction& transaction) -> Status {
    ASSIGN_OR_RETURN(pb::StoredInode inode, LoadIdleFile(transaction, inode_id, content_version));
    if (!copies.empty()) {
      revocations.RevokeReaders(inode_id);
      RETURN_IF_ERROR(revocations.CheckReleased(transaction));
      inode.mutable_attributes()->set_content_version(content_version + 1);
    }
    ASSIGN_OR_RETURN(const pb::StoredStream stream,
                     StreamTable::LoadStream(transaction, kCompactionStreamId));
    const uint64_t added_extent_count = inode.content().added_extent_count();
    ContentEditor editor(transaction, deletions_, inode);
    for (const pb::Extent& copy : copies) RETURN_IF_ERROR(editor.InsertExtent(copy));
    if (kind != CommitKind::kMove) {
      RETURN_IF_ERROR(streams_.CloseStream(transaction, stream, editor.segments()));
    }
    editor.FlushChanges();
    inode.mutable_content()->set_added_extent_count(
        kind == CommitKind::kLastMerge ? 0 : added_extent_count);
    InodeTable::StoreSameVersion(transaction, inode);
    return {};
  }));
  if (!copies.empty()) ++content_version;
  co_return Status{};
}

Task<> FileCompactor::DiscardCopies() {
  const Status status = co_await shard_.store.Execute([&](Transaction& transaction) -> Status {
    ASSIGN_OR_RETURN(const auto stream, StreamTable::FindStream(transaction, kCompactionStreamId));
    if (!stream) return {};
    pb::FileContent unchanged_content;  // The stream has no embedded segment.
    SegmentLedger ledger(transaction, unchanged_content);
    RETURN_IF_ERROR(streams_.CloseStream(transaction, *stream, ledger));
    deletions_.EnqueueDeletion(transaction, ledger.FlushChanges());
    return {};
  });
  if (!status) LOG(kError, "cannot discard compaction copies: {}", status.error().message);
}

}  // namespace epochfs
