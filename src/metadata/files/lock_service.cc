#include "metadata/files/lock_service.h"

#include "protocol/metadata_methods.h"

namespace epochfs {
namespace {

constexpr Duration kLockWaitTimeout = 2s;

Task<> WaitForNotification(Runtime& runtime, Condition& condition, TimePoint deadline) {
  co_await runtime.WaitUntil(condition, deadline);
}

}  // namespace

void LockService::RegisterMethods(const ShardRoutes<LockService>& routes) {
  routes.Add(metadata_methods::kSetLock, &LockService::SetLock);
  routes.Add(metadata_methods::kTestLock, &LockService::TestLock);
}

Task<Result<pb::EmptyResponse>> LockService::SetLock(CallContext& call,
                                                     const pb::LockRequest& request) {
  const auto body = [this, &request](Transaction& transaction, RequestContext& context,
                                     pb::EmptyResponse&) -> Status {
    const InodeId inode_id{request.inode()};
    if (request.lock().type() != pb::FileLock::UNLOCK) {
      RETURN_IF_ERROR(inodes_.Load(transaction, inode_id, LockMode::kNone));
    }
    return locks_.SetLock(transaction, context.session, inode_id, request.lock());
  };
  return executor_.ExecuteMutation<pb::EmptyResponse>(call, request.header(), body);
}

Task<Result<pb::TestLockResponse>> LockService::TestLock(CallContext& call,
                                                         const pb::LockRequest& request) {
  const TimePoint deadline = runtime_.GetDeadline(kLockWaitTimeout);
  const auto body = [this, &request, deadline](Transaction& transaction, RequestContext& context,
                                               pb::TestLockResponse& response) -> Status {
    const InodeId inode_id{request.inode()};
    ASSIGN_OR_RETURN(auto conflict, LockTable::FindConflict(transaction, context.instance_id(),
                                                            inode_id, request.lock()));
    if (!conflict) return {};
    if (request.should_wait() && runtime_.GetTime() < deadline) {
      return transaction.RetryAfter(
          WaitForNotification(runtime_, locks_.GetChangeCondition(inode_id), deadline));
    }
    *response.mutable_conflict() = *std::move(conflict);
    return {};
  };
  return executor_.ExecuteQuery<pb::TestLockResponse>(call, request.header(), body);
}

}  // namespace epochfs
