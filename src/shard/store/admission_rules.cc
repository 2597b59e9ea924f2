#include "shard/store/admission_rules.h"

namespace epochfs {

ChangeKind ClassifyChange(const pb::FeedRecord& record) {
  switch (record.type()) {
    case pb::FeedRecord::WRITE:
    case pb::FeedRecord::ENTRY_ADD:
    case pb::FeedRecord::INODE_UPDATE:
    case pb::FeedRecord::SPLIT_TARGET:
      return ChangeKind::kCompletion;
    case pb::FeedRecord::UNLINK:
      return record.attributes().link_count() == 0 && record.attributes().allocated_bytes() > 0
                 ? ChangeKind::kDataRemoval
                 : ChangeKind::kNameRemoval;
    case pb::FeedRecord::RMDIR:
      return ChangeKind::kNameRemoval;
    case pb::FeedRecord::XATTR:
      return record.has_xattr_value() ? ChangeKind::kRepeatable : ChangeKind::kNameRemoval;
    default:
      return ChangeKind::kRepeatable;
  }
}

Result<Admission> DecideAdmission(ChangeKind kind, const SpaceState& state) {
  if (kind == ChangeKind::kCompletion || kind == ChangeKind::kOverwrite) {
    // These are never refused, but must not outrun the checkpoints or compactions of a full node's
    // journal. Both need the map service, and some of the reserve.
    return state.is_journal_at_limit && state.is_compaction_overdue ? Admission::kWaitForCheckpoint
                                                                    : Admission::kAdmit;
  }
  if (kind == ChangeKind::kOptional) {
    if (state.is_metadata_pool_full || state.is_journal_at_limit || state.is_checkpoint_refused)
      return MakeError(ErrorCode::kNoSpace, "the journal has no space for an optional write");
    return Admission::kAdmit;
  }
  const bool is_repeatable = kind == ChangeKind::kRepeatable;
  if ((is_repeatable || kind == ChangeKind::kGrowingRemoval) && state.is_metadata_pool_full) {
    return MakeError(ErrorCode::kNoSpace, "the metadata pool is full");
  }
  const bool needs_archive =
      state.is_feed_at_limit &&
      (is_repeatable || (IsSmallRemoval(kind) && state.is_small_removal_budget_spent));
  if ((is_repeatable && state.is_feed_pool_full) || (needs_archive && state.is_archive_refused)) {
    return MakeError(ErrorCode::kNoSpace, "the change feed has no space for more records");
  }
  if (needs_archive) return Admission::kWaitForArchive;
  if (!state.is_journal_at_limit) return Admission::kAdmit;
  if (!state.is_checkpoint_refused) return Admission::kWaitForCheckpoint;
  // The rest of the journal's reserve is for reads, and for what makes the checkpoint fit.
  if (kind == ChangeKind::kDataRemoval || kind == ChangeKind::kSmallDataRemoval)
    return Admission::kAdmit;
  return MakeError(ErrorCode::kNoSpace, "the metadata pool has no space for a checkpoint");
}

}  // namespace epochfs
