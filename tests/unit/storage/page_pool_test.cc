#include "storage/log/page_pool.h"

#include <gtest/gtest.h>

#include <deque>

#include "runtime/disk.h"
#include "runtime/system_runtime.h"

namespace epochfs {
namespace {

TEST(PagePoolTest, SmallCacheUsesTheHeap) {
  const auto runtime = SystemRuntime::Create();
  PagePool pool(*runtime);
  const auto page = pool.TakePage(PagePool::kMinPooledCacheSize - 1);
  EXPECT_EQ(reinterpret_cast<uintptr_t>(page.get()) % kDiskBlockSize, 0U);
  runtime->Run(runtime->Sleep(50ms));
  EXPECT_EQ(pool.GetPooledPageCount(), 0U);
}

TEST(PagePoolTest, ReusesOnlyReleasedPages) {
  constexpr size_t kLivePageCount = 100;
  constexpr size_t kTotalPageCount = 1000;
  const auto runtime = SystemRuntime::Create();
  auto pool = std::make_unique<PagePool>(*runtime);
  pool->TakePage(PagePool::kMinPooledCacheSize);
  while (pool->GetPooledPageCount() == 0) runtime->Run(runtime->Sleep(1ms));
  std::deque<std::shared_ptr<char>> pages;
  for (size_t index = 0; index < kTotalPageCount; ++index) {
    if (pages.size() == kLivePageCount) pages.pop_front();
    char* const page = pages.emplace_back(pool->TakePage(PagePool::kMinPooledCacheSize)).get();
    ASSERT_EQ(reinterpret_cast<uintptr_t>(page) % kDiskBlockSize, 0U);
    std::fill_n(page, PagePool::kPageSize, static_cast<char>(index));
    runtime->Run(runtime->Sleep(0s));
  }
  EXPECT_GE(pool->GetPooledPageCount(), kLivePageCount);
  EXPECT_LT(pool->GetPooledPageCount(), 3 * kLivePageCount);
  pool.reset();
  for (size_t index = kTotalPageCount - kLivePageCount; const auto& page : pages) {
    EXPECT_EQ(std::count(page.get(), page.get() + PagePool::kPageSize, static_cast<char>(index++)),
              PagePool::kPageSize);
  }
}

}  // namespace
}  // namespace epochfs
