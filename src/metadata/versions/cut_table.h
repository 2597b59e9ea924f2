#pragma once

#include <absl/container/btree_map.h>

#include <set>

#include "proto/snapshot_cut.pb.h"
#include "runtime/runtime.h"
#include "shard/shard_store.h"

namespace epochfs {

// One shard's parts of all snapshots, and its state in the rounds that create one. While it has
// either, it runs each transaction body of the store on a PreservingTransaction.
class CutTable final : private BodyRunner {
 public:
  using Cuts = absl::btree_map<uint64_t, pb::SnapshotCut>;  // By snapshot id.

  CutTable(Runtime& runtime, ShardStore& store);
  CutTable(const CutTable&) = delete;
  CutTable& operator=(const CutTable&) = delete;
  ~CutTable();

  // Call it before any other transaction of the shard.
  Task<Status> LoadCuts();

  const Cuts& live_cuts() const { return live_cuts_; }
  const Cuts& deleted_cuts() const { return deleted_cuts_; }
  // Increases whenever a live cut is deleted.
  uint64_t deletion_count() const { return deletion_count_; }
  // These return nullptr if there is none. A pointer is valid until the end of the body.
  const pb::SnapshotCut* FindLiveCut(uint64_t snapshot_id) const;
  const pb::SnapshotCut* FindLiveCutBefore(uint64_t snapshot_id = UINT64_MAX) const;

  // Each takes effect if `transaction` commits. AddCut also finishes the rounds.
  void AddCut(Transaction& transaction, pb::SnapshotCut cut);
  void MarkDeleted(Transaction& transaction, pb::SnapshotCut cut);
  // Requires a deleted cut that lists no key and no segment.
  void RemoveCut(Transaction& transaction, uint64_t snapshot_id);
  // Call it at most once per body and cut. `has_unchecked_segment` requests an exclusion check.
  void ChangeRetention(Transaction& transaction, uint64_t snapshot_id, int64_t byte_count,
                       bool has_unchecked_segment);

  Task<> WaitForDeletedCut();
  void RequestExclusionCheck(uint64_t snapshot_id);
  // Returns the snapshots for which that was requested since the last call.
  Task<std::vector<uint64_t>> WaitForUncheckedSegments();

  // The snapshot whose rounds are in progress, or 0.
  uint64_t pending_snapshot_id() const { return pending_snapshot_id_; }
  bool is_frozen() const { return is_frozen_; }
  // The newest snapshot that the shard has cut, even if that is deleted, or 0.
  uint64_t last_cut_id() const { return last_cut_id_; }
  // Makes `snapshot_id` pending for at most `timeout`. Fails if its rounds were finished.
  Status BeginRounds(uint64_t snapshot_id, Duration timeout);
  // Requires a pending snapshot, which is finished after at most `timeout`. Idempotent.
  void Freeze(Duration timeout);
  // Ends the rounds of `snapshot_id` and of all earlier snapshots for good.
  void FinishRounds(uint64_t snapshot_id);
  Task<> WaitUntilFinished(uint64_t snapshot_id);

 private:
  Status RunBody(Transaction& transaction, absl::FunctionRef<Status(Transaction&)> body) override;
  pb::SnapshotCut& GetCut(uint64_t snapshot_id);
  void StartRoundTimer(Duration timeout);

  Runtime& runtime_;
  ShardStore& store_;
  Cuts live_cuts_;
  Cuts deleted_cuts_;
  uint64_t deletion_count_ = 0;
  Condition cut_deleted_;
  std::set<uint64_t> unchecked_snapshot_ids_;
  Condition check_requested_;
  uint64_t last_cut_id_ = 0;
  uint64_t pending_snapshot_id_ = 0;
  uint64_t finished_snapshot_id_ = 0;
  bool is_frozen_ = false;
  TimePoint freeze_time_;
  Timer round_timer_;
  Condition rounds_finished_;
};

}  // namespace epochfs
