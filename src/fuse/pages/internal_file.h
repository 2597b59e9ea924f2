#pragma once

#include <string>

#include "base/file_descriptor.h"
#include "fuse/pages/page_gate.h"
#include "fuse/session/kernel_session.h"

namespace epochfs::fuse {

// For a call on GetInodePath. An unlink in the root directory can hold that directory's lock while
// it waits for a lock that the waiting call holds.
inline constexpr Duration kRootLockTimeout = 1s;

// References to pages of the kernel's page cache. They show every later store to those pages, also
// after the kernel has dropped them from their file. The kernel cannot reclaim a referenced page.
class PageReferences {
 public:
  // Fits the default send buffer of a socket.
  static constexpr size_t kMaxSize = 128 * kKiB;

  // References no page.
  PageReferences() = default;
  // References the longest prefix of the range that `descriptor` can read. May block on a page.
  PageReferences(int descriptor, uint64_t offset, size_t length);

  size_t size() const { return size_; }
  std::string ReadContent() const;

 private:
  FileDescriptor socket_;  // The pages are in its receive queue.
  size_t size_ = 0;
};

// The mount's own descriptor for one of its files. It reaches the file's cached pages, but cannot
// load or change any. Neither opening nor closing it drops a page. Thread-safe once it is open.
class InternalFile {
 public:
  // Blocks until the mount has answered. The kernel must have `node`, which needs no name.
  Status Open(const std::string& mount_point, KernelNode node);
  // The same through a descriptor or a mapping that `thread_id` has of the file.
  bool TryOpenThroughThread(pid_t thread_id, dev_t device, InodeId inode);

  // Returns false only if the kernel lacks a page in `range`. Does not block.
  bool MayBeCached(PageRange range) const;
  // These may block on a locked page.
  void StartWriteback(const PageSet& pages) const;
  // Returns when every page that was dirty or under writeback has been written, or has failed.
  void FinishWriteback() const;
  void DiscardUnusedPages(PageRange range) const;
  PageReferences ReferencePages(uint64_t offset, size_t length) const;

 private:
  Status OpenAt(int directory, const std::string& path, int flags);

  FileDescriptor descriptor_;
};

// Returns a path of the regular file `node` that only this process can resolve.
std::string GetInodePath(const std::string& mount_point, KernelNode node);

// Makes `operations` answer the requests of InternalFile and for GetInodePath. Call after binding
// all other handlers.
void InterceptInternalRequests(fuse_lowlevel_ops& operations);

}  // namespace epochfs::fuse
