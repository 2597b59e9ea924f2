#pragma once

#include <sys/types.h>

#include <string>
#include <vector>

#include "base/units.h"
#include "fuse/names/kernel_node.h"
#include "runtime/task.h"

namespace epochfs::fuse {

// For a notification that a request awaits under an inode lock. Only notifications that need that
// lock and occupy every worker thread, or an outage, can make it take so long.
inline constexpr Duration kWorkerDeadlockTimeout = 30s;

// The calls with which KernelSizes reaches the visible inodes. Each may be cancelled, and then
// continues. `thread_ids` have opened the file.
class InodeChannel {
 public:
  virtual ~InodeChannel() = default;

  // Makes the kernel ignore the replies to its earlier getattr and lookup requests.
  virtual void InvalidateAttributes(KernelNode node) = 0;
  virtual Task<> DropAllPages(KernelNode node) = 0;
  // These three return once they have ended or wait for a page.
  virtual Task<> DropPage(KernelNode node, uint64_t offset) = 0;
  virtual Task<> RaiseSize(KernelNode node, uint64_t size) = 0;
  // Also lowers the size. `path`, which may be empty, leads to the file.
  virtual Task<> RefreshSize(KernelNode node, std::vector<pid_t> thread_ids, std::string path) = 0;
  // Waits until the inode lock of a regular file has been free. Returns false if nothing leads to
  // that file.
  virtual Task<bool> ProbeInodeLock(KernelNode node, std::vector<pid_t> thread_ids) = 0;
};

}  // namespace epochfs::fuse
