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
  // The scan can block on a process that waits for this mount, until the connection has ended.
  constexpr Duration kScanTimeout = 20s;
  const auto users = co_await mount.runtime.RunWithTimeout(
      ComputeOnWorker(mount.runtime, std::bind_front(FindFileUsers, mount.device, flushed_inodes)),
      kScanTimeout);
  for (const InodeId inode : flushed_inodes) {
    if (!users || users->contains(inode)) mount.client.RecordInterruptedWriter(inode);
  }
}

}  // namespace epochfs::fuse
