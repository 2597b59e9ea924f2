#include "fuse/ops/interrupted_writers.h"

#include "fuse/locks/file_users.h"

namespace epochfs::fuse {

// An unmount discards the releases that are still queued, but every close waits for its flush. A
// flush can also be that of a duplicate, so it counts only if no process has the file any more.
Task<> RecordInterruptedWriters(MountState& mount) {
  std::set<InodeId> flushed_inodes;
  for (const auto& [inode, handle] : mount.file_nodes.ListWritableHandles()) {
    if (mount.flushed_files.contains(handle)) {
      flushed_inodes.insert(inode);
    } else {
      mount.client.RecordInterruptedWriter(inode);
    }
  }
  if (flushed_inodes.empty()) co_return;
  const auto users = co_await ComputeOnWorker(
      mount.runtime, std::bind_front(FindFileUsers, mount.device, std::move(flushed_inodes)));
  for (const auto& [inode, user] : users) mount.client.RecordInterruptedWriter(inode);
}

}  // namespace epochfs::fuse
