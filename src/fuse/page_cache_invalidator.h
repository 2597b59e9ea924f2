#pragma once

#include <absl/container/node_hash_map.h>

#include "client/client.h"
#include "fuse/kernel_session.h"

namespace epochfs::fuse {

// Mappings, exec and sendfile use the kernel's page cache in spite of direct_io. This class polls
// the files that were read that way, and drops their pages within about a second of a change. No
// revocation waits for it, because the kernel can delay an invalidation without bound.
class PageCacheInvalidator {
 public:
  PageCacheInvalidator(SystemRuntime& runtime, Client& client, const KernelSession& session)
      : runtime_(runtime), client_(client), session_(session) {}

  // Call before each read into the page cache.
  Task<Status> WatchFile(FileHandle file, InodeId inode);
  void UnwatchFile(FileHandle file) { pollers_.erase(file); }
  // Call before the session is destroyed, while it still serves requests.
  Task<> Stop();

 private:
  Task<> PollFile(pb::Attributes cached_attributes);

  SystemRuntime& runtime_;
  Client& client_;
  const KernelSession& session_;
  bool is_stopped_ = false;
  TaskScope invalidations_;
  absl::node_hash_map<FileHandle, TaskScope> pollers_;
};

}  // namespace epochfs::fuse
