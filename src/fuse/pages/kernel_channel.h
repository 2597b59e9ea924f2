// The calls with which PageCache reaches the kernel. Each may be cancelled, and then continues.
#pragma once

#include <absl/container/flat_hash_set.h>
#include <sys/types.h>

#include <functional>
#include <memory>
#include <optional>
#include <vector>

#include "fuse/names/kernel_node.h"
#include "fuse/pages/page_watch.h"

namespace epochfs::fuse {

// An inode of the hidden connection, which has the mapped pages of one node. No program can name
// it, and its size is fixed, so the kernel never zeroes or truncates its pages.
class HiddenInode {
 public:
  // References to cached pages. They show every later store to those pages, also after the kernel
  // has dropped them. The kernel cannot reclaim a referenced page.
  struct References {
    size_t size = 0;
    PageWatch::ContentReader read_content = [] { return std::string(); };
  };
  // Fits the default send buffer of a socket.
  static constexpr size_t kMaxReferenceSize = 128 * kKiB;

  virtual ~HiddenInode() = default;

  virtual uint64_t node_id() const = 0;
  // For the reply to an open of the visible node.
  virtual int backing_id() const = 0;
  // Call before the first reply to a read. An inode without one can serve another node later.
  virtual void MarkAsUsed() = 0;

  // Lowers the size to GetSmallFileLimit() until the result is destroyed, because the kernel
  // refuses to open a larger inode without O_LARGEFILE. The page at that offset must not be cached.
  virtual Task<Result<std::shared_ptr<void>>> LimitSize() = 0;
  static uint64_t GetSmallFileLimit() { return GetPageRange(INT32_MAX).lower(); }

  // See PageGate::Backend.
  virtual Task<> DropPages(PageSet pages) = 0;
  virtual Task<> WaitForInodeLock() = 0;
  virtual Task<> ReceiveQueuedRequests() = 0;

  // The other methods use a descriptor that can neither load nor change a page. They do nothing
  // unless they come between these two calls.
  virtual Task<Status> OpenDescriptor() = 0;
  virtual void CloseDescriptor() = 0;
  // Returns false only if the kernel lacks a page in `range`.
  virtual bool MayBeCached(PageRange range) const = 0;
  virtual Task<> StartWriteback(PageSet pages) = 0;
  // Returns when each store to `range` has been written back, or its writeback has failed.
  virtual Task<> WriteBackStores(PageRange range) = 0;
  // The result ends before the first page that the kernel has already dropped.
  virtual Task<References> ReferencePages(uint64_t offset, size_t length) = 0;
  virtual void StartDiscardOfUnusedPages(PageRange range) = 0;
};

class KernelChannel {
 public:
  virtual ~KernelChannel() = default;

  // Returns null, at every call, if the kernel or this process cannot use passthrough.
  virtual Task<Result<std::shared_ptr<HiddenInode>>> CreateHiddenInode() = 0;
  virtual Task<> DropVisiblePages(KernelNode node, PageSet pages) = 0;
};

}  // namespace epochfs::fuse
