#include "metadata/versions/retained_segments.h"

#include "metadata/versions/preserving_transaction.h"
#include "shard/keys.h"

namespace epochfs {
namespace {

constexpr Partition kExclusionUsePartition{Table::kSnapshotCut, 2};

Partition GetListPartition(uint64_t snapshot_id) { return {Table::kRetainedSegment, snapshot_id}; }

std::string EncodeListKey(uint64_t segment_id, bool is_checked) {
  return EncodeKey(is_checked, segment_id);
}

void StoreRow(Transaction& transaction, uint64_t snapshot_id, const RetainedSegment& row) {
  transaction.Put(GetListPartition(snapshot_id), row.EncodeRowKey(), EncodeKey(row.inode_id));
}

const pb::SnapshotCut* FindRetainingCut(const PreservingTransaction* preserving,
                                        const pb::SegmentUsage& usage, uint64_t end_snapshot_id) {
  // No extent has ever referred to a segment without a committed_length.
  if (preserving == nullptr || usage.committed_length() == 0) return nullptr;
  const pb::SnapshotCut* cut = preserving->cuts().FindLiveCutBefore(end_snapshot_id);
  return cut != nullptr && GetSegmentCounter(usage) < cut->first_unissued_id() ? cut : nullptr;
}

}  // namespace

RetainedSegment RetainedSegment::Decode(std::string_view key, std::string_view value) {
  return {SegmentId{DecodeKey(key, 1)}, InodeId{DecodeKey(value)}, DecodeKey(key) != 0};
}

std::string RetainedSegment::EncodeRowKey() const {
  return EncodeListKey(ToInteger(segment_id), is_checked);
}

uint64_t GetSegmentCounter(const pb::SegmentUsage& usage) {
  // The id of another shard's segment is from that shard's counter. That of an embedded segment has
  // its inode's counter in these bits.
  return usage.own_token() != 0 ? usage.own_token() : usage.segment_id() & kMaxInodeCounter;
}

bool IsSegmentInSnapshot(Transaction& transaction, const pb::SegmentUsage& usage) {
  return FindRetainingCut(PreservingTransaction::Find(transaction), usage, UINT64_MAX) != nullptr;
}

bool CanExclusionRelease(const pb::SnapshotCut& cut, const pb::SegmentUsage& usage) {
  // Another file of the snapshot may refer to a shared segment.
  return cut.may_have_exclusions() && !usage.was_shared() && usage.own_token() == 0;
}

bool TryRetainSegment(Transaction& transaction, pb::SegmentUsage& usage, InodeId inode_id,
                      uint64_t end_snapshot_id) {
  PreservingTransaction* preserving = PreservingTransaction::Find(transaction);
  const pb::SnapshotCut* cut = FindRetainingCut(preserving, usage, end_snapshot_id);
  if (cut == nullptr) return false;
  const bool is_checked = inode_id == InodeId{} || !CanExclusionRelease(*cut, usage);
  usage.set_retaining_snapshot_id(cut->snapshot_id());
  StoreRow(transaction, cut->snapshot_id(), {SegmentId{usage.segment_id()}, inode_id, is_checked});
  preserving->ChangeRetention(cut->snapshot_id(), static_cast<int64_t>(usage.committed_length()),
                              /*has_unchecked_segment=*/!is_checked);
  return true;
}

void EndRetention(Transaction& transaction, pb::SegmentUsage& usage) {
  const uint64_t snapshot_id = usage.retaining_snapshot_id();
  if (snapshot_id == 0) return;
  usage.clear_retaining_snapshot_id();
  for (const bool is_checked : {false, true})
    transaction.Delete(GetListPartition(snapshot_id),
                       EncodeListKey(usage.segment_id(), is_checked));
  // The snapshot's cut exists while it lists a segment.
  PreservingTransaction::Find(transaction)
      ->ChangeRetention(snapshot_id, -static_cast<int64_t>(usage.committed_length()),
                        /*has_unchecked_segment=*/false);
}

Result<std::vector<RetainedSegment>> ListRetainedSegments(Transaction& transaction,
                                                          uint64_t snapshot_id,
                                                          std::string_view begin_key,
                                                          size_t max_count) {
  std::vector<RetainedSegment> rows;
  RETURN_IF_ERROR(transaction.Scan(GetListPartition(snapshot_id), begin_key,
                                   [&](std::string_view key, std::string_view value) {
                                     rows.push_back(RetainedSegment::Decode(key, value));
                                     return rows.size() < max_count;
                                   }));
  return rows;
}

Result<bool> HasRetainedRow(Transaction& transaction, uint64_t snapshot_id,
                            const RetainedSegment& row) {
  ASSIGN_OR_RETURN(const auto value,
                   transaction.Get(GetListPartition(snapshot_id), row.EncodeRowKey()));
  return value.has_value();
}

void MarkChecked(Transaction& transaction, uint64_t snapshot_id, const RetainedSegment& row) {
  transaction.Delete(GetListPartition(snapshot_id), row.EncodeRowKey());
  StoreRow(transaction, snapshot_id, {row.segment_id, row.inode_id, /*is_checked=*/true});
}

void RecordExclusionUse(Transaction& transaction) {
  transaction.Put(kExclusionUsePartition, "", "");
}

Result<bool> HasUsedExclusion(Transaction& transaction) {
  ASSIGN_OR_RETURN(const auto value, transaction.Get(kExclusionUsePartition, ""));
  return value.has_value();
}

}  // namespace epochfs
