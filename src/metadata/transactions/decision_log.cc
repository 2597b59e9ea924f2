#include "metadata/transactions/decision_log.h"

#include "metadata/peers/cross_shard_methods.h"

namespace epochfs {
namespace {

constexpr Partition kDecisionPartition{Table::kTransactionDecision};
// A participant that misses an abort learns it by polling.
constexpr Duration kAbortTimeout = 1s;

}  // namespace

Task<Status> DecisionLog::Start() {
  CO_ASSIGN_OR_RETURN(
      auto rows, co_await LoadPartition<pb::CommitDecision>(context_.store, kDecisionPartition));
  for (auto& [key, decision] : rows) {
    context_.runtime.ReachTracePoint("transaction.decision_restored");
    undelivered_outcomes_.push_back(std::move(decision));
  }
  tasks_.Spawn(RunDeliveries());
  co_return {};
}

pb::CrossShardId DecisionLog::BeginTransaction() {
  pb::CrossShardId id;
  id.set_coordinator_shard(ToInteger(context_.shard_id));
  id.set_takeover_epoch(ToInteger(context_.takeover_epoch));
  id.set_sequence(++last_sequence_);
  pending_keys_.insert(EncodeTransactionKey(id));
  return id;
}

bool DecisionLog::IsPending(const pb::CrossShardId& id) const {
  return pending_keys_.contains(EncodeTransactionKey(id));
}

void DecisionLog::WriteDecision(Transaction& transaction, const pb::CommitDecision& decision) {
  PutMessage(transaction, kDecisionPartition, EncodeTransactionKey(decision.id()), decision);
}

void DecisionLog::EndTransaction(pb::CommitDecision outcome) {
  pending_keys_.erase(EncodeTransactionKey(outcome.id()));
  undelivered_outcomes_.push_back(std::move(outcome));
  outcome_added_.NotifyAll();
}

Task<Result<pb::GetDecisionResponse>> DecisionLog::GetDecision(CallContext& /*call*/,
                                                               pb::GetDecisionRequest& request) {
  return ReadDecision(request.id());
}

Task<Result<pb::GetDecisionResponse>> DecisionLog::ReadDecision(const pb::CrossShardId& id) {
  if (Epoch{id.takeover_epoch()} > context_.takeover_epoch) {
    co_return MakeError(ErrorCode::kWrongServer, "shard={} was taken over at epoch={}",
                        context_.shard_id, id.takeover_epoch());
  }
  const std::string key = EncodeTransactionKey(id);
  pb::GetDecisionResponse response;
  CO_RETURN_IF_ERROR(co_await context_.store.Execute([&](Transaction& transaction) -> Status {
    ASSIGN_OR_RETURN(auto decision,
                     GetMessage<pb::CommitDecision>(transaction, kDecisionPartition, key));
    if (decision) *response.mutable_decision() = *std::move(decision);
    response.set_is_pending(pending_keys_.contains(key));
    return {};
  }));
  co_return response;
}

Task<> DecisionLog::RunDeliveries() {
  while (true) {
    while (undelivered_outcomes_.empty()) co_await outcome_added_.Wait();
    for (pb::CommitDecision& next : std::exchange(undelivered_outcomes_, {})) {
      tasks_.Spawn([this, outcome = std::move(next)]() -> Task<> {
        if (const Status status = co_await DeliverOutcome(outcome); !status) {
          LOG(kError, "shard={} cannot deliver the decision of transaction {}: {}",
              context_.shard_id, outcome.id().ShortDebugString(), status.error().message);
        }
      });
    }
  }
}

Task<Status> DecisionLog::DeliverOutcome(const pb::CommitDecision& outcome) {
  // Reading the decision waits until it is durable.
  CO_ASSIGN_OR_RETURN(const auto stored, co_await ReadDecision(outcome.id()));
  pb::FinishRequest request;
  *request.mutable_id() = outcome.id();
  if (stored.has_decision()) {
    context_.runtime.ReachTracePoint("transaction.decided");
    *request.mutable_decision() = stored.decision();
  }
  std::vector<Task<Result<pb::FinishResponse>>> calls;
  for (const pb::CommitDecision::Vote& vote : outcome.votes()) {
    calls.push_back(CallPeerShard(context_, ShardId{vote.shard()}, kFinish, request,
                                  stored.has_decision() ? Duration::max() : kAbortTimeout));
  }
  const auto responses = co_await WaitForAll(std::move(calls));
  if (!stored.has_decision()) co_return {};
  for (const auto& response : responses) CO_RETURN_IF_ERROR(response);
  context_.runtime.ReachTracePoint("transaction.confirmed");
  co_return co_await context_.store.Execute([&](Transaction& transaction) -> Status {
    transaction.DeferWrites();
    transaction.Delete(kDecisionPartition, EncodeTransactionKey(outcome.id()));
    return {};
  });
}

}  // namespace epochfs
