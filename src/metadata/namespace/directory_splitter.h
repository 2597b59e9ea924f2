#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include "metadata/transactions/decision_log.h"
#include "metadata/transactions/step_executor.h"

namespace epochfs {

// Returns the partition, without an id, to which the next split of `source` moves `min_key` and
// above.
pb::StoredInode MakePartition(const pb::StoredInode& source, uint64_t min_key);

// Gives the upper range of a partition's routing keys to a new partition on another shard.
//
//  1. It revokes the LOOKUP grants of that range, and withholds new ones until the end.
//  2. A two-phase commit creates the new partition and records the split.
//  3. One local transaction at a time removes a batch of entries in cookie order, advances the
//     split's moved_cookie and stores the batch, which is resent until the receiver has it.
//
// No lock is held while entries move. Only a request for a name of the batch in transit waits, at
// the receiver. A failover resumes at the stored batch.
class DirectorySplitter {
 public:
  DirectorySplitter(const ShardContext& context, InodeTable& inodes, CapabilityTable& capabilities,
                    ListingCache& listings, StepExecutor& steps, DecisionLog& decisions);

  // Resumes the unfinished splits.
  Task<Status> Start();

  // Requires !is_busy(), and that `source` has received all of its entries and holds `min_key`.
  void StartSplit(InodeId source, uint64_t min_key, ShardId target_shard);
  bool is_busy() const { return !tasks_.empty(); }
  // For a freeze, during which no batch is stored.
  Task<> WaitUntilBatchesAreDelivered();

  Task<Result<pb::ReceiveEntriesResponse>> ReceiveEntries(CallContext& call,
                                                          pb::ReceiveEntriesRequest& request);

 private:
  // Without `target_shard`, the split has already been recorded.
  Task<> RunSplit(InodeId source, uint64_t min_key, std::optional<ShardId> target_shard);
  Task<Status> RevokeLookupGrants(InodeId source);
  Task<Status> CreatePartition(InodeId source, uint64_t min_key, ShardId target_shard);
  Task<Status> MoveEntries(InodeId source);
  // Replaces the stored batch with the next one, or deletes it at the end of the split.
  Status StoreNextBatch(Transaction& transaction, InodeId source_id);
  Status ApplyBatch(Transaction& transaction, const pb::ReceiveEntriesRequest& request);
  bool IsMoving(InodeId directory, std::string_view name) const;

  const ShardContext& context_;
  InodeTable& inodes_;
  CapabilityTable& capabilities_;
  ListingCache& listings_;
  StepExecutor& steps_;
  DecisionLog& decisions_;
  absl::flat_hash_map<InodeId, uint64_t> moving_min_keys_;  // By giving partition.
  absl::flat_hash_set<InodeId> undelivered_sources_;        // Their stored batch is in transit.
  Condition batch_delivered_;
  TaskScope tasks_;
};

}  // namespace epochfs
