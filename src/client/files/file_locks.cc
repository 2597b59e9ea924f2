#include "client/files/file_locks.h"

#include "client/requests.h"

namespace epochfs {

Task<Status> SetFileLock(ShardSessions& sessions, std::shared_ptr<OpenFile> file,
                         pb::FileLock lock) {
  CachedInode& inode = file->inode();
  const std::pair owner(lock.owner(), lock.is_flock());
  const bool is_unlock = lock.type() == pb::FileLock::UNLOCK;
  if (is_unlock && !inode.lock_owners.contains(owner)) co_return {};
  // One request at a time, so that lock_owners follows the order in which the shard applies them.
  const Semaphore::Permit permit = co_await inode.lock_mutex.Acquire();
  auto request = MakeInodeRequest<pb::LockRequest>(file->opener(), inode.id);
  *request.mutable_lock() = lock;
  if (!is_unlock) inode.lock_owners.insert(owner);
  CO_RETURN_IF_ERROR(
      co_await sessions.GetSession(inode.id).Mutate(metadata_methods::kSetLock, request));
  if (is_unlock && lock.begin() == 0 && lock.end() >= INT64_MAX) inode.lock_owners.erase(owner);
  co_return {};
}

Task<Result<std::optional<pb::FileLock>>> FindLockConflict(ShardSessions& sessions,
                                                           std::shared_ptr<OpenFile> file,
                                                           pb::FileLock lock, bool should_wait) {
  const InodeId inode_id = file->inode().id;
  auto request = MakeInodeRequest<pb::LockRequest>(file->opener(), inode_id);
  *request.mutable_lock() = std::move(lock);
  request.set_should_wait(should_wait);
  while (true) {
    CO_ASSIGN_OR_RETURN(const auto reply, co_await sessions.GetSession(inode_id).Query(
                                              metadata_methods::kTestLock, request));
    if (!reply.message.has_conflict()) co_return std::nullopt;
    if (!should_wait) co_return reply.message.conflict();
  }
}

}  // namespace epochfs
