#include "metadata/files/mount_refresh_service.h"

#include "metadata/sessions/session_table.h"
#include "protocol/metadata_methods.h"

namespace epochfs {
namespace {

constexpr Duration kGrantPollInterval = 100ms;
// A dead mount loses its grants sooner. This is for one that can send but not receive, whose lease
// has ended by then.
constexpr Duration kAnswerTimeout = 2 * kSessionLease;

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
    if (capabilities_.has_unknown_holders())
      return transaction.RetryAfter(capabilities_.WaitForReconnectWindow());
    if (!request.should_send_attributes()) return {};
    ASSIGN_OR_RETURN(const pb::StoredInode inode, inodes_.Load(transaction, inode_id));
    *check.mutable_attributes() = inode.attributes();
    return {};
  };
  CO_ASSIGN_OR_RETURN(
      pb::EmptyResponse response,
      co_await executor_.ExecuteQuery<pb::EmptyResponse>(call, request.header(), body));
  bool is_answered = true;
  TaskScope checks;
  for (const InstanceId mount_id : capabilities_.ListOtherMounts(call.instance_id, inode_id))
    checks.Spawn(RefreshMount(mount_id, check, is_answered));
  co_await checks.Join();
  if (is_answered) co_return response;
  // A deposed server gets no answers either. It fails this transaction, so the client retries.
  co_return co_await executor_.ExecuteQuery<pb::EmptyResponse>(
      call, request.header(),
      [](Transaction&, RequestContext&, pb::EmptyResponse&) { return Status(); });
}

Task<> MountRefreshService::RefreshMount(InstanceId mount_id, pb::Revocation check,
                                         bool& is_answered) {
  const GrantKey key{pb::CAPABILITY_OPEN, InodeId{check.inode()}};
  const auto wait_for_close = [&]() -> Task<> {
    while (capabilities_.FindGrant(mount_id, key) != nullptr)
      co_await runtime_.Sleep(kGrantPollInterval);
  };
  const HeldGrant* const grant = capabilities_.FindGrant(mount_id, key);
  if (grant == nullptr) co_return;
  const std::optional<bool> has_answer =
      co_await RunUntil(capabilities_.holder_checks().QueryHolder(
                            *grant->holder, std::move(check), runtime_.GetDeadline(kAnswerTimeout)),
                        wait_for_close());
  is_answered &= has_answer.value_or(false);
}

}  // namespace epochfs
