#pragma once

#include <absl/container/flat_hash_set.h>

#include <vector>

#include "proto/cross_shard.pb.h"
#include "rpc/rpc_server.h"
#include "shard/shard_context.h"

namespace epochfs {

// The outcomes of the transactions that this shard coordinates. Only a commit is journaled, and is
// kept until every participant has applied it. A transaction that is neither pending in this
// activation of the shard nor journaled is aborted.
class DecisionLog {
 public:
  explicit DecisionLog(const ShardContext& context) : context_(context) {}

  // Resumes the delivery of journaled decisions.
  Task<Status> Start();

  // Returns the id of a new pending transaction.
  pb::CrossShardId BeginTransaction();
  // Only a pending transaction may get a decision.
  bool IsPending(const pb::CrossShardId& id) const;
  // Their participants learn that by asking, or once the coordinators notice it.
  void AbortPendingTransactions() { pending_keys_.clear(); }
  static void WriteDecision(Transaction& transaction, const pb::CommitDecision& decision);
  // Ends the pending transaction of `outcome`, which is committed if its decision was written, and
  // notifies the shards in its votes in the background. Safe in a destructor and in an effect.
  void EndTransaction(pb::CommitDecision outcome);

  Task<Result<pb::GetDecisionResponse>> GetDecision(CallContext& call,
                                                    pb::GetDecisionRequest& request);

 private:
  Task<Result<pb::GetDecisionResponse>> ReadDecision(const pb::CrossShardId& id);
  Task<> RunDeliveries();
  Task<Status> DeliverOutcome(const pb::CommitDecision& outcome);

  const ShardContext& context_;
  uint64_t last_sequence_ = 0;
  absl::flat_hash_set<std::string> pending_keys_;
  std::vector<pb::CommitDecision> undelivered_outcomes_;
  Condition outcome_added_;
  TaskScope tasks_;
};

}  // namespace epochfs
