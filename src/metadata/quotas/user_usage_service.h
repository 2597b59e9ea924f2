#pragma once

#include "metadata/allowances/allowance_table.h"
#include "metadata/tables/prepared_locks.h"
#include "shard/shard_router.h"

namespace epochfs {

// Serves one shard's usage by user, and keeps its copy of the list of users that have a quota.
class UserUsageService {
 public:
  UserUsageService(const ShardContext& shard, PreparedLocks& locks, AllowanceTable& allowances)
      : shard_(shard), locks_(locks), allowances_(allowances) {}

  static void RegisterMethods(const ShardRoutes<UserUsageService>& routes);
  // Loads the list, and resumes the first count of the usage.
  Task<Status> Start();

 private:
  Task<Result<pb::ListUserUsageResponse>> ListUsage(CallContext& call,
                                                    const pb::ListUserUsageRequest& request);
  Task<Result<pb::VerifyUserUsageResponse>> VerifyUsage(CallContext& call,
                                                        const pb::VerifyUserUsageRequest& request);
  Task<Result<pb::EmptyQuotaResponse>> RefreshLimitedUsers(CallContext& call,
                                                           const pb::UserQuotaRequest& request);

  Task<Result<bool>> ContinueFirstCount();
  Task<Status> FetchLimitedUsers();
  Task<> FetchLimitedUsersUntilSuccess();
  uint32_t GetRollbackCount() const;

  const ShardContext& shard_;
  PreparedLocks& locks_;
  AllowanceTable& allowances_;
  Semaphore count_mutex_{1};
  Semaphore fetch_mutex_{1};  // Keeps an older list from replacing a newer one.
  TaskScope tasks_;
};

}  // namespace epochfs
