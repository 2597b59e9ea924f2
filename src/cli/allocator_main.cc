// Tunes mimalloc with transparent huge pages and prefetching. Each saves about a tenth of a busy
// process's CPU time (journal/server-speed.md). MIMALLOC_LARGE_OS_PAGES=0 turns huge pages off.
#include <mimalloc.h>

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

}  // namespace

// mimalloc reuses a block long after it has left the CPU's cache. A new block still starts with the
// address of the next free one of its size, so that one can be fetched ahead of its allocation.
// Prefetching any other value is harmless.
void* operator new(size_t size) {
  void* const block = mi_new(size);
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
