#include "metadata/snapshots/cut_purger.h"

#include "metadata/files/segment_ledger.h"
#include "metadata/versions/undo_keys.h"
#include "runtime/key_value_store.h"

namespace epochfs {
namespace {

constexpr size_t kRowsPerTransaction = 256;
constexpr Duration kRetryDelay = 5s;

}  // namespace

Status PassRetainedSegments(Transaction& transaction, DeletionQueue& deletions,
                            std::span<const RetainedSegment> segments) {
  pb::FileContent unchanged_content;  // A retained segment has a row.
  SegmentLedger ledger(transaction, unchanged_content);
  Status status;
  for (const RetainedSegment& segment : segments) {  // Continues after kRetry, to load all at once.
    if (Status result = ledger.PassToPreviousSnapshot(segment); !result) status = std::move(result);
  }
  RETURN_IF_ERROR(status);
  deletions.EnqueueDeletion(transaction, ledger.FlushChanges());
  return {};
}

Task<> CutPurger::Run() {
  while (true) {
    co_await cuts_.WaitForDeletedCut();
    co_await shard_.store.WaitForJournalHeadroom();
    const Status status = co_await shard_.store.Execute(
        [this](Transaction& transaction) { return PurgeBatch(transaction); });
    shard_.runtime.ReachTracePoint("snapshot.batch_purged");
    if (status) continue;
    LOG(kError, "shard={} cannot purge a deleted snapshot: {}", shard_.shard_id,
        status.error().message);
    co_await shard_.runtime.Sleep(kRetryDelay);
  }
}

Status CutPurger::PurgeBatch(Transaction& transaction) {
  transaction.DeclareDataRemoval();
  RETURN_IF_ERROR(transaction.ReserveSpace());
  const uint64_t snapshot_id = cuts_.deleted_cuts().begin()->first;
  Cursor cursor = cursor_.snapshot_id == snapshot_id ? cursor_ : Cursor{.snapshot_id = snapshot_id};
  // The segments come first, because they usually take more space.
  ASSIGN_OR_RETURN(
      const std::vector<RetainedSegment> segments,
      ListRetainedSegments(transaction, snapshot_id, cursor.segment_key, kRowsPerTransaction));
  if (!segments.empty()) {
    RETURN_IF_ERROR(PassRetainedSegments(transaction, deletions_, segments));
    cursor.segment_key = segments.back().EncodeRowKey();
  } else {
    ASSIGN_OR_RETURN(const bool had_key, PassUndoRows(transaction, cursor));
    if (!had_key) cuts_.RemoveCut(transaction, snapshot_id);
  }
  transaction.OnCommit([this, cursor = std::move(cursor)] { cursor_ = cursor; });
  return {};
}

Result<bool> CutPurger::PassUndoRows(Transaction& transaction, Cursor& cursor) {
  const Partition list = GetKeyListPartition(cursor.snapshot_id);
  std::vector<KeyValue> rows;
  RETURN_IF_ERROR(
      transaction.Scan(list, cursor.list_key, [&](std::string_view key, std::string_view value) {
        rows.push_back({std::string(key), std::string(value)});
        return rows.size() < kRowsPerTransaction;
      }));
  const pb::SnapshotCut* previous_cut = cuts_.FindLiveCutBefore(cursor.snapshot_id);
  const auto pass_row = [&](const KeyValue& row) -> Status {
    const ListedKey listed = ListedKey::Decode(row.key, row.value);
    transaction.Delete(list, row.key);
    if (previous_cut != nullptr &&
        GetOwnerCounter(listed.partition) < previous_cut->first_unissued_id()) {
      const Partition previous_list = GetKeyListPartition(previous_cut->snapshot_id());
      ASSIGN_OR_RETURN(const auto earlier_row, transaction.Get(previous_list, row.key));
      if (!earlier_row) {
        transaction.Put(previous_list, row.key, row.value);
        return {};
      }
    }
    listed.DeleteUndoRow(transaction);
    return {};
  };
  Status status;
  for (const KeyValue& row : rows) {  // Continues after kRetry, to load all at once.
    if (Status result = pass_row(row); !result) status = std::move(result);
    cursor.list_key = row.key;
  }
  RETURN_IF_ERROR(status);
  return !rows.empty();
}

}  // namespace epochfs
