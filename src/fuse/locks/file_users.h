// Finds the processes that have given files open or mapped, from /proc. Thread-safe.
#pragma once

#include <sys/types.h>

#include <map>
#include <set>
#include <string>

#include "base/ids.h"

namespace epochfs::fuse {

struct FileUser {
  pid_t process_id = 0;
  std::string link_path;  // Of the descriptor or the mapping, in /proc.
};

// Returns one user of each of the `inodes` of `device` that has any, other than this process. Sends
// no request to a file system, but blocks while a process holds its address space lock.
std::map<InodeId, FileUser> FindFileUsers(dev_t device, std::set<InodeId> inodes);

bool IsUsingFile(const FileUser& user, dev_t device, InodeId inode);

}  // namespace epochfs::fuse
