#pragma once

#include <absl/container/flat_hash_set.h>

#include "metadata/coding/replica_releaser.h"

namespace epochfs {

// Replaces the replicas of the shard's cold segments with stripes. See docs/erasure-coding.md.
class SegmentCoder {
 public:
  SegmentCoder(const ShardContext& shard, InodeTable& inodes, DeletionQueue& deletions)
      : shard_(shard), inodes_(inodes), attempts_(shard, inodes, deletions) {}

  // Runs until it is cancelled. It reads and writes nothing until the map has a coding policy.
  Task<> Run();

 private:
  struct WaitingTask {
    uint64_t row_id;
    pb::StoredCodingTask task;
  };

  // Aborts the pending attempts of earlier activations, and hands their committed ones on.
  Task<Status> RecoverAttempts();
  // Call it while the policy is inactive. Its next activation scans all segments again.
  Task<> DropWaitingTasks();
  // Returns whether it has processed a task.
  Task<Result<bool>> ProcessDueTasks(size_t failure_count);
  Result<std::vector<WaitingTask>> ListDueTasks(Transaction& transaction,
                                                size_t failure_count) const;
  // Returns how many bytes may have both replicas and a stripe, or fails if coding must pause.
  Task<Result<uint64_t>> ComputeByteBudget() const;
  Task<> WaitForBudget(uint64_t budget_bytes, uint64_t length);
  // Removes the waiting task, unless it fails.
  Task<Status> ProcessTask(const WaitingTask& waiting, uint64_t budget_bytes);
  // Chooses the node with the longest replica and the length to encode. Leaves the grants empty.
  Task<Result<pb::EncodeSegmentRequest>> PrepareRequest(const pb::SegmentUsage& usage) const;
  Task<Status> RunAttempt(const WaitingTask& waiting, pb::EncodeSegmentRequest request,
                          ReplicaGroup group);
  // Returns a random writable one, or nullptr.
  const ReplicaGroup* ChooseCodedGroup();

  const ShardContext& shard_;
  InodeTable& inodes_;
  CodingAttempts attempts_;
  ReplicaReleaser releaser_{shard_, inodes_, attempts_};
  // Skipping the processed rows keeps a scan from reading their tombstones.
  std::array<uint64_t, kCodingRetryDelays.size() + 1> next_row_ids_{};
  absl::flat_hash_set<uint64_t> active_segment_ids_;
  Epoch writable_group_epoch_{};
  std::vector<GroupId> writable_group_ids_;  // Coded groups, at that epoch.
  uint64_t pending_bytes_ = 0;
  bool may_have_waiting_tasks_ = true;
  bool are_committed_attempts_loaded_ = false;
};

}  // namespace epochfs
