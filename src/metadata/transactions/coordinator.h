#pragma once

#include "metadata/sessions/request_executor.h"
#include "metadata/transactions/decision_log.h"
#include "metadata/transactions/operation_plan.h"
#include "metadata/transactions/step_executor.h"

namespace epochfs {

// Executes one request that changes names, across all runs of its transaction body.
//
// Each run plans the operation again. If all steps are local, it applies them. Otherwise it
// prepares the other shards and retries; the first run whose remote steps are the prepared ones
// applies the local steps and writes the decision, atomically. So the coordinator holds no lock.
//
// There is no deadlock: shards are prepared in ascending order, a transaction aborts rather than
// wait for a lock out of that order, and no revocation waits for a lock.
class Coordinator {
 public:
  using Planner = absl::FunctionRef<Status(OperationPlan&)>;

  Coordinator(const ShardContext& context, InodeTable& inodes, StepExecutor& steps,
              DecisionLog& decisions)
      : context_(context),
        inodes_(inodes),
        steps_(steps),
        decisions_(decisions),
        remote_state_(context) {}
  Coordinator(const Coordinator&) = delete;
  Coordinator& operator=(const Coordinator&) = delete;
  // Aborts unless the operation has committed.
  ~Coordinator() { Abort(); }

  // Returns the inode of the feed record, and adds the changed local inodes other than a new one
  // to `header`. The operation commits if `transaction` does.
  Result<InodeId> Execute(
      Transaction& transaction, RequestContext& request, Planner planner,
      pb::ResponseHeader& header,
      StepExecutor::NewInodeWriter write_new_inode = StepExecutor::WriteNewInode);
  // The same, but returns the feed record, which the caller completes and adds. Its type is
  // TYPE_UNSPECIFIED if nothing changes.
  Result<pb::FeedRecord> ApplyPlan(
      Transaction& transaction, RevocationSet& revocations, Planner planner,
      StepExecutor::NewInodeWriter write_new_inode = StepExecutor::WriteNewInode);
  // Waits like Execute, but then fails with kWouldBlock instead of applying the plan.
  Status RunTrial(Transaction& transaction, RevocationSet& revocations, Planner planner);

 private:
  struct Attempt {
    OperationPlan::RemoteSteps steps;
    pb::CommitDecision decision;
    InodeId new_inode_id{};
    int32_t renamed_subdirectory_delta = 0;  // The sum that the participants have confirmed.
  };

  // Succeeds once the plan is valid and nothing conflicts with it, on any shard.
  Status ValidatePlan(Transaction& transaction, RevocationSet& revocations, Planner planner,
                      OperationPlan& plan);
  bool IsPrepared(const OperationPlan::RemoteSteps& steps) const;
  Task<> PrepareShards(const RevocationSet& revocations, OperationPlan::RemoteSteps steps);
  Task<Status> PrepareShard(const RevocationSet& revocations, ShardId shard_id);
  void DecideCommit(Transaction& transaction, pb::FeedRecord& record);
  void Abort();
  void EndAttempt();

  const ShardContext& context_;
  InodeTable& inodes_;
  StepExecutor& steps_;
  DecisionLog& decisions_;
  RemoteState remote_state_;
  std::optional<Attempt> attempt_;
  Status prepare_status_;  // An error that another attempt would repeat.
};

}  // namespace epochfs
