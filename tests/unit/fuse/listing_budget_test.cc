#include "fuse/ops/listing_budget.h"

#include <gtest/gtest.h>

#include <deque>

namespace epochfs::fuse {
namespace {

constexpr uint64_t kFirstCookie = 3;
constexpr uint64_t kEntryCount = 10'000;
constexpr size_t kReadEntryCount = 500;

struct Reader {
  explicit Reader(ListingBudget& budget) : page(budget) {}

  // Has the effect of the handler of readdir. Returns false at the end of the directory.
  bool ReadEntries(ListingBudget& budget) {
    if (!page.CoversOffset(offset)) {
      DirectoryPage fetched_page{.is_end = true};
      for (uint64_t cookie = std::max(page.GetFetchCookie(offset) + 1, kFirstCookie);
           cookie < kFirstCookie + kEntryCount; ++cookie) {
        fetched_page.entries.push_back({.name = "name", .cookie = cookie});
      }
      offset = page.Replace(offset, std::move(fetched_page));
      ++fetch_count;
    }
    const auto entries = page.GetEntriesAfter(offset);
    for (const auto& entry : entries.first(std::min(entries.size(), kReadEntryCount))) {
      EXPECT_EQ(entry.cookie, kFirstCookie + entry_count++);
      offset = entry.cookie;
    }
    budget.RecordRead(page, offset);
    return !entries.empty();
  }

  ListingBudget::Page page;
  uint64_t offset = 0;
  uint64_t entry_count = 0;
  int fetch_count = 0;
};

// Returns the highest number of fetches of one reader.
int ListConcurrently(size_t capacity, size_t reader_count) {
  ListingBudget budget(capacity);
  std::deque<Reader> readers;
  while (readers.size() < reader_count) readers.emplace_back(budget);
  for (bool has_read = true; std::exchange(has_read, false);) {
    for (Reader& reader : readers) has_read |= reader.ReadEntries(budget);
    size_t total_size = 0;
    for (const Reader& reader : readers) total_size += reader.page.memory_size();
    EXPECT_LE(total_size, capacity);
  }
  for (const Reader& reader : readers) EXPECT_EQ(reader.entry_count, kEntryCount);
  return std::ranges::max_element(readers, {}, &Reader::fetch_count)->fetch_count;
}

TEST(ListingBudgetTest, PagesWithinTheCapacityAreFetchedOnce) {
  EXPECT_EQ(ListConcurrently(ListingBudget::kDefaultCapacity, /*reader_count=*/20), 1);
}

TEST(ListingBudgetTest, ShortenedPagesServeSeveralReads) {
  EXPECT_LE(ListConcurrently(4 * kMiB, /*reader_count=*/20), 7);
}

TEST(ListingBudgetTest, EvictedPagesOmitAndRepeatNoEntry) {
  EXPECT_GT(ListConcurrently(200 * kKiB, /*reader_count=*/20), 7);
}

}  // namespace
}  // namespace epochfs::fuse
