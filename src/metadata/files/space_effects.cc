#include "metadata/files/space_effects.h"

#include "metadata/files/garbage_survey.h"
#include "metadata/tables/extent_table.h"
#include "stream/extent_map.h"

namespace epochfs {
namespace {

// Each is far above the size of a feed record and of an added extent.
constexpr uint64_t kMinFreedBytes = 4 * kKiB;
constexpr size_t kMinRemovedExtentCount = 32;
// About ten times what the deletion of a row adds to the journal.
constexpr double kMinStoredBytesPerExtent = 256;

// Returns the stored bytes that the removal of a reference to `length` bytes makes deletable, at
// once or by a compaction.
uint64_t GetFreedBytes(Transaction& transaction, const pb::SegmentUsage& usage, uint64_t length) {
  if (IsSegmentInSnapshot(transaction, usage)) return 0;
  if (IsLastReference(usage, length)) return usage.committed_length();
  return usage.was_shared() ? 0 : length;
}

}  // namespace

bool IsLastReference(const pb::SegmentUsage& usage, uint64_t removed_bytes,
                     size_t removed_token_count) {
  // Only the authority knows the other references to a segment with an own_token.
  return !usage.is_registered() && usage.own_token() == 0 &&
         usage.referenced_bytes() <= removed_bytes &&
         std::cmp_less_equal(usage.share_tokens_size(), removed_token_count);
}

CopyEffect GetCopyEffect(const ClusterMap& map, const pb::SegmentUsage& usage, uint64_t live_bytes,
                         bool is_in_snapshot) {
  if (is_in_snapshot || (usage.was_shared() && !IsLastReference(usage, live_bytes)) ||
      live_bytes > usage.committed_length()) {  // A file can clone one range many times.
    return live_bytes < usage.committed_length() / 4 ? CopyEffect::kTakesLittleSpace
                                                     : CopyEffect::kTakesSpace;
  }
  if (!usage.has_stripe()) return CopyEffect::kFreesSpace;
  // Its replicas, if it still has them, are released anyway.
  const ReplicaGroup* group = map.FindGroup(GroupId{usage.stripe().group_id()});
  if (group == nullptr || !group->is_coded()) return CopyEffect::kFreesOnlyQuota;
  const uint64_t freed_bytes =
      usage.stripe().source_length() * group->code.fragment_count() / group->code.data_count;
  const uint64_t taken_bytes = live_bytes * kReplicaCount;
  return freed_bytes > taken_bytes &&
                 IsWorthCopying(freed_bytes - taken_bytes, taken_bytes, /*is_pool_full=*/true)
             ? CopyEffect::kFreesSpace
             : CopyEffect::kFreesOnlyQuota;
}

Status ReserveExtentRemoval(Transaction& transaction, SegmentLedger& ledger,
                            std::span<const pb::Extent> extents) {
  // The references to a segment divide it, so that the removal of all clones counts it once.
  double stored_bytes = 0;
  bool is_in_snapshot = false;
  Status status;
  for (const pb::Extent& extent : extents) {  // Continues after kRetry, to load all at once.
    const auto usage = ledger.GetUsage(SegmentId{extent.segment_id()});
    if (!usage) {
      status = std::unexpected(usage.error());
      continue;
    }
    is_in_snapshot |= IsSegmentInSnapshot(transaction, **usage);
    stored_bytes += static_cast<double>((*usage)->committed_length()) *
                    static_cast<double>(extent.length()) /
                    static_cast<double>(std::max((*usage)->referenced_bytes(), extent.length()));
  }
  RETURN_IF_ERROR(status);
  const bool has_enough_data =
      stored_bytes >= kMinStoredBytesPerExtent * static_cast<double>(extents.size());
  // The first admission sets the journal's limit. Only rows that leave no undo row shrink the
  // checkpoint, and so may use the space of a partial upload.
  if (has_enough_data || is_in_snapshot) {
    transaction.DeclareDataRemoval();
    RETURN_IF_ERROR(transaction.ReserveSpace());
  }
  return has_enough_data ? Status() : transaction.ReserveNameRemovalSpace();
}

Status DeclareContentRemoval(Transaction& transaction, pb::StoredInode& inode,
                             uint64_t begin_offset, uint64_t end_offset) {
  const pb::Attributes& attributes = inode.attributes();
  if (attributes.allocated_bytes() == 0) return {};
  if (end_offset - begin_offset == attributes.size()) {
    transaction.DeclareDataRemoval();
    return {};
  }
  ASSIGN_OR_RETURN(
      const std::vector<pb::Extent> extents,
      ListExtents(transaction, inode.content(), begin_offset, end_offset, kMinRemovedExtentCount));
  if (extents.empty()) return {};
  SegmentLedger ledger(transaction, *inode.mutable_content());
  if (extents.size() == kMinRemovedExtentCount) {
    transaction.DeclareDataRemoval();
    return ReserveExtentRemoval(transaction, ledger, extents);
  }
  uint64_t removed_bytes = 0;
  uint64_t freed_bytes = 0;
  Status status;
  for (const pb::Extent& extent : extents) {  // Continues after kRetry, to load all at once.
    const uint64_t length = ClipExtent(extent, begin_offset, end_offset).length();
    removed_bytes += length;
    const auto usage = ledger.GetUsage(SegmentId{extent.segment_id()});
    if (!usage) status = std::unexpected(usage.error());
    if (usage) freed_bytes += GetFreedBytes(transaction, **usage, length);
  }
  RETURN_IF_ERROR(status);
  const bool splits_extent =
      extents.front().offset() < begin_offset && GetEndOffset(extents.front()) > end_offset;
  // A file can lose half of its bytes only a few times.
  const bool removes_half = 2 * removed_bytes >= attributes.allocated_bytes();
  if (freed_bytes >= kMinFreedBytes || (removes_half && !splits_extent)) {
    transaction.DeclareDataRemoval();
  } else if (splits_extent) {
    transaction.DeclareGrowingRemoval();
  } else {
    transaction.DeclareSmallDataRemoval();
  }
  return {};
}

}  // namespace epochfs
