#include "metadata/files/file_compactor.h"

#include "base/metrics.h"
#include "metadata/capabilities/revocation_set.h"
#include "metadata/files/extent_table.h"
#include "metadata/files/rewrite_allocator.h"
#include "stream/extent_map.h"
#include "stream/stream_writer.h"

namespace epochfs {
namespace {

// Transaction::AllocateId never returns it. The stream is open while a window is being copied.
constexpr StreamId kCompactionStreamId{1};

// Lets a writer return, and a temporary file be deleted, before any data is copied.
constexpr Duration kStartDelay = 10s;
constexpr Duration kCopyTimeout = 60s;
constexpr size_t kMaxScheduledFileCount = 65536;

constexpr uint64_t kMinAddedExtentCount = 64;
constexpr uint64_t kMinShadowedBytes = 256 * kKiB;
constexpr uint64_t kSmallExtentSize = 256 * kKiB;
constexpr size_t kWindowExtentCount = 1024;
constexpr uint64_t kWindowSize = 8 * kMiB;

const Counter kCopiedByteCount("epochfs_metadata_compacted_bytes_total",
                               "Bytes of fragmented files that were rewritten.");

bool IsFragmented(const pb::StoredInode& inode) {
  const uint64_t allocated_bytes = inode.attributes().allocated_bytes();
  return inode.content().added_extent_count() >=
             std::max(kMinAddedExtentCount, allocated_bytes / kSmallExtentSize) ||
         inode.content().shadowed_bytes() >= std::max(kMinShadowedBytes, allocated_bytes / 2);
}

bool AreMergeable(const pb::Extent& extent, const pb::Extent& next) {
  return GetEndOffset(extent) == next.offset() &&
         std::max(extent.length(), next.length()) < kSmallExtentSize;
}

Result<bool> ShouldRewriteExtent(std::span<const pb::Extent> extents, size_t index,
                                 SegmentLedger& ledger) {
  if ((index > 0 && AreMergeable(extents[index - 1], extents[index])) ||
      (index + 1 < extents.size() && AreMergeable(extents[index], extents[index + 1]))) {
    return true;
  }
  ASSIGN_OR_RETURN(const pb::SegmentUsage* usage,
                   ledger.FindUsage(SegmentId{extents[index].segment_id()}));
  return usage != nullptr && usage->referenced_bytes() < usage->committed_length() / 2;
}

}  // namespace

void FileCompactor::ScheduleIfFragmented(const pb::StoredInode& inode) {
  if (!IsFragmented(inode) || scheduled_ids_.size() >= kMaxScheduledFileCount) return;
  scheduled_ids_.insert(InodeId{inode.attributes().inode()});
  file_scheduled_.NotifyAll();
}

Task<> FileCompactor::Run() {
  co_await DiscardCopies();  // Those of the shard's previous instance.
  while (true) {
    while (scheduled_ids_.empty()) co_await file_scheduled_.Wait();
    const absl::btree_set<InodeId> inode_ids = std::exchange(scheduled_ids_, {});
    co_await shard_.runtime.Sleep(kStartDelay);
    for (const InodeId inode_id : inode_ids) {
      if (const Status status = co_await CompactFile(inode_id); !status) {
        shard_.runtime.ReachTracePoint("compaction.abandoned");
        LOG(kDebug, "abandoned the compaction of inode={}: {}", inode_id, status.error().message);
        co_await DiscardCopies();
      }
    }
  }
}

Task<Status> FileCompactor::CompactFile(InodeId inode_id) {
  // Old segments may be freed only by the last window, and the copies must not fill the pool.
  CO_ASSIGN_OR_RETURN(const pb::SpaceUsage usage,
                      co_await shard_.map_service.Call(kGetSpaceUsage, pb::GetSpaceUsageRequest()));
  const uint64_t copy_budget_bytes = usage.available_bytes() / 2;
  Window window{.next_offset = 0};
  while (const std::optional<uint64_t> offset = window.next_offset) {
    CO_RETURN_IF_ERROR(co_await shard_.store.Execute([&](Transaction& transaction) -> Status {
      ASSIGN_OR_RETURN(window, PlanWindow(transaction, inode_id, *offset));
      RETURN_IF_ERROR(streams_.CheckSpace());
      if (window.file_bytes > copy_budget_bytes) {
        return MakeError(ErrorCode::kNoSpace, "allocated_bytes={} exceeds copy_budget_bytes={}",
                         window.file_bytes, copy_budget_bytes);
      }
      StreamTable::OpenShardStream(transaction, kCompactionStreamId);
      return {};
    }));
    const TimePoint start_time = shard_.runtime.GetTime();
    auto copies = co_await shard_.runtime.RunWithTimeout(CopyRuns(window), kCopyTimeout);
    if (!copies)
      co_return MakeError(ErrorCode::kTimeout, "the copy at offset={} timed out", *offset);
    CO_RETURN_IF_ERROR(*copies);
    shard_.runtime.ReachTracePoint("compaction.window_copied");
    CO_RETURN_IF_ERROR(co_await CommitWindow(inode_id, window, **copies));
    co_await shard_.runtime.Sleep(shard_.runtime.GetTime() - start_time);  // A 50% duty cycle.
  }
  shard_.runtime.ReachTracePoint("compaction.file_completed");
  co_return Status{};
}

Result<pb::StoredInode> FileCompactor::LoadIdleFile(Transaction& transaction, InodeId inode_id) {
  if (capabilities_.GetWriteCapability(inode_id) != pb::CAPABILITY_NONE) {
    return MakeError(ErrorCode::kBusy, "inode={} has an open stream", inode_id);
  }
  return inodes_.Load(transaction, inode_id);
}

Result<FileCompactor::Window> FileCompactor::PlanWindow(Transaction& transaction, InodeId inode_id,
                                                        uint64_t offset) {
  ASSIGN_OR_RETURN(pb::StoredInode inode, LoadIdleFile(transaction, inode_id));
  Window window{.content_version = inode.attributes().content_version(),
                .file_bytes = inode.attributes().allocated_bytes()};
  if (!IsFragmented(inode)) return window;
  ASSIGN_OR_RETURN(
      std::vector<pb::Extent> extents,
      ListExtents(transaction, inode.content(), offset, UINT64_MAX, kWindowExtentCount));
  SegmentLedger ledger(transaction, *inode.mutable_content());
  uint64_t remaining_bytes = kWindowSize;
  for (size_t index = 0; index < extents.size() && remaining_bytes > 0; ++index) {
    pb::Extent extent = ClipExtent(extents[index], offset, UINT64_MAX);
    ASSIGN_OR_RETURN(const bool should_rewrite, ShouldRewriteExtent(extents, index, ledger));
    if (should_rewrite) {
      extent.set_length(std::min(extent.length(), remaining_bytes));
      remaining_bytes -= extent.length();
      if (window.runs.empty() || GetEndOffset(window.runs.back().back()) != extent.offset()) {
        window.runs.emplace_back();
      }
      window.runs.back().push_back(extent);
    }
    window.next_offset = GetEndOffset(extent);
  }
  return window;
}

Task<Result<std::vector<pb::Extent>>> FileCompactor::CopyRuns(const Window& window) {
  RewriteAllocator allocator(shard_, streams_, kCompactionStreamId);
  StreamWriter writer(shard_.storage, allocator, kCompactionStreamId, {}, {.spare_count = 0});
  std::vector<pb::Extent> copies;
  for (const ExtentRun& run : window.runs) {
    const uint64_t offset = run.front().offset();
    const uint64_t length = GetEndOffset(run.back()) - offset;
    CO_ASSIGN_OR_RETURN(Bytes data, co_await shard_.storage.ReadRange(run, offset, length));
    CO_ASSIGN_OR_RETURN(const StreamWrite write,
                        co_await writer.Write(offset, 0, std::move(data), pb::SPACE_CLASS_REPAIR));
    copies.insert(copies.end(), write.extents.begin(), write.extents.end());
    kCopiedByteCount.Increment(static_cast<double>(length));
  }
  co_return copies;
}

Task<Status> FileCompactor::CommitWindow(InodeId inode_id, const Window& window,
                                         const std::vector<pb::Extent>& copies) {
  RevocationSet revocations(capabilities_);
  co_return co_await shard_.store.Execute([&](Transaction& transaction) -> Status {
    ASSIGN_OR_RETURN(pb::StoredInode inode, LoadIdleFile(transaction, inode_id));
    if (inode.attributes().content_version() != window.content_version) {
      return MakeError(ErrorCode::kVersionMismatch,
                       "content_version={} was copied, but it is now {}", window.content_version,
                       inode.attributes().content_version());
    }
    if (!copies.empty()) {
      revocations.RevokeReaders(inode_id);
      RETURN_IF_ERROR(revocations.CheckReleased(transaction));
      inode.mutable_attributes()->set_content_version(window.content_version + 1);
    }
    ASSIGN_OR_RETURN(const pb::StoredStream stream,
                     StreamTable::LoadStream(transaction, kCompactionStreamId));
    ContentEditor editor(transaction, deletions_, inode);
    for (const pb::Extent& copy : copies) RETURN_IF_ERROR(editor.InsertExtent(copy));
    RETURN_IF_ERROR(streams_.CloseStream(transaction, stream, editor.segments()));
    editor.FlushChanges();
    if (!window.next_offset) {
      inode.mutable_content()->clear_added_extent_count();
      inode.mutable_content()->clear_shadowed_bytes();
    }
    InodeTable::StoreSameVersion(transaction, inode);
    return {};
  });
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
