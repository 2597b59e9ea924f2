#include "metadata/transactions/participant.h"

#include <algorithm>

#include "base/metrics.h"
#include "metadata/peers/cross_shard_methods.h"
#include "metadata/tables/link_table.h"
#include "metadata/tables/user_usage.h"
#include "metadata/transactions/name_operations.h"
#include "metadata/transactions/remote_state.h"
#include "metadata/versions/preserving_transaction.h"

namespace epochfs {
namespace {

constexpr Partition kPreparedPartition{Table::kPreparedTransaction};
constexpr Duration kDecisionPollInterval = 250ms;
constexpr Duration kDrainPollInterval = 2ms;

const Counter kDecisionPollCount("epochfs_cross_shard_decision_polls_total",
                                 "Requests for the outcome of a transaction that stayed prepared.");

// Returns the type, inode and name of a participant's feed record, unless `steps` change nothing.
std::optional<pb::FeedRecord> DescribeSteps(const pb::ShardSteps& steps) {
  pb::FeedRecord record;
  record.set_type(pb::FeedRecord::INODE_UPDATE);
  const auto entry = std::ranges::find_if(steps.entries(), &pb::EntryStep::has_replacement);
  const auto inode = std::ranges::find_if(steps.inodes(), &pb::InodeStep::is_change);
  if (entry != steps.entries().end()) {
    record.set_type(pb::FeedRecord::ENTRY_ADD);
    record.set_inode(entry->replacement().inode());
    record.set_parent(entry->parent());
    record.set_name(entry->name());
  } else if (inode != steps.inodes().end()) {
    record.set_inode(inode->inode());
    *record.mutable_link() = inode->has_added_link() ? inode->added_link() : inode->removed_link();
  } else if (steps.has_new_inode()) {
    record.set_inode(steps.new_inode().attributes().inode());
    *record.mutable_link() = steps.new_inode().link();
  } else {
    return std::nullopt;
  }
  return record;
}

}  // namespace

Participant::Participant(const ShardContext& context, InodeTable& inodes,
                         CapabilityTable& capabilities, StepExecutor& steps,
                         AllowanceTable& allowances)
    : context_(context),
      inodes_(inodes),
      capabilities_(capabilities),
      steps_(steps),
      allowances_(allowances) {
  inodes_.locks().set_decision_applier(std::bind_front(&Participant::FetchDecisions, this));
}

Task<Status> Participant::Start() {
  CO_ASSIGN_OR_RETURN(const auto rows, co_await LoadPartition<pb::PreparedTransaction>(
                                           context_.store, kPreparedPartition));
  for (const auto& [key, prepared] : rows) {
    context_.runtime.ReachTracePoint("transaction.locks_restored");
    AcquireLocks(prepared);
  }
  co_return {};
}

Task<Result<pb::FetchStateResponse>> Participant::FetchState(CallContext& /*call*/,
                                                             pb::FetchStateRequest& request) {
  pb::FetchStateResponse response;
  CO_RETURN_IF_ERROR(co_await context_.store.Execute([&](Transaction& transaction) -> Status {
    ASSIGN_OR_RETURN(response, ReadStateForPeer(transaction, inodes_, request));
    return {};
  }));
  co_return response;
}

Task<Result<pb::PrepareResponse>> Participant::Prepare(CallContext& /*call*/,
                                                       pb::PrepareRequest& request) {
  const std::span exempt_inodes(request.exempt_inodes().data(), request.exempt_inodes().size());
  RevocationSet revocations(capabilities_, InstanceId{request.requester_instance_id()},
                            exempt_inodes);
  QuotaAdmission admission(allowances_);
  pb::PrepareResponse response;
  CO_RETURN_IF_ERROR(co_await context_.store.Execute([&](Transaction& transaction) -> Status {
    ASSIGN_OR_RETURN(const auto prepared,
                     PrepareSteps(transaction, request.transaction(), revocations, admission));
    response.set_vote_id(prepared.vote_id());
    response.set_renamed_subdirectory_delta(SumRenamedSubdirectoryDeltas(prepared.steps()));
    response.set_new_inode(prepared.steps().new_inode().attributes().inode());
    return {};
  }));
  context_.runtime.ReachTracePoint("transaction.prepared");
  response.set_clock_ns(context_.clock.latest_ns());
  co_return response;
}

Task<Result<pb::FinishResponse>> Participant::Finish(CallContext& /*call*/,
                                                     pb::FinishRequest& request) {
  CO_RETURN_IF_ERROR(co_await ApplyDecision(request.id(), request.decision()));
  context_.runtime.ReachTracePoint("transaction.finished");
  co_return pb::FinishResponse();
}

Result<pb::PreparedTransaction> Participant::PrepareSteps(Transaction& transaction,
                                                          pb::PreparedTransaction prepared,
                                                          RevocationSet& revocations,
                                                          QuotaAdmission& admission) {
  const std::string key = EncodeTransactionKey(prepared.id());
  ASSIGN_OR_RETURN(auto duplicate,
                   GetMessage<pb::PreparedTransaction>(transaction, kPreparedPartition, key));
  if (duplicate) return *std::move(duplicate);

  RETURN_IF_ERROR(CheckNotFrozen(transaction));
  pb::ShardSteps& steps = *prepared.mutable_steps();
  RETURN_IF_ERROR(steps_.CheckRequirements(transaction, steps));
  for (const pb::InodeStep& step : steps.inodes()) {
    if (step.link_delta() < 0)
      RETURN_IF_ERROR(ReserveUndoSpace(transaction, InodeId{step.inode()}));
  }
  RETURN_IF_ERROR(steps_.ResolveConflicts(transaction, steps, revocations));
  if (steps.has_new_inode()) {
    pb::Attributes& attributes = *steps.mutable_new_inode()->mutable_attributes();
    attributes.set_inode(
        ToInteger(InodeTable::AllocateId(transaction, context_.shard_id, attributes.mode())));
  }
  if (steps.has_new_inode() && !steps.new_inode().has_partition() &&
      context_.feature_level() >= FeatureLevel::kLevel2) {
    RETURN_IF_ERROR(CheckOwnerAllowance(transaction, steps.new_inode(), admission));
    ChargePendingCreation(transaction, steps.new_inode().attributes().uid(), 1);
    prepared.set_is_creation_charged(true);
  }
  prepared.set_vote_id(transaction.AllocateId());
  PutMessage(transaction, kPreparedPartition, key, prepared);
  transaction.OnCommit([this, prepared] {
    context_.runtime.ReachTracePoint("transaction.preparing");
    AcquireLocks(prepared);
  });
  return prepared;
}

Task<Status> Participant::ApplyDecision(const pb::CrossShardId& id,
                                        const pb::CommitDecision& decision) {
  const std::string key = EncodeTransactionKey(id);
  uint64_t decision_count = 0;
  CO_RETURN_IF_ERROR(co_await context_.store.Execute([&](Transaction& transaction) -> Status {
    ASSIGN_OR_RETURN(auto prepared,
                     GetMessage<pb::PreparedTransaction>(transaction, kPreparedPartition, key));
    if (!prepared) return {};
    IgnoreFreeze(transaction);
    const bool is_committed = std::ranges::any_of(decision.votes(), [&](const auto& vote) {
      return ShardId{vote.shard()} == context_.shard_id && vote.vote_id() == prepared->vote_id();
    });
    if (is_committed) RETURN_IF_ERROR(CommitSteps(transaction, prepared->steps(), decision));
    if (prepared->is_creation_charged())
      ChargePendingCreation(transaction, prepared->steps().new_inode().attributes().uid(), -1);
    transaction.Delete(kPreparedPartition, key);
    transaction.DeferWrites();
    transaction.OnCommit([&, is_committed, finished = *std::move(prepared)] {
      context_.runtime.ReachTracePoint(is_committed ? "transaction.committing"
                                                    : "transaction.aborting");
      ReleaseLocks(finished);
      decision_count = ++applied_decision_count_;
    });
    return {};
  }));
  durable_decision_count_ = std::max(durable_decision_count_, decision_count);
  co_return {};
}

Status Participant::CommitSteps(Transaction& transaction, pb::ShardSteps steps,
                                const pb::CommitDecision& decision) {
  std::optional<pb::FeedRecord> record = DescribeSteps(steps);
  context_.clock.ObserveTimestamp(decision.time_ns());
  if (!record) return RestoreLinks(transaction, inodes_, steps);
  for (pb::InodeStep& step : *steps.mutable_inodes()) step.set_decision_time_ns(decision.time_ns());
  *record->mutable_caller() = decision.caller();
  record->set_time_ns(context_.clock.GenerateTimestamp());
  record->set_transaction(decision.feed_transaction());
  RETURN_IF_ERROR(steps_.Apply(transaction, steps, *record));
  return transaction.AddFeedRecord(*std::move(record));
}

void Participant::AcquireLocks(const pb::PreparedTransaction& prepared) {
  for (const NamespaceLock& lock : ListLocks(prepared.steps())) inodes_.locks().Acquire(lock);
  prepared_transactions_.emplace(EncodeTransactionKey(prepared.id()), prepared);
  tasks_.Spawn(PollDecision(prepared.id()));
}

void Participant::ReleaseLocks(const pb::PreparedTransaction& prepared) {
  for (const NamespaceLock& lock : ListLocks(prepared.steps())) inodes_.locks().Release(lock);
  prepared_transactions_.erase(EncodeTransactionKey(prepared.id()));
  locks_released_.NotifyAll();
}

Task<> Participant::WaitUntilNoneIsPrepared() {
  while (!prepared_transactions_.empty()) {
    // Most decisions arrive without a request.
    co_await context_.runtime.Sleep(kDrainPollInterval);
    if (!prepared_transactions_.empty())
      co_await RunUntil(FetchDecisions(std::nullopt), WaitForLastRelease());
  }
}

Task<> Participant::WaitForLastRelease() {
  while (!prepared_transactions_.empty()) co_await locks_released_.Wait();
}

Task<> Participant::PollDecision(pb::CrossShardId id) {
  while (true) {
    co_await context_.runtime.Sleep(kDecisionPollInterval);
    if (!prepared_transactions_.contains(EncodeTransactionKey(id))) co_return;
    co_await FetchDecision(id);
  }
}

Task<> Participant::FetchDecision(pb::CrossShardId id) {
  kDecisionPollCount.Increment();
  pb::GetDecisionRequest request;
  *request.mutable_id() = id;
  const auto response =
      co_await CallPeerShard(context_, ShardId{id.coordinator_shard()}, kGetDecision, request);
  if (!response || response->is_pending()) co_return;
  if (const Status status = co_await ApplyDecision(id, response->decision()); !status) {
    LOG(kError, "shard={} cannot finish transaction {}: {}", context_.shard_id,
        id.ShortDebugString(), status.error().message);
  }
}

Task<> Participant::FetchDecisions(std::optional<InodeId> inode_id) {
  const auto is_inode_lock = [&](const NamespaceLock& lock) {
    return lock.inode_id == inode_id && lock.mode == LockMode::kExclusive;
  };
  TaskScope fetches;
  std::vector<pb::CrossShardId> ids;
  for (const auto& [key, prepared] : prepared_transactions_) {
    if (!inode_id || std::ranges::any_of(ListLocks(prepared.steps()), is_inode_lock))
      ids.push_back(prepared.id());
  }
  for (const pb::CrossShardId& id : ids) fetches.Spawn(FetchDecision(id));
  co_await fetches.Join();

  const uint64_t decision_count = applied_decision_count_;
  if (durable_decision_count_ >= decision_count) co_return;
  const Status status = co_await context_.store.Execute([](Transaction& transaction) -> Status {
    transaction.DependOnEarlierWrites();
    return {};
  });
  if (status) durable_decision_count_ = std::max(durable_decision_count_, decision_count);
}

}  // namespace epochfs
