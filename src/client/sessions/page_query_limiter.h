#pragma once

#include <absl/container/flat_hash_map.h>

#include <memory>

#include "base/ids.h"
#include "runtime/sync.h"

namespace epochfs {

// Bounds the queries in flight for pages of one inode's extents or entries. Each costs the shard
// milliseconds and up to megabytes, and those that wait for one grant all finish at once. The bound
// is per inode, so that such a wait delays no other file.
class PageQueryLimiter {
 public:
  static constexpr uint64_t kMaxQueryCountPerInode = 16;

  struct Permit {
    std::shared_ptr<Semaphore> semaphore;
    Semaphore::Permit permit;
  };

  // Must outlive the result.
  Task<Permit> AcquirePermit(InodeId inode_id) {
    std::weak_ptr<Semaphore>& entry = semaphores_[inode_id];
    Permit result{.semaphore = entry.lock()};
    if (!result.semaphore) {
      const auto erase_semaphore = [this, inode_id](const Semaphore* semaphore) {
        delete semaphore;
        semaphores_.erase(inode_id);
      };
      result.semaphore = {new Semaphore(kMaxQueryCountPerInode), erase_semaphore};
      entry = result.semaphore;
    }
    result.permit = co_await result.semaphore->Acquire();
    co_return result;
  }

 private:
  absl::flat_hash_map<InodeId, std::weak_ptr<Semaphore>> semaphores_;
};

}  // namespace epochfs
