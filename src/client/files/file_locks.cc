#include "client/files/file_locks.h"

#include "client/instance_supervisor.h"
#include "client/requests.h"

namespace epochfs {
namespace {

// A busy mount's queue may never be empty. It is FIFO, and the mount reads up to 256 requests per
// event loop iteration and starts the releases among them at once.
constexpr int kMaxDrainIterationCount = 512;

Task<Status> SendLockRequest(ClientInstance& instance, HeldLocks::Owner& owner, pb::FileLock lock) {
  const Status status = co_await SendLockChange(instance.sessions(), owner, lock);
  instance.retained_locks().RecordResponse(owner, lock, status);
  CO_RETURN_IF_ERROR(status);
  // Within the instance's task, so that no eviction separates the grant from its record.
  if (lock.type() != pb::FileLock::UNLOCK)
    HeldLocks::RecordGrant(owner, lock, instance.context().rpc.instance_id());
  co_return {};
}

Task<Status> AcquireLock(InstanceSupervisor& supervisor, HeldLocks::Owner& owner, FileHandle handle,
                         const pb::FileLock& lock) {
  CO_RETURN_IF_ERROR(supervisor.held_locks().RecordRequest(owner));
  const Status status =
      co_await supervisor.RunFileMutation([&](ClientInstance& instance) -> Task<Status> {
        CO_RETURN_IF_ERROR(supervisor.FindFile(handle));
        co_return co_await SendLockRequest(instance, owner, lock);
      });
  if (owner.ranges.empty()) owner.record_guard.reset();
  co_return status;
}

Task<Status> ReleaseLock(InstanceSupervisor& supervisor, HeldLocks::Owner& owner,
                         const pb::FileLock& unlock) {
  const Status reclaim_status = co_await supervisor.WaitForReclaims();
  HeldLocks::Ranges earlier_ranges = owner.ranges;
  supervisor.held_locks().RecordUnlock(owner, unlock);
  CO_RETURN_IF_ERROR(reclaim_status);
  co_return co_await supervisor.RunFileMutation([&](ClientInstance& instance) -> Task<Status> {
    const Status status = co_await SendLockRequest(instance, owner, unlock);
    // The shard has refused to split a range.
    if (HasErrorCode(status, ErrorCode::kTooManyLocks)) owner.ranges = std::move(earlier_ranges);
    co_return status;
  });
}

// Returns false if the shard must get `lock`.
bool TryChangeLocally(InstanceSupervisor& supervisor, const HeldLocks::OwnerPointer& owner,
                      FileHandle handle, const pb::FileLock& lock) {
  if (!supervisor.options().should_retain_locks || !supervisor.IsInstanceUsable() ||
      !supervisor.FindFile(handle)) {
    return false;
  }
  ClientInstance& instance = supervisor.instance();
  HeldLocks& locks = supervisor.held_locks();
  const bool is_unlock = lock.type() == pb::FileLock::UNLOCK;
  // Level 2 has no client that takes a conflict as final without asking its holder. With a page
  // grant, a retained range would make an eviction poison the file.
  if (instance.context().map_follower.map().feature_level() < FeatureLevel::kLevel2 ||
      instance.file_writer().ExcludesOtherPages(owner->key.inode_id) ||
      !instance.retained_locks().TryOmitRequest(owner, lock) ||
      (!is_unlock && !locks.RecordRequest(*owner))) {
    return false;
  }
  if (is_unlock) {
    locks.RecordUnlock(*owner, lock);
  } else {
    HeldLocks::RecordGrant(*owner, lock, instance.context().rpc.instance_id());
  }
  return true;
}

}  // namespace

Task<Status> SendLockChange(ShardSessions& sessions, const HeldLocks::Owner& owner,
                            const pb::FileLock& lock) {
  const InodeId inode_id = owner.key.inode_id;
  auto request = MakeInodeRequest<pb::LockRequest>(owner.credentials, inode_id);
  *request.mutable_lock() = lock;
  CO_RETURN_IF_ERROR(
      co_await sessions.GetSession(inode_id).Mutate(metadata_methods::kSetLock, request));
  co_return {};
}

Task<Status> SetFileLock(InstanceSupervisor& supervisor, FileHandle handle, pb::FileLock lock) {
  CO_ASSIGN_OR_RETURN(const InodeId inode_id, supervisor.FindInodeId(handle));
  const HeldLocks::Key key{inode_id, lock.owner(), lock.is_flock()};
  const bool is_unlock = lock.type() == pb::FileLock::UNLOCK;
  HeldLocks::OwnerPointer owner;
  if (is_unlock) {
    owner = supervisor.held_locks().FindOwner(key);
    if (!owner || owner->handle == FileHandle{}) {
      CO_RETURN_IF_ERROR(supervisor.FindFile(handle));
      co_return {};
    }
    if (lock.begin() == 0 && lock.end() > INT64_MAX) {
      owner->handle = {};
      lock.set_end(UINT64_MAX);  // No range beyond the largest offset may outlast the owner.
    }
  } else {
    CO_ASSIGN_OR_RETURN(const std::shared_ptr<OpenFile> file, supervisor.FindFile(handle));
    owner = supervisor.held_locks().FindOrAddOwner(key);
    owner->handle = handle;
    owner->credentials = file->opener();
    if (lock.pid() == 0) lock.set_pid(supervisor.options().process_id);
  }
  Task<> earlier_mutations = supervisor.abandoned_mutations().WaitForEarlier(handle);
  const Semaphore::Permit permit = co_await owner->file_mutex->Acquire();
  if (lock.type() != pb::FileLock::EXCLUSIVE) co_await std::move(earlier_mutations);
  if (TryChangeLocally(supervisor, owner, handle, lock)) co_return {};
  if (!is_unlock) co_return co_await AcquireLock(supervisor, *owner, handle, lock);
  CO_RETURN_IF_ERROR(co_await ReleaseLock(supervisor, *owner, lock));
  if (owner->is_intact || !HasErrorCode(supervisor.FindFile(handle), ErrorCode::kIo)) co_return {};
  co_return MakeError(ErrorCode::kIo, "an eviction has ended {} before its unlock",
                      DescribeLock(*owner));
}

Task<Result<std::optional<pb::FileLock>>> FindLockConflict(ShardSessions& sessions,
                                                           std::shared_ptr<OpenFile> file,
                                                           pb::FileLock lock, bool should_wait,
                                                           uint64_t wait_id) {
  const InodeId inode_id = file->inode().id;
  auto request = MakeInodeRequest<pb::LockRequest>(file->opener(), inode_id);
  *request.mutable_lock() = std::move(lock);
  request.set_should_wait(should_wait);
  request.set_should_ask_holder(!should_wait);
  request.set_wait_id(wait_id);
  for (;; request.set_poll_index(request.poll_index() + 1)) {
    CO_ASSIGN_OR_RETURN(const auto reply, co_await sessions.GetSession(inode_id).Query(
                                              metadata_methods::kTestLock, request));
    if (!reply.message.has_conflict()) co_return std::nullopt;
    if (reply.message.is_confirmed()) co_return reply.message.conflict();
  }
}

Task<Status> WaitForLockRelease(ClientInstance& instance, std::shared_ptr<OpenFile> file,
                                pb::FileLock lock, uint64_t wait_id) {
  const std::shared_ptr<void> suspension = co_await instance.retained_locks().SuspendRetention();
  CO_RETURN_IF_ERROR(co_await FindLockConflict(instance.sessions(), std::move(file),
                                               std::move(lock), /*should_wait=*/true, wait_id));
  co_return {};
}

Task<> WaitForUnlocks(Runtime& runtime, const ClientOptions& options, const HeldLocks& locks,
                      InodeId inode_id) {
  if (options.wait_for_queued_requests) co_await options.wait_for_queued_requests();
  for (int iteration = 0; iteration < kMaxDrainIterationCount; ++iteration) {
    if (!options.has_queued_requests || !options.has_queued_requests()) break;
    co_await runtime.Sleep(0s);
  }
  if (const std::shared_ptr<Semaphore> mutex = locks.FindFileMutex(inode_id))
    (co_await mutex->Acquire()).reset();
}

}  // namespace epochfs
