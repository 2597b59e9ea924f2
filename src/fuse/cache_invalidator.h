#pragma once

#include <absl/container/node_hash_map.h>

#include "client/client.h"
#include "fuse/kernel_session.h"

namespace epochfs::fuse {

// Removes outdated state from the kernel's caches. The kernel can delay that without bound, so it
// happens on worker threads and no revocation waits for it.
class CacheInvalidator {
 public:
  CacheInvalidator(SystemRuntime& runtime, Client& client, const KernelSession& session)
      : runtime_(runtime), client_(client), session_(session) {}

  // Call before each read into the page cache, which mappings, exec and sendfile use in spite of
  // direct_io. The file's pages are then dropped within about a second of each change.
  Task<Status> WatchFile(FileHandle file, InodeId inode);
  void UnwatchFile(FileHandle file) { pollers_.erase(file); }
  void StartEntryInvalidation(KernelNode parent, std::string name);
  // Call before the session is destroyed, while it still serves requests.
  Task<> Stop();

 private:
  Task<> PollFile(pb::Attributes cached_attributes);

  SystemRuntime& runtime_;
  Client& client_;
  const KernelSession& session_;
  bool is_stopped_ = false;
  TaskScope page_invalidations_;
  TaskScope entry_invalidations_;
  absl::node_hash_map<FileHandle, TaskScope> pollers_;
};

}  // namespace epochfs::fuse
