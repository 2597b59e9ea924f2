#include "metadata/files/deletion_queue.h"

#include "base/metrics.h"
#include "metadata/files/space_effects.h"
#include "metadata/tables/extent_table.h"
#include "runtime/backoff.h"
#include "shard/keys.h"
#include "stream/extent_map.h"
#include "stream/storage_methods.h"

namespace epochfs {
namespace {

// Keyed by ids from Transaction::AllocateId, which increase.
constexpr Partition kQueuePartition{Table::kDeletionQueue};
constexpr Duration kBatchDelay = 100ms;
constexpr size_t kExtentsPerTransaction = 1024;

const Counter kDeletedCount("epochfs_metadata_deleted_segments_total",
                            "Unreferenced file segments that were deleted from storage.");

}  // namespace

void DeletionQueue::EnqueueDeletion(Transaction& transaction, const pb::StoredDeletion& deletion) {
  if (deletion.segments().empty() && deletion.extent_partition() == 0) return;
  PutMessage(transaction, kQueuePartition, EncodeKey(transaction.AllocateId()), deletion);
  transaction.OnCommit([this] {
    may_have_rows_ = true;
    row_added_.NotifyAll();
  });
}

Task<> DeletionQueue::Run() {
  Backoff backoff(shard_.runtime, kBatchDelay, 2s);
  while (true) {
    while (!may_have_rows_) co_await row_added_.Wait();
    if (!has_backlog_) co_await shard_.runtime.Sleep(kBatchDelay);
    may_have_rows_ = false;
    const Status status = co_await ProcessBatch();
    may_have_rows_ |= has_backlog_ || !status;
    if (status) {
      backoff.Reset();
    } else {
      LOG(kInfo, "shard={} will retry deletions: {}", shard_.shard_id, status.error().message);
      co_await backoff.Wait();
    }
  }
}

Result<DeletionQueue::Batch> DeletionQueue::ReadBatch(Transaction& transaction) const {
  Batch batch;
  pb::StoredDeletion deletion;
  Status status;
  RETURN_IF_ERROR(transaction.Scan(
      kQueuePartition, EncodeKey(next_row_id_), [&](std::string_view key, std::string_view value) {
        status = ParseValue(value, deletion);
        batch.row_ids.push_back(DecodeKey(key));
        batch.merged.mutable_segments()->MergeFrom(deletion.segments());
        if (deletion.extent_partition() != 0) {
          batch.extent_partitions.push_back(
              {DecodeKey(key), deletion.extent_partition(), InodeId{deletion.truncated_inode()}});
        }
        batch.is_full =
            batch.merged.segments().size() + batch.extent_partitions.size() >= kMaxSegmentBatchSize;
        return status && !batch.is_full;
      }));
  RETURN_IF_ERROR(status);
  return batch;
}

Task<Status> DeletionQueue::ProcessBatch() {
  Batch batch;
  CO_RETURN_IF_ERROR(co_await shard_.store.Execute([&](Transaction& transaction) -> Status {
    ASSIGN_OR_RETURN(batch, ReadBatch(transaction));
    return {};
  }));
  has_backlog_ = batch.is_full;
  request_interval_ = std::clamp(has_backlog_ ? request_interval_ / 2 : request_interval_ * 2,
                                 kMinRequestInterval, kMaxRequestInterval);
  if (batch.row_ids.empty()) co_return RewindToRefusedRows();
  shard_.runtime.ReachTracePoint("deletion.batch_read");

  std::vector<SegmentLocation> segments;
  for (const pb::SegmentUsage& segment : batch.merged.segments()) {
    segments.push_back({SegmentId{segment.segment_id()}, GroupId{segment.group_id()}});
  }
  const Status status = co_await DeleteFromStorage(std::move(segments));
  if (status) kDeletedCount.Increment(batch.merged.segments_size());
  const uint64_t end_row_id = batch.row_ids.back() + 1;
  for (const auto& [row_id, extent_partition, inode_id] : batch.extent_partitions) {
    const Status partition_status = co_await DeleteExtentPartition(extent_partition, inode_id);
    if (!HasErrorCode(partition_status, ErrorCode::kNoSpace)) {
      CO_RETURN_IF_ERROR(partition_status);
      continue;
    }
    // Its undo rows or deletions do not fit. It must not block the later rows, which may free that
    // space.
    shard_.runtime.ReachTracePoint("deletion.partition_refused");
    std::erase(batch.row_ids, row_id);
    first_refused_row_id_ = std::min(first_refused_row_id_.value_or(row_id), row_id);
  }

  CO_RETURN_IF_ERROR(co_await shard_.store.Execute([&](Transaction& transaction) {
    for (const uint64_t row_id : batch.row_ids) {
      transaction.Delete(kQueuePartition, EncodeKey(row_id));
    }
    // At the tail, the segments of an unreachable node do not block the other deletions.
    if (!status) EnqueueDeletion(transaction, batch.merged);
    return Status{};
  }));
  next_row_id_ = end_row_id;
  const Status refusal_status = RewindToRefusedRows();
  co_return status ? refusal_status : status;
}

Status DeletionQueue::RewindToRefusedRows() {
  if (has_backlog_ || !first_refused_row_id_) return {};
  next_row_id_ = *std::exchange(first_refused_row_id_, std::nullopt);
  return MakeError(ErrorCode::kNoSpace, "row_id={} needs journal space to delete its extents",
                   next_row_id_);
}

Task<Status> DeletionQueue::DeleteFromStorage(std::vector<SegmentLocation> segments) const {
  while (!segments.empty()) {
    const Epoch start_epoch = shard_.map().epoch();
    CO_RETURN_IF_ERROR(co_await shard_.storage.DeleteSegments(segments, request_interval_));
    // A member that has started meanwhile may have copied a segment from one that still had it.
    std::erase_if(segments, [&](const SegmentLocation& segment) {
      const ReplicaGroup* group = shard_.map().FindGroup(segment.group_id);
      return group == nullptr || Epoch{group->version} <= start_epoch;
    });
  }
  co_return Status{};
}

Task<Status> DeletionQueue::DeleteExtentPartition(uint64_t extent_partition,
                                                  InodeId truncated_inode_id) {
  pb::FileContent content;
  content.set_extent_partition(extent_partition);
  std::vector<pb::Extent> extents;
  do {
    if (!extents.empty()) co_await shard_.store.WaitForJournalHeadroom();
    const uint64_t offset = extents.empty() ? 0 : GetEndOffset(extents.back());
    CO_RETURN_IF_ERROR(co_await shard_.store.Execute([&](Transaction& transaction) -> Status {
      ASSIGN_OR_RETURN(
          extents, ListExtents(transaction, content, offset, UINT64_MAX, kExtentsPerTransaction));
      SegmentLedger ledger(transaction, content, truncated_inode_id);
      RETURN_IF_ERROR(ReserveExtentRemoval(transaction, ledger, extents));
      for (const pb::Extent& extent : extents) RETURN_IF_ERROR(ledger.RemoveReference(extent));
      for (const pb::Extent& extent : extents) DeleteExtent(transaction, content, extent);
      if (truncated_inode_id != InodeId{}) {
        ASSIGN_OR_RETURN(const uint64_t garbage_bytes, ledger.SumGarbageBytes(extents));
        RETURN_IF_ERROR(AddGarbage(transaction, truncated_inode_id, garbage_bytes));
      }
      EnqueueDeletion(transaction, ledger.FlushChanges());
      return {};
    }));
  } while (extents.size() == kExtentsPerTransaction);
  co_return Status{};
}

// Several transactions may count one segment. The compactor's survey corrects that.
Status DeletionQueue::AddGarbage(Transaction& transaction, InodeId inode_id,
                                 uint64_t garbage_bytes) {
  if (garbage_bytes == 0) return {};
  ASSIGN_OR_RETURN(auto inode, inodes_.Find(transaction, inode_id, LockMode::kNone));
  if (!inode || inode->attributes().allocated_bytes() == 0) return {};
  inode->mutable_content()->set_shadowed_bytes(inode->content().shadowed_bytes() + garbage_bytes);
  InodeTable::StoreSameVersion(transaction, *inode);
  on_garbage_(*inode);
  return {};
}

}  // namespace epochfs
