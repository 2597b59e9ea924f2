#include "client/files/file_locks.h"

#include <vector>

#include "client/requests.h"

namespace epochfs {
namespace {

// A busy mount's queue may never be empty. It is FIFO, and the mount reads up to 256 requests per
// event loop iteration and starts the releases among them at once.
constexpr int kMaxDrainIterationCount = 512;

}  // namespace

Task<Status> SetFileLock(ShardSessions& sessions, AbandonedMutations& abandoned_mutations,
                         std::shared_ptr<OpenFile> file, pb::FileLock lock) {
  CachedInode& inode = file->inode();
  const std::pair owner(lock.owner(), lock.is_flock());
  if (lock.type() != pb::FileLock::UNLOCK) {
    inode.lock_owners[owner] = file.get();
  } else if (!inode.lock_owners.contains(owner)) {
    co_return {};
  } else if (lock.begin() == 0 && lock.end() >= INT64_MAX) {
    inode.lock_owners.erase(owner);
    lock.set_end(UINT64_MAX);  // No range beyond the largest offset may outlast the entry.
  }
  Task<> earlier_mutations = abandoned_mutations.WaitForEarlier();
  const Semaphore::Permit permit = co_await inode.lock_mutex.Acquire();
  if (lock.type() != pb::FileLock::EXCLUSIVE) co_await std::move(earlier_mutations);
  auto request = MakeInodeRequest<pb::LockRequest>(file->opener(), inode.id);
  *request.mutable_lock() = lock;
  CO_RETURN_IF_ERROR(
      co_await sessions.GetSession(inode.id).Mutate(metadata_methods::kSetLock, request));
  co_return {};
}

void StartLockRemoval(ShardSessions& sessions, AbandonedMutations& abandoned_mutations,
                      const std::shared_ptr<OpenFile>& file, TaskScope& scope) {
  std::vector<pb::FileLock> unlocks;
  for (const auto& [owner, owner_file] : file->inode().lock_owners) {
    if (owner_file == file.get())
      unlocks.push_back(MakeWholeFileLock(pb::FileLock::UNLOCK, owner.first, owner.second));
  }
  for (const pb::FileLock& unlock : unlocks) {
    scope.Spawn([&sessions, &abandoned_mutations, file, unlock]() -> Task<> {
      // It fails only after an eviction, which has removed the locks.
      std::ignore = co_await SetFileLock(sessions, abandoned_mutations, file, unlock);
    });
  }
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

Task<> WaitForUnlocks(Runtime& runtime, const ClientOptions& options, InodeReference inode) {
  for (int iteration = 0; iteration < kMaxDrainIterationCount; ++iteration) {
    if (!options.has_queued_requests || !options.has_queued_requests()) break;
    co_await runtime.Sleep(0s);
  }
  (co_await inode->lock_mutex.Acquire()).reset();
}

}  // namespace epochfs
