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

  // Call when `file` is opened for reading. The cached size then follows its growth within about a
  // second, which costs no request while the client has a grant.
  void WatchFile(FileHandle file, KernelNode node);
  // Call before each read into the page cache, which mappings, exec and sendfile use in spite of
  // direct_io. The file's pages are then dropped within about a second of each change.
  Task<Status> WatchPages(FileHandle file, InodeId inode);
  void UnwatchFile(FileHandle file) { watched_files_.erase(file); }
  void StartEntryInvalidation(KernelNode parent, std::string name);
  // Call before the session is destroyed, while it still serves requests.
  Task<> Stop();

 private:
  using ContentVersion = std::pair<uint64_t, int64_t>;  // With the mtime of uncommitted writes.
  struct WatchedFile {
    std::optional<ContentVersion> page_version;  // No cached page is older.
    TaskScope poller;
  };

  Task<> PollFile(KernelNode node, std::optional<ContentVersion>& page_version);

  SystemRuntime& runtime_;
  Client& client_;
  const KernelSession& session_;
  KernelSizes& kernel_sizes_;
  bool is_stopped_ = false;
  TaskScope page_invalidations_;
  TaskScope entry_invalidations_;
  absl::node_hash_map<FileHandle, WatchedFile> watched_files_;
};

}  // namespace epochfs::fuse
