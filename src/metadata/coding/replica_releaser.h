#pragma once

#include <map>

#include "metadata/coding/coding_attempts.h"

namespace epochfs {

// Deletes the replicas of committed attempts, once a rollback of the shard can no longer undo the
// commit and the stripe survives the loss of two nodes.
class ReplicaReleaser {
 public:
  ReplicaReleaser(const ShardContext& shard, InodeTable& inodes, CodingAttempts& attempts)
      : shard_(shard), inodes_(inodes), attempts_(attempts) {}

  // Requires that the commit of the attempt is acknowledged.
  void AddAttempt(const pb::StoredCodingTask& task);
  // Skips the pause before the next checkpoint, because the coder waits for the release.
  void RequestRelease() { release_requested_.NotifyAll(); }
  // Runs until it is cancelled.
  Task<> Run();

  // The bytes that have both replicas and a committed stripe.
  uint64_t unreleased_bytes() const { return unreleased_bytes_; }
  size_t attempt_count() const { return tasks_.size(); }

 private:
  // True if the attempt can be released or must be aborted.
  bool CanFinishAttempt(const pb::StoredCodingTask& task) const;
  bool IsStripeLost(const pb::StoredCodingTask& task) const;
  Task<Status> FinishAttempt(const pb::StoredCodingTask& task);

  const ShardContext& shard_;
  InodeTable& inodes_;
  CodingAttempts& attempts_;
  std::map<uint64_t, pb::StoredCodingTask> tasks_;  // By stripe id.
  uint64_t unreleased_bytes_ = 0;
  Condition release_requested_;
};

}  // namespace epochfs
