#include "metadata/files/mount_refresh_service.h"

#include <absl/cleanup/cleanup.h>
#include <sys/stat.h>

#include "metadata/sessions/session_table.h"
#include "protocol/metadata_methods.h"

namespace epochfs {
namespace {

constexpr Duration kGrantPollInterval = 100ms;
constexpr Duration kRetryInterval = kSessionLease;
// Other clients' requests queue behind the answers, so one change has only this many checks in
// flight. A check that takes longer than kMaxWindowDuration no longer counts.
constexpr uint64_t kWindowCheckCount = 64;
constexpr Duration kMaxWindowDuration = 20ms;

// A shard does not know which mounts have a directory or a FIFO open.
bool IsForAllMounts(const pb::Revocation& check) {
  return check.has_attributes() && !S_ISREG(check.attributes().mode());
}

}  // namespace

void MountRefreshService::RegisterMethods(const ShardRoutes<MountRefreshService>& routes) {
  routes.Add(metadata_methods::kRefreshMounts, &MountRefreshService::RefreshMounts);
}

Task<Result<pb::EmptyResponse>> MountRefreshService::RefreshMounts(
    CallContext& call, const pb::RefreshMountsRequest& request) {
  const InodeId inode_id{request.inode()};
  pb::Revocation check;
  check.set_check(pb::Revocation::KERNEL_CACHE);
  check.set_inode(request.inode());
  check.set_should_drop_pages(request.should_drop_pages());
  const auto body = [&](Transaction& transaction, RequestContext&, pb::EmptyResponse&) -> Status {
    if (request.should_send_attributes()) {
      ASSIGN_OR_RETURN(const pb::StoredInode inode, inodes_.Load(transaction, inode_id));
      *check.mutable_attributes() = inode.attributes();
    }
    ReconnectWindow& window = capabilities_.reconnect_window();
    if (IsForAllMounts(check)) {
      if (window.has_mounts() && capabilities_.MayHaveUnknownOpener(inode_id))
        return transaction.RetryAfter(window.WaitForMounts());
    } else if (capabilities_.MayHaveUnknownMount(call.instance_id, inode_id)) {
      return transaction.RetryAfter(window.WaitForMountsWithFile(inode_id));
    }
    return {};
  };
  CO_ASSIGN_OR_RETURN(
      pb::EmptyResponse response,
      co_await executor_.ExecuteQuery<pb::EmptyResponse>(call, request.header(), body));
  Semaphore window(kWindowCheckCount);
  TaskScope checks;
  if (IsForAllMounts(check)) {
    for (const auto& [instance_id, session] : executor_.session_table().sessions()) {
      if (session->grants.is_mount && instance_id != call.instance_id)
        checks.Spawn(RefreshMount(session, check, window));
    }
  } else {
    for (const InstanceId mount_id : capabilities_.ListOtherMounts(call.instance_id, inode_id))
      checks.Spawn(RefreshMount(executor_.session_table().FindSession(mount_id), check, window));
  }
  while (!co_await RunUntil(checks.Join(), runtime_.Sleep(kRetryInterval))) {
    // A deposed server gets no answers. It fails this transaction, so the client retries.
    CO_ASSIGN_OR_RETURN(
        response, co_await executor_.ExecuteQuery<pb::EmptyResponse>(
                      call, request.header(),
                      [](Transaction&, RequestContext&, pb::EmptyResponse&) { return Status(); }));
  }
  co_return response;
}

Task<> MountRefreshService::RefreshMount(SessionPointer session, pb::Revocation check,
                                         Semaphore& window) {
  Semaphore::Permit permit = co_await window.Acquire();
  const GrantKey key{pb::CAPABILITY_OPEN, InodeId{check.inode()}};
  const auto age = session->kernel_check_ages.emplace(session->kernel_check_ages.end());
  const absl::Cleanup remove_age = [&] { session->kernel_check_ages.erase(age); };
  const auto may_be_open = [&] {
    return IsForAllMounts(check) ? session->state == SessionState::kConnected
                                 : capabilities_.FindGrant(session->instance_id(), key) != nullptr;
  };
  Event answered;
  TaskScope queries;
  TimePoint next_query_time = runtime_.GetTime();
  while (!answered.is_set() && may_be_open()) {
    if (runtime_.GetTime() >= next_query_time) {  // A reconnection loses the queued checks.
      next_query_time = runtime_.GetDeadline(kRetryInterval);
      queries.Spawn([&]() -> Task<> {
        if (co_await capabilities_.holder_checks().QueryHolder(session->grants, check,
                                                               TimePoint::max()))
          answered.Set();
      });
    }
    co_await RunUntil(answered.Wait(),
                      runtime_.Sleep(permit ? kMaxWindowDuration : kGrantPollInterval));
    permit.reset();
  }
}

}  // namespace epochfs
