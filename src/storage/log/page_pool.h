#pragma once

#include <memory>
#include <mutex>
#include <vector>

#include "runtime/runtime.h"

namespace epochfs {

// Supplies the write buffers of the logs, which then stay in the write cache. The first use of
// memory takes milliseconds per huge page on a virtual machine. So once the cache is large, a
// worker thread faults pages in ahead, and they are reused without returning to the heap. See
// journal/write-pages.md.
class PagePool {
 public:
  // With its alignment and reference count, a page fits the allocator's size class of 256 KiB.
  static constexpr size_t kPageSize = 248 * kKiB;
  // A node with a smaller cache uses the heap, which can shrink.
  static constexpr uint64_t kMinPooledCacheSize = 4 * kMiB;

  explicit PagePool(Runtime& runtime) : runtime_(runtime) {}

  // Returns kPageSize bytes of any content, aligned for direct I/O. The page may outlive the pool,
  // and any thread may release it. `cached_bytes` is the current size of the write cache.
  std::shared_ptr<char> TakePage(uint64_t cached_bytes);
  size_t GetPooledPageCount() const;

 private:
  struct SlabUnmapper {
    void operator()(void* address) const;
  };
  struct SharedState {
    // Does nothing if the kernel refuses the mapping.
    void AddSlab();

    std::mutex mutex;  // Guards the other members.
    std::vector<std::unique_ptr<void, SlabUnmapper>> slabs;
    std::vector<char*> free_pages;
  };

  size_t GetFreePageCount() const;
  Task<> RefillFreePages();

  Runtime& runtime_;
  std::shared_ptr<SharedState> state_ = std::make_shared<SharedState>();
  TaskScope refill_;
};

}  // namespace epochfs
