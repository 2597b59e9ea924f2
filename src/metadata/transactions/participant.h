#pragma once

#include <absl/container/btree_map.h>

#include "metadata/allowances/allowance_table.h"
#include "metadata/transactions/step_executor.h"
#include "rpc/rpc_server.h"
#include "shard/shard_context.h"

namespace epochfs {

// A shard's part in the two-phase commits that other shards coordinate. From prepare to finish,
// also across a failover, locks keep the steps applicable and hide what they change from every
// request, so no observer sees one shard's part without the others.
class Participant {
 public:
  Participant(const ShardContext& context, InodeTable& inodes, CapabilityTable& capabilities,
              StepExecutor& steps, AllowanceTable& allowances);

  // Restores the locks of the prepared transactions.
  Task<Status> Start();

  Task<Result<pb::FetchStateResponse>> FetchState(CallContext& call,
                                                  pb::FetchStateRequest& request);
  Task<Result<pb::PrepareResponse>> Prepare(CallContext& call, pb::PrepareRequest& request);
  Task<Result<pb::FinishResponse>> Finish(CallContext& call, pb::FinishRequest& request);

  // For a freeze, during which nothing is prepared.
  Task<> WaitUntilNoneIsPrepared();

 private:
  Task<> WaitForLastRelease();
  Result<pb::PreparedTransaction> PrepareSteps(Transaction& transaction,
                                               pb::PreparedTransaction prepared,
                                               RevocationSet& revocations,
                                               QuotaAdmission& admission);
  // Aborts unless `decision` has the vote of the prepared transaction.
  Task<Status> ApplyDecision(const pb::CrossShardId& id, const pb::CommitDecision& decision);
  Status CommitSteps(Transaction& transaction, pb::ShardSteps steps,
                     const pb::CommitDecision& decision);
  void AcquireLocks(const pb::PreparedTransaction& prepared);
  void ReleaseLocks(const pb::PreparedTransaction& prepared);
  // Asks the coordinator for the outcome of a transaction that stays prepared.
  Task<> PollDecision(pb::CrossShardId id);
  Task<> FetchDecision(pb::CrossShardId id);
  // Implements PreparedLocks::ApplyDecisions.
  Task<> FetchDecisions(std::optional<InodeId> inode_id);

  const ShardContext& context_;
  InodeTable& inodes_;
  CapabilityTable& capabilities_;
  StepExecutor& steps_;
  AllowanceTable& allowances_;
  absl::btree_map<std::string, pb::PreparedTransaction> prepared_transactions_;  // By key.
  Condition locks_released_;
  uint64_t applied_decision_count_ = 0;
  uint64_t durable_decision_count_ = 0;  // A lower bound.
  TaskScope tasks_;
};

}  // namespace epochfs
