#include "client/files/lock_reclaim.h"

#include <climits>

#include "client/requests.h"
#include "protocol/lock_methods.h"
#include "runtime/for_each.h"

namespace epochfs {
namespace {

constexpr size_t kRequestConcurrency = 256;

// Returns an empty string for an unlinked file, and after an error.
Task<std::string> FindPath(ShardSessions& sessions, InodeId inode_id) {
  std::string path;
  while (inode_id != kRootInodeId) {
    pb::GetLinkRequest request;
    request.set_inode(ToInteger(inode_id));
    const auto reply =
        co_await sessions.GetSession(inode_id).Query(lock_methods::kGetLink, request);
    if (!reply || !reply->message.has_link() || path.size() > PATH_MAX) co_return "";
    path.insert(0, "/" + reply->message.link().name());
    inode_id = InodeId{reply->message.link().parent()};
  }
  co_return path;
}

Task<Status> ReclaimLocks(HeldLocks& locks, HeldLocks::Owner& owner, ShardSessions& sessions,
                          InstanceId instance_id) {
  auto request = MakeInodeRequest<pb::ReclaimLocksRequest>(owner.credentials, owner.key.inode_id);
  for (pb::FileLock& lock : owner.ListLocks()) *request.add_locks() = std::move(lock);
  for (const InstanceId evicted_id : owner.instance_ids)
    request.add_evicted_instance_ids(ToInteger(evicted_id));
  owner.instance_ids.push_back(instance_id);  // The response may be lost in another eviction.
  CO_ASSIGN_OR_RETURN(const auto reply, co_await sessions.GetSession(owner.key.inode_id)
                                            .Mutate(lock_methods::kReclaimLocks, request));
  locks.RecordReclaim(owner, instance_id, /*has_lost_stores=*/reply.message.is_poisoned());
  co_return {};
}

}  // namespace

Task<> ReclaimExpiredLocks(HeldLocks& locks, ShardSessions& sessions, InstanceId instance_id,
                           Condition& decided) {
  std::vector<HeldLocks::OwnerPointer> owners = locks.ListExpiredOwners();
  std::ignore = co_await ForEachConcurrently(
      owners, kRequestConcurrency, [&](const HeldLocks::OwnerPointer& owner) -> Task<Status> {
        const Status status = co_await ReclaimLocks(locks, *owner, sessions, instance_id);
        if (!status) locks.RecordLoss(*owner, status.error().message);
        co_return {};
      });
  decided.NotifyAll();

  owners = locks.ListLostOwners();
  std::ignore = co_await ForEachConcurrently(
      owners, kRequestConcurrency, [&](const HeldLocks::OwnerPointer& owner) -> Task<Status> {
        owner->path = co_await FindPath(sessions, owner->key.inode_id);
        LOG(kError,
            "cannot reclaim {}: {}; opens and changes fail with EIO until it is unlocked or closed",
            DescribeLock(*owner), owner->loss_reason);
        co_return {};
      });
}

}  // namespace epochfs
