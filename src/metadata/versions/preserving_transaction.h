#pragma once

#include <absl/container/btree_map.h>

#include "metadata/versions/cut_table.h"
#include "metadata/versions/forwarding_transaction.h"

namespace epochfs {

// One run of a body on a shard with snapshots. It writes the undo rows for the body's changes of
// inodes, entries, extents and extended attributes, and delays those changes during a freeze.
class PreservingTransaction final : public ForwardingTransaction {
 public:
  static Status Run(CutTable& cuts, Transaction& base,
                    absl::FunctionRef<Status(Transaction&)> body);
  // Returns nullptr if the shard has no cut and no pending snapshot.
  static PreservingTransaction* Find(Transaction& transaction) {
    return dynamic_cast<PreservingTransaction*>(&transaction);
  }

  CutTable& cuts() const { return cuts_; }
  // See CutTable::ChangeRetention. Any number of calls is allowed.
  void ChangeRetention(uint64_t snapshot_id, int64_t byte_count, bool has_unchecked_segment);
  // Fails with kRetry during a freeze.
  Status CheckNotFrozen();
  void IgnoreFreeze() { is_freeze_ignored_ = true; }

  void Put(Partition partition, std::string_view key, std::string value) override;
  void Delete(Partition partition, std::string_view key) override;
  Status AddFeedRecord(pb::FeedRecord record) override;
  void DeclareDataRemoval() override;
  void DeclareSmallDataRemoval() override;

 private:
  struct RetentionChange {
    int64_t byte_count = 0;
    bool has_unchecked_segment = false;
  };

  PreservingTransaction(CutTable& cuts, Transaction& base)
      : ForwardingTransaction(base), cuts_(cuts) {}

  // Call it before `key` gets `new_value`.
  void RecordChange(Partition partition, std::string_view key,
                    std::optional<std::string_view> new_value);
  Status PreserveRow(uint64_t snapshot_id, Partition partition, Table undo_table,
                     std::string_view key, std::optional<std::string_view> new_value);
  Status Finish();

  CutTable& cuts_;
  absl::btree_map<uint64_t, RetentionChange> retention_changes_;  // By snapshot id.
  Status preservation_status_;
  bool has_change_ = false;  // Of a preserved table or of the feed.
  bool has_undo_row_ = false;
  bool is_data_removal_ = false;
  bool is_freeze_ignored_ = false;
};

// What other services need to know of the rounds that create a snapshot.

// Returns the snapshot for which clients must commit synchronously, or 0.
uint64_t GetPendingSnapshotId(Transaction& transaction);
// Fails with kRetry during a freeze. For a body that starts a change on several shards.
Status CheckNotFrozen(Transaction& transaction);
// Admits, in advance, the undo rows of a removal of the inode that cannot be refused later.
Status ReserveUndoSpace(Transaction& transaction, InodeId inode_id);
// For a body that completes a change on several shards, which the freeze waits for.
void IgnoreFreeze(Transaction& transaction);
// See CutTable::last_cut_id. Returns 0 if the shard no longer has any cut.
uint64_t GetLastCutId(Transaction& transaction);

}  // namespace epochfs
