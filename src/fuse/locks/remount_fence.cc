#include "fuse/locks/remount_fence.h"

#include <sys/stat.h>
#include <sys/vfs.h>

#include <filesystem>

#include "base/log.h"
#include "fuse/locks/file_users.h"
#include "proto/map_service.pb.h"

namespace epochfs::fuse {
namespace {

constexpr const char* kRecordDirectory = "/run/epochfs-locks";
constexpr Duration kUpdateInterval = 100ms;

// Returns 0 if the kernel has no namespaces.
uint64_t ReadMountNamespaceId() {
  struct stat mount_namespace{};
  stat("/proc/self/ns/mnt", &mount_namespace);
  return mount_namespace.st_ino;
}

// Another file system can have the device number of an ended mount, and the same inode numbers.
bool IsOnWorkingFileSystem(const FileUser& user) {
  struct statfs file_system{};
  return statfs(user.link_path.c_str(), &file_system) == 0;
}

}  // namespace

struct RemountFence::Predecessor {
  struct Holder {
    FileUser user;
    std::string file_path;
  };

  // Removes the locks that have no holder any more. Blocks.
  void UpdateHolders() {
    if (holders.empty()) return;
    const bool is_running = record.IsMountRunning();
    // A running mount removes its released locks.
    if (const auto inodes = record.ReadInodes())
      std::erase_if(holders, [&](const auto& entry) { return !inodes->contains(entry.first); });
    std::set<InodeId> unresolved_inodes;
    for (const auto& [inode, holder] : holders) {
      if (!IsUsingFile(holder.user, record.device(), inode)) unresolved_inodes.insert(inode);
    }
    for (const InodeId inode : unresolved_inodes) holders.erase(inode);
    for (const auto& [inode, user] : FindFileUsers(record.device(), unresolved_inodes)) {
      if (!is_running && IsOnWorkingFileSystem(user)) continue;
      std::error_code error;
      holders[inode] = {user, std::filesystem::read_symlink(user.link_path, error)};
      LOG(kError,
          "pid={} may rely on an earlier mount's lock on path={:?} inode={}; opens and changes "
          "fail with EIO until it closes that file",
          user.process_id, holders[inode].file_path, inode);
    }
    if (holders.empty() && !is_running) record.Delete();
  }

  PredecessorRecord record;
  std::map<InodeId, Holder> holders;  // Inodes are only removed, so a fence never starts again.
};

Task<Status> RemountFence::Start(std::string mount_point, dev_t device) {
  if (const Status status = OpenRecords({mount_point, device, ReadMountNamespaceId()}); !status) {
    co_return MakeError(status.error().code, "a mount needs a writable {} to record its locks: {}",
                        kRecordDirectory, status.error().message);
  }
  client_.SetLockRecorder(std::bind_front(&LockRecord::AddInode, record_.get()));
  if (predecessors_.empty() || !co_await UpdateFence()) co_return {};
  updates_.Spawn([this]() -> Task<> {
    do {
      co_await runtime_.Sleep(kUpdateInterval);
    } while (co_await UpdateFence());
    LOG(kWarning, "no process relies on an earlier mount's lock; opens and changes work again");
  });
  co_return {};
}

// The new record comes last, so two mounts that start at once cannot both succeed the other.
Status RemountFence::OpenRecords(const MountIdentity& mount) {
  ASSIGN_OR_RETURN(auto records, PredecessorRecord::OpenAll(kRecordDirectory, mount));
  for (PredecessorRecord& record : records) {
    ASSIGN_OR_RETURN(const std::set<InodeId> inodes, record.ReadInodes());
    predecessors_.push_back(std::make_shared<Predecessor>(std::move(record)));
    for (const InodeId inode : inodes) predecessors_.back()->holders.try_emplace(inode);
  }
  ASSIGN_OR_RETURN(record_, LockRecord::Create(kRecordDirectory, mount));
  return {};
}

Task<bool> RemountFence::UpdateFence() {
  co_await runtime_.RunOnWorker([predecessors = predecessors_] {
    for (const auto& predecessor : predecessors) predecessor->UpdateHolders();
  });
  std::vector<pb::LostLock> locks;
  for (const auto& predecessor : predecessors_) {
    for (const auto& [inode, holder] : predecessor->holders) {
      pb::LostLock& lock = locks.emplace_back();
      lock.set_inode(ToInteger(inode));
      lock.set_path(holder.file_path);
      lock.set_process_id(holder.user.process_id);
    }
  }
  const bool is_fenced = !locks.empty();
  client_.SetInheritedLocks(std::move(locks));
  co_return is_fenced;
}

}  // namespace epochfs::fuse
