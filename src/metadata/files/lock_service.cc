#include "metadata/files/lock_service.h"

#include "metadata/sessions/session_table.h"
#include "protocol/metadata_methods.h"

namespace epochfs {
namespace {

constexpr Duration kLockWaitTimeout = 2s;
constexpr Duration kReconnectPollInterval = 100ms;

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
      RETURN_IF_ERROR(transaction.ReserveOverwriteSpace());
    }
    return locks_.SetLock(transaction, context.session, inode_id, request.lock());
  };
  return executor_.ExecuteMutation<pb::EmptyResponse>(call, request.header(), body);
}

Task<Result<pb::TestLockResponse>> LockService::TestLock(CallContext& call,
                                                         const pb::LockRequest& request) {
  TimePoint deadline = runtime_.GetDeadline(kLockWaitTimeout);
  std::optional<LockWaits::Poll> poll;
  if (request.should_wait() && request.wait_id() != 0)
    poll.emplace(waits_, call, request, deadline);
  std::vector<LockWaits::Edge> cycle;
  absl::btree_set<InstanceId> confirmed_ids;
  const auto body = [&](Transaction& transaction, RequestContext& context,
                        pb::TestLockResponse& response) -> Status {
    const InodeId inode_id{request.inode()};
    ASSIGN_OR_RETURN(
        const auto conflict,
        LockTable::FindConflict(transaction, context.instance_id(), inode_id, request.lock()));
    if (!conflict) return {};
    const InstanceId holder_id{conflict->instance_id()};
    response.set_is_confirmed(confirmed_ids.contains(holder_id));
    if (poll && !call.is_cancelled) {
      ASSIGN_OR_RETURN(cycle,
                       waits_.FindCycle(transaction, {call.instance_id, request.lock().owner()},
                                        {holder_id, conflict->lock().owner()}));
      if (!cycle.empty()) poll.reset();  // So that no other wait of the cycle fails too.
    }
    if (cycle.empty() && runtime_.GetTime() < deadline) {
      if (request.should_wait()) {
        return transaction.RetryAfter(
            WaitForNotification(runtime_, locks_.GetChangeCondition(inode_id), deadline));
      }
      if (request.should_ask_holder() && !response.is_confirmed())
        return transaction.RetryAfter(QueryHolder(holder_id, inode_id, deadline, confirmed_ids));
    }
    *response.mutable_conflict() = conflict->lock();
    if (holder_id != context.instance_id()) response.mutable_conflict()->clear_pid();
    return {};
  };
  auto response =
      co_await executor_.ExecuteQuery<pb::TestLockResponse>(call, request.header(), body);
  if (!response || cycle.empty()) co_return response;
  if (!co_await waits_.ConfirmCycle(std::move(cycle))) co_return response;
  co_return MakeError(ErrorCode::kDeadlock, "the wait for a lock on inode={} would deadlock",
                      request.inode());
}

Task<> LockService::QueryHolder(InstanceId holder_id, InodeId inode_id, TimePoint deadline,
                                absl::btree_set<InstanceId>& confirmed_ids) {
  const SessionPointer holder = sessions_.FindSession(holder_id);
  if (holder == nullptr || holder->state != SessionState::kConnected) {
    co_await runtime_.Sleep(kReconnectPollInterval);
    co_return;
  }
  if (co_await checks_.QueryHolder(holder->grants, pb::Revocation::UNLOCKS, inode_id, deadline))
    confirmed_ids.insert(holder_id);
}

}  // namespace epochfs
