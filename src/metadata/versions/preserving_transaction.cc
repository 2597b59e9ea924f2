#include "metadata/versions/preserving_transaction.h"

#include "base/metrics.h"
#include "metadata/versions/undo_keys.h"

namespace epochfs {
namespace {

const Counter kPreservingCount("epochfs_snapshot_preserving_transactions_total",
                               "Transactions that preserved metadata for a snapshot.");

}  // namespace

Status PreservingTransaction::Run(CutTable& cuts, Transaction& base,
                                  absl::FunctionRef<Status(Transaction&)> body) {
  PreservingTransaction transaction(cuts, base);
  RETURN_IF_ERROR(body(transaction));
  return transaction.Finish();
}

Status PreservingTransaction::Finish() {
  RETURN_IF_ERROR(preservation_status_);
  if (has_change_ && !is_freeze_ignored_) RETURN_IF_ERROR(CheckNotFrozen());
  if (has_undo_row_) {
    // The reserve for data removals is for those that shrink the checkpoint.
    if (is_data_removal_) RETURN_IF_ERROR(ReserveNameRemovalSpace());
    RETURN_IF_ERROR(ReserveOverwriteSpace());  // Paces a body that has asked for no admission.
    OnCommit([] { kPreservingCount.Increment(); });
  }
  for (const auto& [snapshot_id, change] : retention_changes_)
    cuts_.ChangeRetention(base(), snapshot_id, change.byte_count, change.has_unchecked_segment);
  return {};
}

Status PreservingTransaction::CheckNotFrozen() {
  if (!cuts_.is_frozen()) return {};
  return RetryAfter(cuts_.WaitUntilFinished(cuts_.pending_snapshot_id()));
}

void PreservingTransaction::ChangeRetention(uint64_t snapshot_id, int64_t byte_count,
                                            bool has_unchecked_segment) {
  RetentionChange& change = retention_changes_[snapshot_id];
  change.byte_count += byte_count;
  change.has_unchecked_segment |= has_unchecked_segment;
}

void PreservingTransaction::Put(Partition partition, std::string_view key, std::string value) {
  RecordChange(partition, key, value);
  base().Put(partition, key, std::move(value));
}

void PreservingTransaction::Delete(Partition partition, std::string_view key) {
  RecordChange(partition, key, std::nullopt);
  base().Delete(partition, key);
}

Status PreservingTransaction::AddFeedRecord(pb::FeedRecord record) {
  has_change_ = true;
  is_data_removal_ |= record.type() == pb::FeedRecord::UNLINK;
  return ForwardingTransaction::AddFeedRecord(std::move(record));
}

void PreservingTransaction::DeclareDataRemoval() {
  is_data_removal_ = true;
  base().DeclareDataRemoval();
}

void PreservingTransaction::DeclareSmallDataRemoval() {
  is_data_removal_ = true;
  base().DeclareSmallDataRemoval();
}

void PreservingTransaction::RecordChange(Partition partition, std::string_view key,
                                         std::optional<std::string_view> new_value) {
  const std::optional<Table> undo_table = GetUndoTable(partition.table);
  if (!undo_table) return;
  has_change_ = true;
  const pb::SnapshotCut* cut = cuts_.FindLiveCutBefore();
  if (cut == nullptr || GetOwnerCounter(partition) >= cut->first_unissued_id()) return;
  // The body continues after kRetry, so that the store loads all of its missing keys at once.
  Status status = PreserveRow(cut->snapshot_id(), partition, *undo_table, key, new_value);
  if (preservation_status_) preservation_status_ = std::move(status);
}

Status PreservingTransaction::PreserveRow(uint64_t snapshot_id, Partition partition,
                                          Table undo_table, std::string_view key,
                                          std::optional<std::string_view> new_value) {
  // An undo row that serves the newest snapshot is listed under it or under a later, deleted one.
  // Unlike a scan of the undo table, these reads rarely need the disk.
  const std::string list_key = ListedKey::Encode(partition, key);
  auto deleted_cut = cuts_.deleted_cuts().rbegin();
  for (uint64_t list_id = 0; list_id != snapshot_id;) {  // Finds the key's last undo row.
    list_id = deleted_cut == cuts_.deleted_cuts().rend()
                  ? snapshot_id
                  : std::max(snapshot_id, (deleted_cut++)->first);
    ASSIGN_OR_RETURN(const auto value, Get(GetKeyListPartition(list_id), list_key));
    if (!value) continue;
    const ListedKey listed = ListedKey::Decode(list_key, *value);
    if (new_value || !listed.is_absence_marker) return {};
    listed.DeleteUndoRow(base());  // The live table gives the same answer again.
    base().Delete(GetKeyListPartition(list_id), list_key);
    return {};
  }
  ASSIGN_OR_RETURN(const std::optional<std::string_view> old_value, Get(partition, key));
  if (old_value == new_value) return {};
  base().Put({undo_table, partition.owner}, EncodeUndoKey(key, snapshot_id),
             EncodeUndoValue(old_value));
  base().Put(GetKeyListPartition(snapshot_id), list_key,
             ListedKey::EncodeValue(snapshot_id, /*is_absence_marker=*/!old_value));
  has_undo_row_ = true;
  return {};
}

uint64_t GetPendingSnapshotId(Transaction& transaction) {
  const PreservingTransaction* preserving = PreservingTransaction::Find(transaction);
  return preserving == nullptr ? 0 : preserving->cuts().pending_snapshot_id();
}

Status CheckNotFrozen(Transaction& transaction) {
  PreservingTransaction* preserving = PreservingTransaction::Find(transaction);
  return preserving == nullptr ? Status{} : preserving->CheckNotFrozen();
}

Status ReserveUndoSpace(Transaction& transaction, InodeId inode_id) {
  const PreservingTransaction* preserving = PreservingTransaction::Find(transaction);
  const pb::SnapshotCut* cut = preserving ? preserving->cuts().FindLiveCutBefore() : nullptr;
  if (cut == nullptr || GetCounter(inode_id) >= cut->first_unissued_id()) return {};
  return transaction.ReserveNameRemovalSpace();
}

void IgnoreFreeze(Transaction& transaction) {
  if (auto* preserving = PreservingTransaction::Find(transaction)) preserving->IgnoreFreeze();
}

uint64_t GetLastCutId(Transaction& transaction) {
  const PreservingTransaction* preserving = PreservingTransaction::Find(transaction);
  return preserving == nullptr ? 0 : preserving->cuts().last_cut_id();
}

}  // namespace epochfs
