#include "metadata/quotas/user_usage_service.h"

#include "base/log.h"
#include "metadata/peers/cross_shard_methods.h"
#include "metadata/tables/inode_scan.h"
#include "metadata/tables/user_usage.h"
#include "metadata/tables/xattr_charges.h"
#include "protocol/quota_methods.h"

namespace epochfs {
namespace {

constexpr Partition kLimitedUsersPartition{Table::kQuota, 2};  // One row.
constexpr Duration kRetryDelay = 5s;

}  // namespace

void UserUsageService::RegisterMethods(const ShardRoutes<UserUsageService>& routes) {
  routes.Add(kListUserUsage, &UserUsageService::ListUsage);
  routes.Add(kVerifyUserUsage, &UserUsageService::VerifyUsage);
  routes.Add(kRefreshLimitedUsers, &UserUsageService::RefreshLimitedUsers);
}

Task<Status> UserUsageService::Start() {
  std::optional<pb::LimitedUsers> users;
  CO_RETURN_IF_ERROR(co_await shard_.store.Execute([&](Transaction& transaction) -> Status {
    ASSIGN_OR_RETURN(users, GetMessage<pb::LimitedUsers>(transaction, kLimitedUsersPartition, ""));
    return {};
  }));
  const ClusterMap& map = shard_.map();
  // An added shard lacks the earlier changes, and a rollback may have lost some on either side.
  const bool is_current =
      users ? users->rollback_count() == GetRollbackCount()
            : map.FindShard(shard_.shard_id)->creation_epoch() == 0 && GetRollbackCount() == 0;
  if (is_current || map.feature_level() < FeatureLevel::kLevel2) {
    allowances_.SetLimitedUsers(users.value_or(pb::LimitedUsers()));
  } else {
    tasks_.Spawn(FetchLimitedUsersUntilSuccess());
  }
  tasks_.Spawn(RunInitialCount(shard_, [this] { return ContinueFirstCount(); }));
  tasks_.Spawn(CorrectXattrCharges(shard_));
  co_return {};
}

Task<Result<pb::ListUserUsageResponse>> UserUsageService::ListUsage(
    CallContext& /*call*/, const pb::ListUserUsageRequest& request) {
  co_await locks_.ApplyDecisions({});
  pb::ListUserUsageResponse response;
  CO_RETURN_IF_ERROR(co_await shard_.store.Execute([&](Transaction& transaction) -> Status {
    ASSIGN_OR_RETURN(response, ListUserUsage(transaction, request.begin_uid()));
    return {};
  }));
  co_return response;
}

Task<Result<pb::VerifyUserUsageResponse>> UserUsageService::VerifyUsage(
    CallContext& /*call*/, const pb::VerifyUserUsageRequest& request) {
  CO_RETURN_IF_ERROR(
      CheckFeatureLevel(shard_.feature_level(), FeatureLevel::kLevel2, "the usage by user"));
  const Semaphore::Permit permit = co_await count_mutex_.Acquire();
  co_return co_await ContinueUserCount(shard_, /*may_start_again=*/true, request.should_repair());
}

Task<Result<pb::EmptyQuotaResponse>> UserUsageService::RefreshLimitedUsers(
    CallContext& /*call*/, const pb::UserQuotaRequest& /*request*/) {
  CO_RETURN_IF_ERROR(co_await FetchLimitedUsers());
  co_return pb::EmptyQuotaResponse();
}

Task<Result<bool>> UserUsageService::ContinueFirstCount() {
  const Semaphore::Permit permit = co_await count_mutex_.Acquire();
  CO_ASSIGN_OR_RETURN(
      const auto response,
      co_await ContinueUserCount(shard_, /*may_start_again=*/false, /*should_repair=*/true));
  co_return response.is_finished();
}

Task<Status> UserUsageService::FetchLimitedUsers() {
  co_await shard_.journal_manifest.WaitForFeatureLevel(FeatureLevel::kLevel2);
  const Semaphore::Permit permit = co_await fetch_mutex_.Acquire();
  pb::UserQuotaRequest request;
  request.set_min_epoch(shard_.map().FindShard(shard_.shard_id)->creation_epoch());
  CO_ASSIGN_OR_RETURN(pb::LimitedUsers users, co_await CallPeerShard(shard_, kQuotaAuthorityShard,
                                                                     kGetLimitedUsers, request));
  users.set_rollback_count(GetRollbackCount());
  co_return co_await shard_.store.Execute([&](Transaction& transaction) {
    PutMessage(transaction, kLimitedUsersPartition, "", users);
    transaction.OnCommit([&] { allowances_.SetLimitedUsers(users); });
    return transaction.ReserveOverwriteSpace();
  });
}

Task<> UserUsageService::FetchLimitedUsersUntilSuccess() {
  while (true) {
    const Status status = co_await FetchLimitedUsers();
    if (status) co_return;
    LOG(kWarning, "shard={} cannot fetch the users that have a quota: {}", shard_.shard_id,
        status.error().message);
    co_await shard_.runtime.Sleep(kRetryDelay);
  }
}

uint32_t UserUsageService::GetRollbackCount() const {
  return static_cast<uint32_t>(shard_.journal_manifest.rollback_offsets().size());
}

}  // namespace epochfs
