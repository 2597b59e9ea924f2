// Makes mimalloc use transparent huge pages, which saves about a tenth of a busy server's CPU time
// (journal/server-speed.md). MIMALLOC_LARGE_OS_PAGES=0 turns that off.
#include <mimalloc.h>

#include <algorithm>
#include <cstdlib>
#include <span>
#include <string_view>

namespace {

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
