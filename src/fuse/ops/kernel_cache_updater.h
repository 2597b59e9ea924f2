#pragma once

#include "client/client_types.h"
#include "fuse/names/kernel_node.h"
#include "runtime/pending_operations.h"
#include "runtime/task_scope.h"

namespace epochfs::fuse {

struct MountState;

// Brings the kernel's pages, size and owner of an open file up to date before another client's
// change returns. Mappings, copies, asynchronous reads, appends and fchmod use them without any
// request. See journal/kernel-file-cache.md and journal/bugs/confirmation-after-a-timeout.md.
class KernelCacheUpdater final : private KernelCacheObserver {
 public:
  explicit KernelCacheUpdater(MountState& mount);
  KernelCacheUpdater(const KernelCacheUpdater&) = delete;
  ~KernelCacheUpdater() override;

  // Shards report a new owner only within a session. So once the client has rejoined, this opens
  // those sessions, and updates the owners of the open directories and FIFOs.
  void RecordEviction();
  // Makes the kernel cache the current size and owner, however long that takes. Returns false if it
  // has not, and the file is closed or being resized. See InodeUpdater for
  // `get_attributes`.
  Task<bool> RefreshOpenFile(KernelNode node, KnownAttributesGetter get_attributes = nullptr);
  // The same in the background, once the call that holds the inode lock has ended.
  void StartRefreshAfterCall(KernelNode node);
  // Call after the reply to a hole punch. Its thread zeroes partial pages when it next runs, even
  // if they have been read again with newer bytes.
  void StartDropAfterZeroing(KernelNode node);

 private:
  Task<> WaitForPageReads(InodeId inode) override;
  Task<> DropPages(InodeId inode) override;
  Task<> UpdateAttributes(InodeId inode, KnownAttributesGetter get_attributes) override;
  Task<> UpdateOwner(pb::Attributes attributes) override;
  bool MayHaveOpenDirectoryOrFifo(ShardId shard_id) const override;

  MountState& mount_;
  PendingOperations lock_probes_;  // The keys are node ids.
  TaskScope deferred_refreshes_;
  TaskScope owner_updates_;
};

}  // namespace epochfs::fuse
