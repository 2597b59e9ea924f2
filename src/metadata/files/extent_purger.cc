#include "metadata/files/extent_purger.h"

#include "metadata/files/space_effects.h"
#include "metadata/tables/extent_table.h"
#include "shard/keys.h"
#include "stream/extent_map.h"

namespace epochfs {
namespace {

// The keys are the ids of the inodes with a removed_range. The values are empty.
constexpr Partition kPendingPartition{Table::kDeletionQueue, 1};
constexpr size_t kExtentsPerTransaction = 1024;
constexpr size_t kMaxCachedCountCount = 4096;
constexpr Duration kPurgePollInterval = 20ms;
constexpr Duration kRetryDelay = 1s;

}  // namespace

Status ExtentPurger::HideLargeRange(Transaction& transaction, pb::StoredInode& inode,
                                    uint64_t begin_offset, uint64_t end_offset) {
  pb::Attributes& attributes = *inode.mutable_attributes();
  pb::FileContent& content = *inode.mutable_content();
  const InodeId inode_id{attributes.inode()};
  const CountKey key{inode_id, attributes.content_version(), begin_offset, end_offset};
  const auto cached = counts_.find(key);
  const bool is_first_page = cached == counts_.end();
  PartialCount count = is_first_page ? PartialCount{.end_offset = begin_offset} : cached->second;
  ASSIGN_OR_RETURN(
      const std::vector<pb::Extent> extents,
      ListExtents(transaction, content, count.end_offset, end_offset, kExtentsPerTransaction));
  if (is_first_page && extents.size() < kExtentsPerTransaction) return {};
  if (content.has_removed_range()) {
    if (refused_ids_.contains(inode_id)) {
      return MakeError(ErrorCode::kNoSpace,
                       "inode={} has removed extents that a snapshot has no space to preserve",
                       inode_id);
    }
    return transaction.RetryAfter(shard_.runtime.Sleep(kPurgePollInterval));
  }
  for (const pb::Extent& extent : extents) {
    if (extent.offset() < begin_offset || GetEndOffset(extent) > end_offset) continue;
    if (!count.begin_offset) count.begin_offset = extent.offset();
    count.end_offset = GetEndOffset(extent);
    count.byte_count += extent.length();
  }
  if (extents.size() == kExtentsPerTransaction) {
    if (counts_.size() >= kMaxCachedCountCount) counts_.clear();  // Those of abandoned requests.
    counts_[key] = count;
    return transaction.RetryAfter(shard_.runtime.Sleep(0s));
  }

  content.mutable_removed_range()->set_begin_offset(count.begin_offset.value_or(count.end_offset));
  content.mutable_removed_range()->set_end_offset(count.end_offset);
  attributes.set_allocated_bytes(attributes.allocated_bytes() - count.byte_count);
  transaction.Put(kPendingPartition, EncodeKey(inode_id), "");
  transaction.OnCommit([this, inode_id, key] {
    counts_.erase(key);
    pending_ids_.insert(inode_id);
    file_added_.NotifyAll();
  });
  return {};
}

Status ExtentPurger::CheckInsertable(Runtime& runtime, Transaction& transaction,
                                     const pb::FileContent& content, const pb::Extent& extent) {
  const pb::OffsetRange& range = content.removed_range();
  if (GetEndOffset(extent) <= range.begin_offset() || extent.offset() >= range.end_offset())
    return {};
  return transaction.RetryAfter(runtime.Sleep(kPurgePollInterval));
}

Task<> ExtentPurger::Run() {
  Status status = co_await ScanPartition(shard_.store, kPendingPartition,
                                         [this](std::string_view key, std::string_view) {
                                           pending_ids_.insert(InodeId{DecodeKey(key)});
                                           return Status{};
                                         });
  TimePoint retry_time = shard_.runtime.GetTime();
  while (true) {
    if (!status) {
      LOG(kError, "shard={} cannot purge extents: {}", shard_.shard_id, status.error().message);
      co_await shard_.runtime.Sleep(kRetryDelay);
    }
    while (pending_ids_.empty()) co_await file_added_.Wait();
    status = {};
    // Refused files must not delay the others, whose purge may free the space.
    if (refused_ids_.size() == pending_ids_.size())
      co_await shard_.runtime.WaitUntil(file_added_, retry_time);
    const bool is_retry_due = shard_.runtime.GetTime() >= retry_time;
    if (is_retry_due) retry_time = shard_.runtime.GetDeadline(kRetryDelay);
    // The files take turns, because a writer may be waiting for each.
    for (const InodeId inode_id : std::vector(pending_ids_.begin(), pending_ids_.end())) {
      if (!is_retry_due && refused_ids_.contains(inode_id)) continue;
      co_await shard_.store.WaitForJournalHeadroom();
      const Status result = co_await shard_.store.Execute(
          [&](Transaction& transaction) { return PurgePage(transaction, inode_id); });
      if (HasErrorCode(result, ErrorCode::kNoSpace)) {
        if (refused_ids_.insert(inode_id).second)
          LOG(kWarning, "cannot purge extents of inode={}: {}", inode_id, result.error().message);
        shard_.runtime.ReachTracePoint("deletion.extent_page_refused");
        continue;
      }
      refused_ids_.erase(inode_id);
      if (!result) status = result;
      shard_.runtime.ReachTracePoint("deletion.extent_page_purged");
    }
  }
}

Status ExtentPurger::PurgePage(Transaction& transaction, InodeId inode_id) {
  ASSIGN_OR_RETURN(auto inode, inodes_.Find(transaction, inode_id, LockMode::kNone));
  // After a truncation to 0, the deletion queue has the whole partition.
  if (inode && inode->content().has_removed_range()) {
    pb::FileContent& content = *inode->mutable_content();
    pb::OffsetRange range = content.removed_range();
    content.clear_removed_range();
    ASSIGN_OR_RETURN(const std::vector<pb::Extent> extents,
                     ListExtents(transaction, content, range.begin_offset(), range.end_offset(),
                                 kExtentsPerTransaction));
    SegmentLedger ledger(transaction, content, inode_id);
    RETURN_IF_ERROR(ReserveExtentRemoval(transaction, ledger, extents));
    for (const pb::Extent& extent : extents) {
      RETURN_IF_ERROR(ledger.RemoveReference(extent));
      DeleteExtent(transaction, content, extent);
    }
    deletions_.EnqueueDeletion(transaction, ledger.FlushChanges());
    if (!extents.empty() && GetEndOffset(extents.back()) < range.end_offset()) {
      range.set_begin_offset(GetEndOffset(extents.back()));
      *content.mutable_removed_range() = range;
    }
    InodeTable::StoreSameVersion(transaction, *inode);
    if (content.has_removed_range()) return {};
    compactor_.ScheduleIfFragmented(*inode);
  }
  transaction.Delete(kPendingPartition, EncodeKey(inode_id));
  transaction.OnCommit([this, inode_id] { pending_ids_.erase(inode_id); });
  return {};
}

}  // namespace epochfs
