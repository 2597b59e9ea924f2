#pragma once

#include <set>

#include "metadata/quotas/allowance_authority.h"
#include "shard/shard_router.h"

namespace epochfs {

// The quotas of users. A shard asks for an allowance only for the users in its copy of their list,
// so a quota becomes ACTIVE once every shard has refreshed that copy.
class UserQuotaAuthority : public AllowanceAuthority {
 public:
  explicit UserQuotaAuthority(const ShardContext& shard)
      : AllowanceAuthority(shard, {Table::kQuota, 1}) {}

  static void RegisterMethods(const ShardRoutes<UserQuotaAuthority>& routes);
  // Loads the quotas, and resumes activating and removing them.
  Task<Status> Start();

 private:
  Task<Result<pb::EmptyQuotaResponse>> SetQuota(CallContext& call,
                                                const pb::SetQuotaRequest& request);
  Task<Result<pb::ListUserQuotasResponse>> ListQuotas(CallContext& call,
                                                      const pb::UserQuotaRequest& request);
  Task<Result<pb::LimitedUsers>> GetLimitedUsers(CallContext& call,
                                                 const pb::UserQuotaRequest& request);
  Task<Result<pb::RequestAllowanceResponse>> RequestAllowance(
      CallContext& call, const pb::RequestAllowanceRequest& request);

  // After a chown. If the user is now above the byte limit, it also ends the reservations.
  Task<Status> ApplyIncreasedUsage(uint64_t quota_id);
  Task<> PublishPendingChanges();
  // Makes each of `pending` ACTIVE or erases it, unless it changes meanwhile.
  Task<Status> PublishChanges(QuotaMap pending);

  std::set<uint64_t> omitted_ids_;  // By GetLimitedUsers, since PublishChanges started.
  TaskScope publication_;
};

}  // namespace epochfs
