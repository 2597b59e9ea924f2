#pragma once

#include "metadata/files/coding_queue.h"
#include "metadata/files/deletion_queue.h"

namespace epochfs {

// The transitions of an attempt to code a segment. Each is part of the caller's transaction.
//
//   waiting --Start--> pending --Commit--> committed --ReleaseReplicas--> coded
//      ^------------------'---------Abort------'
class CodingAttempts {
 public:
  CodingAttempts(const ShardContext& shard, InodeTable& inodes, DeletionQueue& deletions)
      : shard_(shard), inodes_(inodes), deletions_(deletions) {}

  // Gives task.stripe a new id, which counts as referenced from now on, and moves the source's
  // usage to a row. The caller removes the waiting task.
  Status StartAttempt(Transaction& transaction, pb::StoredCodingTask& task);
  // Records the stripe in the source's row. Returns false and changes nothing if the source was
  // deleted or has a stripe.
  static Result<bool> TryCommitAttempt(Transaction& transaction, const pb::StoredCodingTask& task);
  // Deletes the stripe of a pending or committed attempt, and queues the source again.
  Status AbortAttempt(Transaction& transaction, const pb::StoredCodingTask& task);
  // Deletes the source's replicas. A checkpoint must contain the attempt's commit.
  Status ReleaseReplicas(Transaction& transaction, const pb::StoredCodingTask& task);

 private:
  const ShardContext& shard_;
  InodeTable& inodes_;
  DeletionQueue& deletions_;
};

}  // namespace epochfs
