// Tunes mimalloc with transparent huge pages and prefetching. Each saves about a tenth of a busy
// process's CPU time (journal/server-speed.md). MIMALLOC_LARGE_OS_PAGES=0 turns huge pages off.
#include <mimalloc.h>

#include <algorithm>
#include <cstdlib>
#include <cstring>
#include <new>
#include <span>
#include <string_view>

namespace {

constexpr size_t kMaxPrefetchSize = 1024;
constexpr size_t kCacheLineSize = 64;

// Runs before mimalloc maps the first 32 MiB of the heap. Huge pages there cost about 10 MiB, which
// is too much for hundreds of small storage nodes on one machine.
void ConfigureFirstHeapSegment(int argc, char** argv, char** /*environment*/) {
  if (std::ranges::count(std::span(argv, argc), std::string_view("storage")) == 0) {
    mi_option_set_default(mi_option_large_os_pages, 1);
  }
}
[[gnu::used, gnu::section(".preinit_array")]] constexpr auto kHook = ConfigureFirstHeapSegment;

[[gnu::constructor]] void ConfigureLaterHeapSegments() {
  if (std::getenv("MIMALLOC_LARGE_OS_PAGES") == nullptr) mi_option_enable(mi_option_large_os_pages);
}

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
