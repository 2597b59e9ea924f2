#pragma once

#include <map>
#include <memory>

#include "client/client_types.h"
#include "runtime/sync.h"

namespace epochfs::fuse {

struct MountState;

// Brings the kernel's pages, size and owner of an open file up to date before another client's
// change returns. Mappings, copies, asynchronous reads, appends and fchmod use them without any
// request. See journal/kernel-file-cache.md.
class KernelCacheUpdater final : private KernelCacheObserver {
 public:
  explicit KernelCacheUpdater(MountState& mount);
  KernelCacheUpdater(const KernelCacheUpdater&) = delete;
  ~KernelCacheUpdater() override;

  // Hold the result until the reply to a read into the page cache.
  std::shared_ptr<void> BeginPageRead(InodeId inode);

 private:
  Task<> WaitForPageReads(InodeId inode) override;
  Task<> DropPages(InodeId inode) override;
  Task<> UpdateAttributes(InodeId inode, std::function<pb::Attributes()> get_attributes) override;

  MountState& mount_;
  std::multimap<InodeId, std::shared_ptr<Event>> page_reads_;  // Each is set at its end.
};

}  // namespace epochfs::fuse
