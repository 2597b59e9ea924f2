#include "fuse/ops/listing_page.h"

#include <gtest/gtest.h>

#include <random>

#include "protocol/directory_cookie.h"

namespace epochfs::fuse {
namespace {

using Entries = std::vector<DirectoryPage::Entry>;

// As a shard does, it ends no page among equal cookies.
DirectoryPage FetchPage(const Entries& entries, uint64_t cookie, size_t page_size) {
  DirectoryPage page{.is_end = true};
  for (const DirectoryPage::Entry& entry : entries) {
    if (entry.cookie <= cookie) continue;
    if (page.entries.size() >= page_size && entry.cookie != page.entries.back().cookie) {
      page.is_end = false;
      break;
    }
    page.entries.push_back(entry);
  }
  return page;
}

// Has 30 groups of up to 9 equal cookies, which are `spacing` apart.
Entries DrawEntries(std::mt19937_64& random, uint64_t first_cookie, uint64_t spacing) {
  Entries entries;
  for (uint64_t group = 0; group < 30; ++group) {
    for (uint64_t count = random() % 2 == 0 ? 1 : 1 + (random() % 9); count > 0; --count) {
      entries.push_back(
          {.name = std::to_string(entries.size()), .cookie = first_cookie + (group * spacing)});
    }
  }
  return entries;
}

// Reads a few entries at a time, and calls `change_page` between the reads.
void ExpectEachEntryOnce(const Entries& entries, std::mt19937_64& random,
                         const std::function<void(ListingPage&)>& change_page) {
  ListingPage page;
  size_t listed_count = 0;
  for (uint64_t offset = 0;; change_page(page)) {
    if (!page.CoversOffset(offset)) {
      const uint64_t cookie = page.GetFetchCookie(offset);
      offset = page.Replace(offset, FetchPage(entries, cookie, 1 + (random() % 6)));
    }
    const auto unread = page.GetEntriesAfter(offset);
    if (unread.empty()) break;
    for (const auto& entry : unread.first(std::min<size_t>(unread.size(), 1 + (random() % 3)))) {
      ASSERT_EQ(entry.name, std::to_string(listed_count++));
      ASSERT_GE(entry.cookie, kMinCookie);
      ASSERT_LE(entry.cookie, kMaxCookie);
      offset = entry.cookie;
    }
  }
  EXPECT_EQ(listed_count, entries.size());
}

TEST(ListingPageTest, ListsEqualAndAdjacentCookiesOnce) {
  for (uint64_t seed = 0; seed < 200; ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937_64 random(seed);
    for (const uint64_t first_cookie : {kMinCookie, uint64_t{1000}, kMaxCookie - 29}) {
      ExpectEachEntryOnce(DrawEntries(random, first_cookie, /*spacing=*/1), random,
                          [&](ListingPage& page) {
                            if (random() % 4 == 0) page.Discard();
                          });
    }
  }
}

TEST(ListingPageTest, NewPageResumesAmongEqualCookies) {
  for (uint64_t seed = 0; seed < 200; ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937_64 random(seed);
    ExpectEachEntryOnce(DrawEntries(random, /*first_cookie=*/1000, /*spacing=*/100), random,
                        [](ListingPage& page) { page = {}; });
  }
}

}  // namespace
}  // namespace epochfs::fuse
