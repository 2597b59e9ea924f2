#pragma once

#include "client/client_types.h"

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

 private:
  Task<> DropPages(InodeId inode) override;
  Task<> UpdateAttributes(InodeId inode, std::function<pb::Attributes()> get_attributes) override;

  MountState& mount_;
};

}  // namespace epochfs::fuse
