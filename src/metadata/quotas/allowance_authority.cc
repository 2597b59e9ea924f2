#include "metadata/quotas/allowance_authority.h"

#include "base/metrics.h"
#include "metadata/peers/cross_shard_methods.h"
#include "protocol/quota_methods.h"
#include "runtime/for_each.h"

namespace epochfs {
namespace {

const Counter kRoundCount("epochfs_quota_rounds_total",
                          "Redistributions of a quota among the shards.");

Status ValidateLimits(const pb::SetQuotaRequest& request) {
  for (const int64_t limit : {request.byte_limit(), request.file_limit()}) {
    if (limit < 0 || limit > kNoQuotaLimit)
      return MakeError(ErrorCode::kInvalidArgument, "limit={} is outside [0, {}]", limit,
                       kNoQuotaLimit);
  }
  return {};
}

}  // namespace

Task<Status> AllowanceAuthority::LoadQuotas() {
  CO_ASSIGN_OR_RETURN(const auto rows, co_await LoadPartition<pb::Quota>(shard_.store, partition_));
  for (const auto& [key, quota] : rows) quotas_[quota.id()] = quota;
  co_return {};
}

Task<Result<pb::EmptyQuotaResponse>> AllowanceAuthority::ChangeLimits(
    const pb::SetQuotaRequest& request, uint64_t parent_id) {
  const uint64_t quota_id = request.quota_id();
  CO_RETURN_IF_ERROR(ValidateLimits(request));
  Semaphore::Permit permit = co_await mutex_.Acquire();
  pb::Quota quota = SelectQuotaFamily(quotas_, quota_id).at(quota_id);
  const bool is_new = !quotas_.contains(quota_id);
  quota.set_id(quota_id);
  if (is_new) quota.set_parent_id(parent_id);
  if (is_new) quota.set_is_audited(true);
  if (!quota.outside_link().empty()) quota.set_is_audited(false);
  if (request.has_byte_limit()) quota.set_byte_limit(request.byte_limit());
  if (request.has_file_limit()) quota.set_file_limit(request.file_limit());
  if (quota.byte_limit() == kNoQuotaLimit && quota.file_limit() == kNoQuotaLimit) {
    if (is_new) co_return pb::EmptyQuotaResponse();
    quota.set_state(pb::Quota::REMOVING);
  } else if (quota.state() == pb::Quota::REMOVING) {
    quota.set_state(pb::Quota::COUNTING);
  }
  if (is_new && quotas_.size() >= kMaxQuotaCount)
    co_return MakeError(ErrorCode::kTooLarge, "the file system has the maximum of {} quotas",
                        kMaxQuotaCount);
  QuotaMap quotas = quotas_;
  quotas[quota_id] = quota;
  CO_RETURN_IF_ERROR(co_await StoreQuotasAndResetAllowances(std::move(quotas), quota_id));
  permit.reset();
  if (request.has_byte_limit()) CO_RETURN_IF_ERROR(co_await CloseStreams(quota_id));
  co_return pb::EmptyQuotaResponse();
}

Task<Status> AllowanceAuthority::CloseStreams(uint64_t quota_id) {
  pb::CollectUsageRequest closing;
  closing.set_should_close_streams(true);
  CO_RETURN_IF_ERROR(co_await CollectUsage(SelectQuotaFamily(quotas_, quota_id), closing));
  co_return {};
}

Task<Result<AllowanceAuthority::RoundPointer>> AllowanceAuthority::WaitForDecidingRound(
    const pb::RequestAllowanceRequest& request) {
  CO_ASSIGN_OR_RETURN(RoundPointer round,
                      co_await WaitForRound(request, /*should_commit_writes=*/false));
  if (!round->distribution.CanAdmit(request) &&
      round->distribution.CanAdmit(request, /*should_ignore_uncommitted_writes=*/true)) {
    // A round delays all other requests, so the wait for an unresponsive client precedes it.
    pb::CollectUsageRequest collection;
    collection.set_should_commit_writes(true);
    CO_RETURN_IF_ERROR(co_await CollectUsage(round->distribution.quotas(), collection));
    CO_ASSIGN_OR_RETURN(round, co_await WaitForRound(request, /*should_commit_writes=*/true));
  }
  co_return round;
}

Task<Result<pb::RequestAllowanceResponse>> AllowanceAuthority::RefuseRequest(
    const pb::RequestAllowanceRequest& request, RoundPointer round) {
  const QuotaMap& family = round->distribution.quotas();
  pb::RequestAllowanceResponse response;
  response.set_is_exceeded(true);
  if (!round->distribution.MayAdmitWithoutOrphans(request)) co_return response;
  response.set_has_orphans(true);
  const uint64_t outermost_id = ListEnclosingQuotas(family, request.quota_id()).back();
  response.set_orphan_count(round->distribution.GetTotalUsage(outermost_id).orphan_count());
  if (request.should_wait_for_openers()) {
    pb::CollectUsageRequest collection;
    collection.set_should_wait_for_openers(true);
    CO_RETURN_IF_ERROR(co_await CollectUsage(family, collection));
  }
  co_return response;
}

Task<Result<AllowanceAuthority::RoundPointer>> AllowanceAuthority::WaitForRound(
    const pb::RequestAllowanceRequest& request, bool should_commit_writes) {
  const uint64_t earlier_round_count = started_round_count_;
  const RoundPointer earlier_round = last_rounds_[request.quota_id()];
  const Semaphore::Permit permit = co_await mutex_.Acquire();
  if (const RoundPointer round = last_rounds_[request.quota_id()];
      round && round != earlier_round) {
    const bool may_refuse = round->sequence > earlier_round_count &&
                            (round->has_committed_writes || !should_commit_writes);
    if (may_refuse || round->distribution.CanAdmit(request)) co_return round;
  }
  CO_RETURN_IF_ERROR(co_await RunRound(request, should_commit_writes));
  co_return last_rounds_[request.quota_id()];
}

Task<Result<QuotaDistribution>> AllowanceAuthority::CollectUsage(QuotaMap quotas,
                                                                 pb::CollectUsageRequest request) {
  for (const auto& [quota_id, quota] : quotas) request.add_quota_ids(quota_id);
  std::vector<pb::CollectUsageResponse> usages(shard_.map().shard_count());
  CO_RETURN_IF_ERROR(co_await ForEachConcurrently(
      usages, usages.size(), [&](pb::CollectUsageResponse& usage) -> Task<Status> {
        const auto shard_id = static_cast<ShardId>(&usage - usages.data());
        CO_ASSIGN_OR_RETURN(usage,
                            co_await CallPeerShard(shard_, shard_id, kCollectUsage, request));
        co_return {};
      }));
  co_return QuotaDistribution(std::move(quotas), std::move(usages));
}

pb::QuotaRound AllowanceAuthority::StartRound() {
  pb::QuotaRound round;
  round.set_takeover_epoch(ToInteger(shard_.takeover_epoch));
  round.set_sequence(++started_round_count_);
  return round;
}

Task<Status> AllowanceAuthority::RunRound(pb::RequestAllowanceRequest request,
                                          bool should_commit_writes) {
  kRoundCount.Increment();
  pb::CollectUsageRequest collection;
  collection.set_should_commit_writes(should_commit_writes);
  // A returned removal may not have reached the shard of its inode yet.
  collection.set_should_apply_decisions(IsUserQuota(request.quota_id()));
  *collection.mutable_round() = StartRound();
  CO_ASSIGN_OR_RETURN(
      QuotaDistribution distribution,
      co_await CollectUsage(SelectQuotaFamily(quotas_, request.quota_id()), collection));
  std::vector<pb::SetAllowancesRequest> allowances = distribution.DivideAllowances(
      distribution.CanAdmit(request) ? request : pb::RequestAllowanceRequest());
  CO_RETURN_IF_ERROR(co_await ForEachConcurrently(
      allowances, allowances.size(), [&](pb::SetAllowancesRequest& update) -> Task<Status> {
        *update.mutable_round() = collection.round();
        CO_RETURN_IF_ERROR(
            co_await CallPeerShard(shard_, ShardId{update.shard()}, kSetAllowances, update));
        co_return {};
      }));
  const auto round = std::make_shared<FinishedRound>(started_round_count_, should_commit_writes,
                                                     std::move(distribution));
  for (const auto& [quota_id, quota] : round->distribution.quotas()) last_rounds_[quota_id] = round;
  co_return {};
}

// The allowances end first, because a successor would not know that they are outdated.
Task<Status> AllowanceAuthority::StoreQuotasAndResetAllowances(QuotaMap quotas, uint64_t quota_id) {
  pb::CollectUsageRequest suspension;
  *suspension.mutable_round() = StartRound();
  CO_RETURN_IF_ERROR(co_await CollectUsage(SelectQuotaFamily(quotas, quota_id), suspension));
  shard_.runtime.ReachTracePoint("quota.storing_change");
  CO_RETURN_IF_ERROR(co_await StoreQuotas(std::move(quotas)));
  co_return co_await ResetAllowances(quota_id);
}

Task<Status> AllowanceAuthority::ResetAllowances(uint64_t quota_id) {
  pb::RequestAllowanceRequest request;
  request.set_quota_id(quota_id);
  return RunRound(std::move(request));
}

Task<Status> AllowanceAuthority::StoreQuotas(QuotaMap quotas) {
  CO_RETURN_IF_ERROR(co_await shard_.store.Execute([&](Transaction& transaction) -> Status {
    for (const auto& [quota_id, quota] : quotas_) {
      if (!quotas.contains(quota_id)) transaction.Delete(partition_, EncodeKey(quota_id));
    }
    for (const auto& [quota_id, quota] : quotas) {
      const auto stored = quotas_.find(quota_id);
      if (stored == quotas_.end() ||
          stored->second.SerializeAsString() != quota.SerializeAsString())
        PutMessage(transaction, partition_, EncodeKey(quota_id), quota);
    }
    return {};
  }));
  quotas_ = std::move(quotas);
  std::erase_if(last_rounds_, [this](const auto& entry) { return !quotas_.contains(entry.first); });
  quotas_changed_.NotifyAll();
  co_return {};
}

}  // namespace epochfs
