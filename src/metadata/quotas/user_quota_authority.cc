#include "metadata/quotas/user_quota_authority.h"

#include "base/log.h"
#include "metadata/peers/cross_shard_methods.h"
#include "protocol/quota_methods.h"

namespace epochfs {
namespace {

constexpr Duration kRetryDelay = 500ms;
constexpr Duration kEpochTimeout = 2s;

template <typename Request, typename Response>
Task<Status> CallEveryShard(const ShardContext& shard, const Method<Request, Response>& method,
                            Request request) {
  for (const auto& response : co_await CallAllShards(shard, method, request))
    CO_RETURN_IF_ERROR(response);
  co_return {};
}

}  // namespace

void UserQuotaAuthority::RegisterMethods(const ShardRoutes<UserQuotaAuthority>& routes) {
  routes.Add(kSetUserQuota, &UserQuotaAuthority::SetQuota);
  routes.Add(kListUserQuotas, &UserQuotaAuthority::ListQuotas);
  routes.Add(kGetLimitedUsers, &UserQuotaAuthority::GetLimitedUsers);
  routes.Add(kRequestUserAllowance, &UserQuotaAuthority::RequestAllowance);
}

Task<Status> UserQuotaAuthority::Start() {
  if (shard_.shard_id != kQuotaAuthorityShard) co_return {};
  CO_RETURN_IF_ERROR(co_await LoadQuotas());
  publication_.Spawn(PublishPendingChanges());
  co_return {};
}

Task<Result<pb::EmptyQuotaResponse>> UserQuotaAuthority::SetQuota(
    CallContext& /*call*/, const pb::SetQuotaRequest& request) {
  const uint64_t quota_id = request.quota_id();
  if (shard_.shard_id != kQuotaAuthorityShard ||
      quota_id != MakeUserQuotaId(GetQuotaUid(quota_id))) {
    co_return MakeError(ErrorCode::kInvalidArgument, "shard={} cannot set the user quota_id={:#x}",
                        shard_.shard_id, quota_id);
  }
  CO_RETURN_IF_ERROR(co_await shard_.store.Execute([this](Transaction& transaction) {
    return shard_.RequireFeatureLevel(transaction, FeatureLevel::kLevel2, "a quota by user");
  }));
  co_return co_await ChangeLimits(request, /*parent_id=*/0);
}

Task<Result<pb::ListUserQuotasResponse>> UserQuotaAuthority::ListQuotas(
    CallContext& /*call*/, const pb::UserQuotaRequest& /*request*/) {
  std::ignore = co_await mutex_.Acquire();  // A quota is listed only with its allowances in force.
  // Proves that no successor has taken over.
  CO_RETURN_IF_ERROR(co_await shard_.store.Execute([](Transaction&) { return Status(); }));
  pb::ListUserQuotasResponse response;
  for (const auto& [quota_id, quota] : quotas_) *response.add_quotas() = quota;
  co_return response;
}

Task<Result<pb::LimitedUsers>> UserQuotaAuthority::GetLimitedUsers(
    CallContext& /*call*/, const pb::UserQuotaRequest& request) {
  // Each later change is then published to the requester too.
  CO_RETURN_IF_ERROR(
      co_await shard_.map_follower.WaitForEpoch(Epoch{request.min_epoch()}, kEpochTimeout));
  // Proves that no successor has taken over.
  CO_RETURN_IF_ERROR(co_await shard_.store.Execute([](Transaction&) { return Status(); }));
  pb::LimitedUsers users;
  for (const auto& [quota_id, quota] : quotas_) {
    if (quota.state() == pb::Quota::REMOVING) {
      omitted_ids_.insert(quota_id);
    } else {
      users.add_uids(GetQuotaUid(quota_id));
    }
  }
  co_return users;
}

Task<Result<pb::RequestAllowanceResponse>> UserQuotaAuthority::RequestAllowance(
    CallContext& /*call*/, const pb::RequestAllowanceRequest& request) {
  if (request.should_reset()) {
    CO_RETURN_IF_ERROR(co_await ApplyIncreasedUsage(request.quota_id()));
    co_return pb::RequestAllowanceResponse();
  }
  CO_ASSIGN_OR_RETURN(const RoundPointer round, co_await WaitForDecidingRound(request));
  if (round->distribution.CanAdmit(request)) co_return pb::RequestAllowanceResponse();
  co_return co_await RefuseRequest(request, round);
}

Task<Status> UserQuotaAuthority::ApplyIncreasedUsage(uint64_t quota_id) {
  Semaphore::Permit permit = co_await mutex_.Acquire();
  CO_RETURN_IF_ERROR(co_await ResetAllowances(quota_id));
  const RoundPointer round = GetLastRound(quota_id);
  permit.reset();
  const pb::QuotaUsage& usage = round->distribution.GetTotalUsage(quota_id);
  const int64_t byte_limit = round->distribution.quotas().at(quota_id).byte_limit();
  if (usage.reserved_bytes() == 0 || usage.bytes() + usage.reserved_bytes() <= byte_limit)
    co_return {};
  co_return co_await CloseStreams(quota_id);
}

Task<> UserQuotaAuthority::PublishPendingChanges() {
  while (true) {
    QuotaMap pending = quotas_;
    std::erase_if(pending,
                  [](const auto& entry) { return entry.second.state() == pb::Quota::ACTIVE; });
    if (pending.empty()) {
      co_await quotas_changed_.Wait();
    } else if (const Status status = co_await PublishChanges(std::move(pending)); !status) {
      if (status.error().code != ErrorCode::kBusy)
        LOG(kWarning, "cannot apply the quota of a user yet: {}", status.error().message);
      co_await shard_.runtime.Sleep(kRetryDelay);
    }
  }
}

Task<Status> UserQuotaAuthority::PublishChanges(QuotaMap pending) {
  omitted_ids_.clear();
  pb::ListUserUsageRequest probe;  // Fails until the usage is complete.
  probe.set_begin_uid(UINT32_MAX);
  CO_RETURN_IF_ERROR(co_await CallEveryShard(shard_, kListUserUsage, probe));
  CO_RETURN_IF_ERROR(co_await CallEveryShard(shard_, kRefreshLimitedUsers, pb::UserQuotaRequest()));
  shard_.runtime.ReachTracePoint("user_quota.published");
  for (const auto& [quota_id, quota] : pending) {
    if (quota.state() == pb::Quota::REMOVING) continue;
    Semaphore::Permit permit = co_await mutex_.Acquire();
    CO_RETURN_IF_ERROR(co_await ResetAllowances(quota_id));
    permit.reset();
    CO_RETURN_IF_ERROR(co_await CloseStreams(quota_id));
  }
  const Semaphore::Permit permit = co_await mutex_.Acquire();
  QuotaMap quotas = quotas_;
  for (const auto& [quota_id, quota] : pending) {
    if (quotas.at(quota_id).state() != quota.state()) continue;
    if (quota.state() == pb::Quota::REMOVING) {
      quotas.erase(quota_id);
    } else if (!omitted_ids_.contains(quota_id)) {
      quotas.at(quota_id).set_state(pb::Quota::ACTIVE);
    }
  }
  co_return co_await StoreQuotas(std::move(quotas));
}

}  // namespace epochfs
