#include <sys/file.h>
#include <sys/syscall.h>

#include <limits>

#include "fuse/caller/system_call.h"
#include "fuse/ops/operations.h"

namespace epochfs::fuse {
namespace {

pb::FileLock ToFileLock(const struct flock& range) {
  pb::FileLock lock = MakeWholeFileLock(pb::FileLock::UNLOCK, /*owner=*/0, /*is_flock=*/false);
  if (range.l_type == F_RDLCK) lock.set_type(pb::FileLock::SHARED);
  if (range.l_type == F_WRLCK) lock.set_type(pb::FileLock::EXCLUSIVE);
  lock.set_begin(range.l_start);
  if (range.l_len != 0) lock.set_end(lock.begin() + range.l_len);
  lock.set_pid(range.l_pid);
  return lock;
}

std::unexpected<Error> MakeKilledCallerError() {
  return MakeError(ErrorCode::kInterrupted, "the caller of the lock request was killed");
}

// It fails only after an eviction, which has ended the locks.
Task<> RemoveLocks(Client& client, FileHandle file, uint64_t owner, bool is_flock) {
  std::ignore =
      co_await client.SetLock(file, MakeWholeFileLock(pb::FileLock::UNLOCK, owner, is_flock));
}

// The kernel's id is pinned only until the answer, so this fails for a killed caller.
Task<Result<LockOwners::OwnerPointer>> FindOwner(Request& request, uint64_t kernel_id,
                                                 FileHandle file) {
  MountState& mount = request.mount();
  bool is_description = false;
  if (mount.lock_owners.IsKeptByOtherFiles(kernel_id, file)) {
    const SystemCall call = co_await ReadSystemCallOrUnknown(request, InodeId{});
    const auto command = static_cast<int>(call.arguments[1]);
    is_description = call.number == SYS_fcntl &&
                     (command == F_OFD_GETLK || command == F_OFD_SETLK || command == F_OFD_SETLKW);
    // The kernel has queued the release of a description before it has reused that id.
    if (!call.has_number()) co_await mount.dispatcher.WaitForQueuedReleases();
  }
  if (request.is_answered()) co_return MakeKilledCallerError();
  co_return mount.lock_owners.RecordRequest(kernel_id, file, is_description);
}

// Linux detects deadlocks only among the locks of processes. A FUSE request does not distinguish
// those from the locks of open file descriptions.
Task<bool> IsProcessLockWait(Request& request) {
  const SystemCall call = (co_await ReadSystemCall(request, InodeId{})).value_or(SystemCall());
  co_return call.number == SYS_fcntl&& static_cast<int>(call.arguments[1]) == F_SETLKW;
}

Task<Status> WaitForLockOrInterrupt(Request& request, FileHandle file, const pb::FileLock& lock) {
  uint64_t wait_id = 0;
  if (!lock.is_flock() && co_await IsProcessLockWait(request)) {
    wait_id = 1 + request.mount().runtime.GetRandom(UINT64_MAX);
  }
  const std::optional<Status> status = co_await RunUntil(
      request.client().WaitForLock(file, lock, wait_id), request.WaitForInterrupt());
  co_return status.value_or(MakeError(ErrorCode::kInterrupted, "the lock wait was interrupted"));
}

Task<Status> SetLock(Request& request, InodeId inode, FileHandle file, pb::FileLock lock,
                     bool should_wait) {
  // No later eviction may discard the stores that a lock protected. A shared lock may replace an
  // exclusive one. A failure has sent SIGBUS.
  if (lock.type() != pb::FileLock::EXCLUSIVE)
    std::ignore = co_await request.mount().page_cache.WriteBackStores(inode);
  // A killed caller has its answer, and its flush may already have queued the last unlock.
  while (!request.is_answered()) {
    const Status status = co_await request.client().SetLock(file, lock);
    if (!HasErrorCode(status, ErrorCode::kWouldBlock)) co_return status;
    if (!should_wait) {
      CO_ASSIGN_OR_RETURN(const auto conflict, co_await request.client().TestLock(file, lock));
      if (conflict) co_return status;
      continue;
    }
    // As on Linux, converting a flock lock releases it first, so two upgrades cannot deadlock.
    if (lock.is_flock())
      co_await RemoveLocks(request.client(), file, lock.owner(), /*is_flock=*/true);
    CO_RETURN_IF_ERROR(co_await WaitForLockOrInterrupt(request, file, lock));
  }
  co_return MakeKilledCallerError();
}

Task<Status> SetRangeLock(Request& request, fuse_ino_t inode, fuse_file_info* file_info,
                          struct flock* range, int should_wait) {
  const FileHandle file{file_info->fh};
  pb::FileLock lock = ToFileLock(*range);
  CO_ASSIGN_OR_RETURN(const auto owner, co_await FindOwner(request, file_info->lock_owner, file));
  lock.set_owner(owner->id);
  co_return co_await SetLock(request, InodeId{inode}, file, lock, should_wait != 0);
}

Task<Status> SetFlockLock(Request& request, fuse_ino_t inode, fuse_file_info* file_info,
                          int operation) {
  // The kernel may reuse lock_owner for another file before it sends this file's release.
  pb::FileLock lock = MakeWholeFileLock(pb::FileLock::UNLOCK, file_info->fh, /*is_flock=*/true);
  lock.set_pid(request.thread_id());
  if ((operation & LOCK_SH) != 0) lock.set_type(pb::FileLock::SHARED);
  if ((operation & LOCK_EX) != 0) lock.set_type(pb::FileLock::EXCLUSIVE);
  return SetLock(request, InodeId{inode}, FileHandle{file_info->fh}, lock,
                 (operation & LOCK_NB) == 0);
}

Task<Status> TestRangeLock(Request& request, fuse_ino_t /*inode*/, fuse_file_info* file_info,
                           struct flock* range) {
  const FileHandle file{file_info->fh};
  pb::FileLock lock = ToFileLock(*range);
  CO_ASSIGN_OR_RETURN(const auto owner, co_await FindOwner(request, file_info->lock_owner, file));
  lock.set_owner(owner->id);
  CO_ASSIGN_OR_RETURN(const std::optional<pb::FileLock> conflict,
                      co_await request.client().TestLock(file, lock));
  struct flock result{};
  result.l_type = F_UNLCK;
  if (conflict) {
    result.l_type = conflict->type() == pb::FileLock::SHARED ? F_RDLCK : F_WRLCK;
    result.l_start = conflict->begin();
    result.l_len = std::in_range<off_t>(conflict->end()) ? conflict->end() - conflict->begin() : 0;
    result.l_pid = conflict->pid();
  }
  request.Reply(fuse_reply_lock, &result);
  co_return {};
}

// Closing any descriptor of a file removes the process's range locks on it. Client::Close
// removes flock and F_OFD_SETLK locks.
Task<Status> FlushFile(Request& request, fuse_ino_t /*inode*/, fuse_file_info* file_info) {
  const FileHandle file{file_info->fh};
  const uint64_t kernel_id = file_info->lock_owner;
  MountState& mount = request.mount();
  mount.flushed_files.insert(file);
  request.AllowThreadedReply();
  // A killed caller's unlock is queued before its exit, and waits in the client for the writeback.
  PendingOperations::Guard writeback;
  request.SetAbandonmentHandler([&] {
    if (const auto owner = mount.lock_owners.RecordFlush(kernel_id, file)) {
      writeback = mount.client.RecordAbandonedMutation();
      mount.requests.Spawn(RemoveLocks(mount.client, file, owner->id, /*is_flock=*/false));
    }
    return true;
  });
  const Status status = co_await mount.page_cache.SyncFile(file);
  request.SetAbandonmentHandler(nullptr);
  if (request.is_answered()) co_return status;
  if (const auto owner = mount.lock_owners.RecordFlush(kernel_id, file))
    co_await RemoveLocks(mount.client, file, owner->id, /*is_flock=*/false);
  co_return status;
}

}  // namespace

void BindLockOperations(fuse_lowlevel_ops& operations) {
  BindHandler<SetRangeLock>(operations.setlk, "setlk");
  BindHandler<TestRangeLock>(operations.getlk, "getlk");
  BindHandler<SetFlockLock>(operations.flock, "flock");
  BindHandler<FlushFile>(operations.flush, "flush");
}

}  // namespace epochfs::fuse
