#pragma once

#include <absl/container/node_hash_map.h>

#include "client/client.h"
#include "fuse/kernel_session.h"
#include "fuse/kernel_sizes.h"

namespace epochfs::fuse {

// Removes outdated state from the kernel's caches. The kernel can delay that without bound, so it
// happens on worker threads and no revocation waits for it.
class CacheInvalidator {
 public:
  CacheInvalidator(SystemRuntime& runtime, Client& client, const KernelSession& session,
                   KernelSizes& kernel_sizes)
      : runtime_(runtime), client_(client), session_(session), kernel_sizes_(kernel_sizes) {}

  // Enclose each open for reading. The cached size then follows the file's growth within about a
  // second, which costs no request while the client has a grant.
  void WatchFile(InodeId inode);
  void UnwatchFile(InodeId inode);
  // Call before each read into the page cache, which mappings, exec and sendfile use in spite of
  // direct_io. The file's pages are then dropped within about a second of each change.
  Task<Status> WatchPages(InodeId inode);
  bool MayHavePages(InodeId inode) const;
  // Waits until the kernel has written back and dropped the pages in a range, if it may have any.
  // A `length` of 0 extends to the end. Not for a request that locks a page or truncates the file.
  Task<> DropPages(InodeId inode, uint64_t offset = 0, uint64_t length = 0);

  void StartEntryInvalidation(KernelNode parent, std::string name);
  // Call before the session is destroyed, while it still serves requests.
  Task<> Stop();

 private:
  using ContentVersion = std::pair<uint64_t, int64_t>;  // With the mtime of uncommitted writes.
  struct WatchedFile {
    uint32_t open_count = 0;
    bool may_have_pages = false;
    std::optional<ContentVersion> page_version;  // No cached page is older.
    TaskScope poller;
  };

  Task<> PollFile(InodeId inode, std::optional<ContentVersion>& page_version);

  SystemRuntime& runtime_;
  Client& client_;
  const KernelSession& session_;
  KernelSizes& kernel_sizes_;
  bool is_stopped_ = false;
  TaskScope notifications_;
  absl::node_hash_map<InodeId, WatchedFile> watched_files_;
};

}  // namespace epochfs::fuse
