#include "metadata/transactions/coordinator.h"

#include <algorithm>

#include "base/metrics.h"
#include "metadata/peers/cross_shard_methods.h"
#include "metadata/versions/preserving_transaction.h"

namespace epochfs {
namespace {

// Bounds how long an unavailable participant keeps the others locked.
constexpr Duration kPrepareTimeout = 10s;

const Counter kCommitCount("epochfs_cross_shard_commits_total",
                           "Operations on several shards that this process committed.");
const Counter kAbortCount("epochfs_cross_shard_aborts_total",
                          "Attempts of operations on several shards that this process aborted.");

}  // namespace

Result<InodeId> Coordinator::Execute(Transaction& transaction, RequestContext& request,
                                     Planner planner, pb::ResponseHeader& header,
                                     StepExecutor::NewInodeWriter write_new_inode) {
  ASSIGN_OR_RETURN(auto record,
                   ApplyPlan(transaction, request.revocations, planner, write_new_inode));
  if (record.type() == pb::FeedRecord::TYPE_UNSPECIFIED) return InodeId{};
  *header.mutable_changed_inodes() = record.other_inodes();
  header.mutable_changed_inodes()->MergeFrom(record.partitions());
  if (record.attributes().version() > 1) *header.add_changed_inodes() = record.attributes();
  const InodeId inode_id{record.inode()};
  RETURN_IF_ERROR(transaction.AddFeedRecord(std::move(record)));
  return inode_id;
}

Result<pb::FeedRecord> Coordinator::ApplyPlan(Transaction& transaction, RevocationSet& revocations,
                                              Planner planner,
                                              StepExecutor::NewInodeWriter write_new_inode) {
  OperationPlan plan(transaction, context_.shard_id, inodes_, remote_state_);
  RETURN_IF_ERROR(ValidatePlan(transaction, revocations, planner, plan));
  pb::FeedRecord& record = plan.record();
  if (record.type() == pb::FeedRecord::TYPE_UNSPECIFIED) return std::move(record);

  record.set_time_ns(context_.clock.GenerateTimestamp());
  if (attempt_) {
    if (attempt_->new_inode_id != InodeId{}) plan.SetNewInodeId(attempt_->new_inode_id);
    // An older participant does not record its half, so neither may this shard.
    if (SumRenamedSubdirectoryDeltas(plan.local_steps()) != -attempt_->renamed_subdirectory_delta) {
      for (pb::EntryStep& step : *plan.local_steps().mutable_entries())
        step.clear_renamed_subdirectory_delta();
    }
    DecideCommit(transaction, record);
  }
  RETURN_IF_ERROR(steps_.Apply(transaction, plan.local_steps(), record, write_new_inode));
  return std::move(record);
}

Status Coordinator::RunTrial(Transaction& transaction, RevocationSet& revocations,
                             Planner planner) {
  OperationPlan plan(transaction, context_.shard_id, inodes_, remote_state_);
  RETURN_IF_ERROR(ValidatePlan(transaction, revocations, planner, plan));
  return MakeError(ErrorCode::kWouldBlock, "the trial has ended without an effect");
}

Status Coordinator::ValidatePlan(Transaction& transaction, RevocationSet& revocations,
                                 Planner planner, OperationPlan& plan) {
  RETURN_IF_ERROR(prepare_status_);
  const uint64_t lock_conflict_count = inodes_.locks().conflict_count();
  Status status = planner(plan);
  if (status) status = steps_.ResolveConflicts(transaction, plan.local_steps(), revocations);
  if (HasErrorCode(status, ErrorCode::kRetry)) {
    const bool is_lock_wait = inodes_.locks().conflict_count() != lock_conflict_count;
    const bool is_higher_shard_locked =
        attempt_ && attempt_->steps.rbegin()->first > context_.shard_id;
    // A fetch may wait for a lock on any shard.
    if (remote_state_.is_fetching() || (is_lock_wait && is_higher_shard_locked)) Abort();
    return status;
  }
  // An error needs the participants too: it is correct only while what the plan read is current.
  if (IsPrepared(plan.remote_steps())) return status;
  Abort();
  if (plan.remote_steps().empty()) return status;
  RETURN_IF_ERROR(CheckNotFrozen(transaction));
  return transaction.RetryAfter(PrepareShards(revocations, plan.remote_steps()));
}

bool Coordinator::IsPrepared(const OperationPlan::RemoteSteps& steps) const {
  return attempt_ && decisions_.IsPending(attempt_->decision.id()) &&
         std::ranges::equal(steps, attempt_->steps, [](auto& left, auto& right) {
           return left.first == right.first &&
                  left.second.SerializeAsString() == right.second.SerializeAsString();
         });
}

Task<> Coordinator::PrepareShards(const RevocationSet& revocations,
                                  OperationPlan::RemoteSteps steps) {
  attempt_.emplace(Attempt{.steps = std::move(steps)});
  *attempt_->decision.mutable_id() = decisions_.BeginTransaction();
  context_.runtime.ReachTracePoint("transaction.begun");
  Status status;
  for (auto next = attempt_->steps.begin(); status && next != attempt_->steps.end(); ++next) {
    status = co_await PrepareShard(revocations, next->first);
  }
  if (status) co_return;
  Abort();
  remote_state_.Clear();
  if (status.error().code == ErrorCode::kVersionMismatch) {
    context_.runtime.ReachTracePoint("transaction.plan_stale");
  } else if (!IsTransientError(status.error().code)) {
    prepare_status_ = std::move(status);
  }
}

Task<Status> Coordinator::PrepareShard(const RevocationSet& revocations, ShardId shard_id) {
  pb::CommitDecision::Vote& vote = *attempt_->decision.add_votes();
  vote.set_shard(ToInteger(shard_id));
  pb::PrepareRequest prepare;
  *prepare.mutable_transaction()->mutable_id() = attempt_->decision.id();
  *prepare.mutable_transaction()->mutable_steps() = attempt_->steps.at(shard_id);
  prepare.set_requester_instance_id(ToInteger(revocations.requester_id()));
  for (const uint64_t inode : revocations.exempt_inodes()) prepare.add_exempt_inodes(inode);
  CO_ASSIGN_OR_RETURN(
      const auto response,
      co_await CallPeerShard(context_, shard_id, kPrepare, std::move(prepare), kPrepareTimeout));
  vote.set_vote_id(response.vote_id());
  attempt_->renamed_subdirectory_delta += response.renamed_subdirectory_delta();
  if (response.new_inode() != 0) attempt_->new_inode_id = InodeId{response.new_inode()};
  context_.clock.ObserveTimestamp(response.clock_ns());
  co_return {};
}

void Coordinator::DecideCommit(Transaction& transaction, pb::FeedRecord& record) {
  record.set_transaction(ToInteger(MakeInodeId(context_.shard_id, transaction.AllocateId())));
  attempt_->decision.set_feed_transaction(record.transaction());
  attempt_->decision.set_time_ns(record.time_ns());
  *attempt_->decision.mutable_caller() = transaction.caller();
  DecisionLog::WriteDecision(transaction, attempt_->decision);
  transaction.OnCommit([this] {
    context_.runtime.ReachTracePoint("transaction.deciding");
    kCommitCount.Increment();
    EndAttempt();
  });
}

void Coordinator::Abort() {
  if (!attempt_) return;
  kAbortCount.Increment();
  EndAttempt();
}

void Coordinator::EndAttempt() {
  decisions_.EndTransaction(std::move(attempt_->decision));
  attempt_.reset();
}

}  // namespace epochfs
