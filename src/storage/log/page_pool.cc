#include "storage/log/page_pool.h"

#include <sys/mman.h>

#include "base/variant.h"
#include "runtime/disk.h"

namespace epochfs {
namespace {

constexpr size_t kHugePageSize = 2 * kMiB;
constexpr size_t kSlabSize = 4 * kHugePageSize;
constexpr size_t kMappingSize = kSlabSize + kHugePageSize;  // Leaves room for the alignment.
constexpr size_t kPagesPerSlab = kSlabSize / PagePool::kPageSize;
constexpr size_t kMinFreePageCount = 2 * kPagesPerSlab;

}  // namespace

std::shared_ptr<char> PagePool::TakePage(uint64_t cached_bytes) {
  if (GetVariant(11) == 1 && cached_bytes >= kMinPooledCacheSize) {
    // The heap would keep its pages beside those of the pool, which exceeds the memory budget.
    if (GetFreePageCount() == 0 && GetPooledPageCount() > 0) state_->AddSlab();
    if (refill_.empty()) refill_.Spawn(RefillFreePages());
  }
  const std::scoped_lock lock(state_->mutex);
  if (state_->free_pages.empty() || GetVariant(11) == 0) {
    const auto page = std::make_shared<MutableBytes>(kPageSize, kDiskBlockSize);
    return {page, page->data()};
  }
  char* const page = state_->free_pages.back();
  state_->free_pages.pop_back();
  return {page, [state = state_](char* released_page) {
            const std::scoped_lock release_lock(state->mutex);
            state->free_pages.push_back(released_page);
          }};
}

size_t PagePool::GetPooledPageCount() const {
  const std::scoped_lock lock(state_->mutex);
  return state_->slabs.size() * kPagesPerSlab;
}

size_t PagePool::GetFreePageCount() const {
  const std::scoped_lock lock(state_->mutex);
  return state_->free_pages.size();
}

Task<> PagePool::RefillFreePages() {
  while (GetFreePageCount() < kMinFreePageCount) {
    const size_t page_count = GetPooledPageCount();
    co_await runtime_.RunOnWorker([state = state_] { state->AddSlab(); });
    if (GetPooledPageCount() == page_count) break;
  }
}

void PagePool::SlabUnmapper::operator()(void* address) const { munmap(address, kMappingSize); }

void PagePool::SharedState::AddSlab() {
  void* const mapping =
      mmap(nullptr, kMappingSize, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (mapping == MAP_FAILED) return;
  void* address = mapping;
  size_t size = kMappingSize;
  auto* const slab = static_cast<char*>(std::align(kHugePageSize, kSlabSize, address, size));
  madvise(slab, kSlabSize, MADV_HUGEPAGE);  // A direct write from huge pages has fewer segments.
  for (size_t offset = 0; offset < kSlabSize; offset += kDiskBlockSize) slab[offset] = 0;
  const std::scoped_lock lock(mutex);
  slabs.emplace_back(mapping);
  for (size_t index = 0; index < kPagesPerSlab; ++index)
    free_pages.push_back(slab + (index * kPageSize));
}

}  // namespace epochfs
