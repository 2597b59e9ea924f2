// Tunes mimalloc with transparent huge pages and prefetching. Each saves about a tenth of a busy
// process's CPU time (journal/server-speed.md). MIMALLOC_LARGE_OS_PAGES=0 turns huge pages off.
#include <mimalloc.h>
#include <pthread.h>
#include <sys/mman.h>

#include <array>
#include <atomic>
#include <cstdint>
#include <cstring>
#include <new>

namespace {

constexpr size_t kMaxPrefetchSize = 1024;
constexpr size_t kCacheLineSize = 64;

// Runs before mimalloc reads its environment variables and maps the first 32 MiB of the heap.
void EnableHugePages(int /*argc*/, char** /*argv*/, char** /*environment*/) {
  mi_option_set_default(mi_option_large_os_pages, 1);
}
[[gnu::used, gnu::section(".preinit_array")]] constexpr auto kHook = EnableHugePages;

constexpr uintptr_t kHugePageSize = uintptr_t{2} << 20;
// mimalloc maps its heap in aligned segments of this size, and fills each from its start.
constexpr uintptr_t kSegmentSize = 16 * kHugePageSize;
constexpr int kPrefaultedPageCount = 2;
constexpr int kMinUsedPageCount = 16;  // A smaller heap is not worth the additional memory.

// By huge page number, modulo the size. A collision only omits a prefault.
constinit std::array<std::atomic<bool>, 65536> is_page_used{};
constinit std::atomic<int> used_page_count = 0;

// Changes no content, and has no effect on a range that is unmapped meanwhile.
void* PrefaultFollowingPages(void* address) {
  char* page = static_cast<char*>(address) - (reinterpret_cast<uintptr_t>(address) % kHugePageSize);
  for (int index = 0; index < kPrefaultedPageCount; ++index) {
    page += kHugePageSize;
    if (reinterpret_cast<uintptr_t>(page) % kSegmentSize == 0) break;
    madvise(page, kHugePageSize, MADV_POPULATE_WRITE);
  }
  return nullptr;
}

// On a virtual machine, the first access to a huge page can stop an event loop for 6 ms. So when
// the heap reaches a new one at `address`, another thread faults in the next
// (journal/page-faults.md).
void PrefaultAheadOfHeap(void* address) {
  std::atomic<bool>& is_used =
      is_page_used[reinterpret_cast<uintptr_t>(address) / kHugePageSize % is_page_used.size()];
  if (is_used.load(std::memory_order_relaxed)) [[likely]]
    return;
  is_used = true;
  if (++used_page_count < kMinUsedPageCount || !mi_option_is_enabled(mi_option_large_os_pages))
    return;
  pthread_t thread{};  // std::thread would call operator new, and throw at the limit on threads.
  if (pthread_create(&thread, nullptr, PrefaultFollowingPages, address) == 0)
    pthread_detach(thread);
}

}  // namespace

// mimalloc reuses a block long after it has left the CPU's cache. A new block still starts with the
// address of the next free one of its size, so that one can be fetched ahead of its allocation.
// Prefetching any other value is harmless.
void* operator new(size_t size) {
  void* const block = mi_new(size);
  PrefaultAheadOfHeap(static_cast<char*>(block) + size - 1);
  if (size > kMaxPrefetchSize) return block;
  const char* next_block = nullptr;
  std::memcpy(static_cast<void*>(&next_block), block, sizeof(next_block));
  if (next_block == nullptr) return block;
  for (size_t offset = 0; offset < size; offset += kCacheLineSize) {
    __builtin_prefetch(next_block + offset, /*rw=*/1);
  }
  return block;
}

void operator delete(void* block) noexcept { mi_free(block); }
void operator delete(void* block, size_t /*size*/) noexcept { mi_free(block); }
