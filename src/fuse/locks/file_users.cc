#include "fuse/locks/file_users.h"

#include <fmt/format.h>
#include <linux/kcmp.h>
#include <sys/syscall.h>
#include <sys/sysmacros.h>
#include <unistd.h>

#include "fuse/caller/descriptor_limit.h"
#include "fuse/caller/process_mappings.h"

namespace epochfs::fuse {
namespace {

// A scan can miss a descriptor that moves to a new child or to another number at that moment.
constexpr int kScanCount = 2;

// A thread can have a descriptor table of its own, and an exited main thread has none.
std::vector<std::string> ListLinkDirectories(pid_t process_id, dev_t device) {
  std::vector<std::string> directories;
  pid_t listed_thread_id = 0;
  for (const pid_t thread_id : ListThreadIds(process_id)) {
    if (syscall(SYS_kcmp, listed_thread_id, thread_id, KCMP_FILES, 0, 0) == 0) continue;
    listed_thread_id = thread_id;
    directories.push_back(fmt::format("/proc/{}/fd", thread_id));
  }
  // A mapping keeps the locks of its open file description.
  const Result<std::string> maps = ReadProcFile(fmt::format("/proc/{}/maps", process_id));
  if (!maps || maps->contains(fmt::format(" {:02x}:{:02x} ", major(device), minor(device))))
    directories.push_back(fmt::format("/proc/{}/map_files", process_id));
  return directories;
}

}  // namespace

std::map<InodeId, FileUser> FindFileUsers(dev_t device, std::set<InodeId> inodes) {
  std::map<InodeId, FileUser> users;
  for (int scan_index = 0; scan_index < kScanCount; ++scan_index) {
    for (const pid_t process_id : ListProcessIds()) {
      if (inodes.empty()) return users;
      if (process_id == getpid()) continue;
      for (const std::string& directory : ListLinkDirectories(process_id, device)) {
        for (const std::filesystem::path& path : ListProcEntries(directory)) {
          const Result<FileIdentity> file = ReadFileIdentity(path);
          if (file && file->device == device && inodes.erase(InodeId{file->inode_number}) > 0)
            users[InodeId{file->inode_number}] = {.process_id = process_id, .link_path = path};
        }
      }
    }
  }
  return users;
}

bool IsUsingFile(const FileUser& user, dev_t device, InodeId inode) {
  const Result<FileIdentity> file = ReadFileIdentity(user.link_path);
  return file && file->device == device && InodeId{file->inode_number} == inode;
}

}  // namespace epochfs::fuse
