#include "metadata/locks/lock_service.h"

#include "metadata/locks/poisoned_files.h"
#include "protocol/lock_methods.h"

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
  routes.Add(lock_methods::kReclaimLocks, &LockService::ReclaimLocks);
  routes.Add(lock_methods::kGetLink, &LockService::GetLink);
}

Task<Result<pb::EmptyResponse>> LockService::SetLock(CallContext& call,
                                                     const pb::LockRequest& request) {
  const auto body = [this, &request](Transaction& transaction, RequestContext& context,
                                     pb::EmptyResponse&) -> Status {
    const InodeId inode_id{request.inode()};
    if (request.lock().type() != pb::FileLock::UNLOCK) {
      ASSIGN_OR_RETURN(const auto inode, inodes_.Load(transaction, inode_id, LockMode::kNone));
      RETURN_IF_ERROR(CheckNotPoisoned(inode));
      RETURN_IF_ERROR(transaction.ReserveOverwriteSpace());
      transaction.OnCommit([this, inode_id] { offers_.RemoveOffers(inode_id); });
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
  CloseChecks close_checks(runtime_, sessions_, checks_);
  const auto body = [&](Transaction& transaction, RequestContext& context,
                        pb::TestLockResponse& response) -> Status {
    const InodeId inode_id{request.inode()};
    ASSIGN_OR_RETURN(const auto conflict,
                     locks_.TestLock(transaction, context.instance_id(), inode_id, request.lock()));
    if (!conflict && !request.should_wait()) return {};
    if (!conflict) return OfferLock(transaction, call, request, deadline, response);
    const InstanceId holder_id{conflict->instance_id()};
    response.set_is_confirmed(close_checks.HasAnswered(holder_id));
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
        return transaction.RetryAfter(close_checks.QueryHolder(holder_id, inode_id, deadline));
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

Status LockService::OfferLock(Transaction& transaction, const CallContext& call,
                              const pb::LockRequest& request, TimePoint deadline,
                              pb::TestLockResponse& response) {
  if (call.is_cancelled) return {};
  const InodeId inode_id{request.inode()};
  ASSIGN_OR_RETURN(HeldLock requested, MakeHeldLock(call.instance_id, request.lock()));
  if (const std::optional<TimePoint> expiry_time = offers_.FindConflict(inode_id, requested)) {
    if (runtime_.GetTime() >= deadline) {
      *response.mutable_conflict() = request.lock();  // Unconfirmed, so the client polls again.
      return {};
    }
    return transaction.RetryAfter(WaitForNotification(runtime_, locks_.GetChangeCondition(inode_id),
                                                      std::min(*expiry_time, deadline)));
  }
  transaction.OnCommit([this, inode_id, requested = std::move(requested)] {
    offers_.AddOffer(inode_id, requested);
  });
  return {};
}

Task<Result<pb::ReclaimLocksResponse>> LockService::ReclaimLocks(
    CallContext& call, const pb::ReclaimLocksRequest& request) {
  const InodeId inode_id{request.inode()};
  const TimePoint deadline = runtime_.GetDeadline(kLockWaitTimeout);
  const auto body = [&](Transaction& transaction, RequestContext& context,
                        pb::ReclaimLocksResponse& response) -> Status {
    // The file may have been deleted when the eviction closed it.
    ASSIGN_OR_RETURN(const auto inode, inodes_.Find(transaction, inode_id, LockMode::kNone));
    response.set_is_poisoned(inode && inode->is_poisoned());
    const Status status = locks_.ReclaimLocks(transaction, context.session, request);
    if (!HasErrorCode(status, ErrorCode::kBusy)) return status;
    if (runtime_.GetTime() >= deadline)  // The client repeats the request.
      return MakeError(ErrorCode::kUnavailable, "{}", status.error().message);
    return transaction.RetryAfter(
        WaitForNotification(runtime_, locks_.GetChangeCondition(inode_id), deadline));
  };
  co_return co_await executor_.ExecuteMutation<pb::ReclaimLocksResponse>(call, request.header(),
                                                                         body);
}

Task<Result<pb::GetLinkResponse>> LockService::GetLink(CallContext& call,
                                                       const pb::GetLinkRequest& request) {
  const auto body = [this, &request](Transaction& transaction, RequestContext&,
                                     pb::GetLinkResponse& response) -> Status {
    ASSIGN_OR_RETURN(const auto inode, inodes_.Load(transaction, InodeId{request.inode()}));
    if (!inode.link().name().empty()) *response.mutable_link() = inode.link();
    return {};
  };
  return executor_.ExecuteQuery<pb::GetLinkResponse>(call, request.header(), body);
}

}  // namespace epochfs
