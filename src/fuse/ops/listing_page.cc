#include "fuse/ops/listing_page.h"

#include <algorithm>

#include "protocol/directory_cookie.h"

namespace epochfs::fuse {
namespace {

// Makes the cookies ascend strictly from kMinCookie on, and returns whether any has changed.
bool MakeCookiesUnique(std::span<DirectoryPage::Entry> entries) {
  bool has_changed = false;
  uint64_t max_offset = kMaxCookie;
  for (size_t index = entries.size(); index-- > 0;) {
    uint64_t& cookie = entries[index].cookie;
    const uint64_t offset = std::clamp(cookie, kMinCookie + index, max_offset);
    has_changed |= std::exchange(cookie, offset) != offset;
    max_offset = offset - 1;
  }
  return has_changed;
}

}  // namespace

bool ListingPage::CoversOffset(uint64_t offset) const {
  return offset != 0 && offset >= begin_offset_ &&
         (page_.is_end || !GetEntriesAfter(offset).empty());
}

bool ListingPage::IsLastOffset(uint64_t offset) const {
  return !page_.entries.empty() && offset == page_.entries.back().cookie;
}

uint64_t ListingPage::GetFetchCookie(uint64_t offset) const {
  return IsLastOffset(offset) ? last_cookie_ : offset;
}

uint64_t ListingPage::Replace(uint64_t offset, DirectoryPage page) {
  // Otherwise `offset` may lie among equal cookies, and the kernel has some of the new entries.
  const bool are_all_unread = std::exchange(is_discarded_, false) || IsLastOffset(offset);
  page_ = std::move(page);
  UpdateMemorySize();
  begin_offset_ = offset;
  if (!page_.entries.empty()) last_cookie_ = page_.entries.back().cookie;
  const std::span names = std::span(page_.entries).last(GetEntriesAfter(kDotDotOffset).size());
  has_equal_cookies_ = MakeCookiesUnique(names);
  if (are_all_unread && !names.empty()) begin_offset_ = std::min(offset, names.front().cookie - 1);
  return begin_offset_;
}

std::span<const DirectoryPage::Entry> ListingPage::GetEntriesAfter(uint64_t offset) const {
  return {std::ranges::upper_bound(page_.entries, offset, {}, &DirectoryPage::Entry::cookie),
          page_.entries.end()};
}

void ListingPage::Discard() {
  if (has_equal_cookies_) return;
  page_ = {};
  memory_size_ = 0;
  is_discarded_ = true;
}

void ListingPage::Shorten(uint64_t offset, size_t entry_count) {
  const std::span entries = GetEntriesAfter(offset);
  if (has_equal_cookies_ || entries.size() <= entry_count) return;
  const std::span kept_entries = entries.first(entry_count);
  page_.entries = std::vector(kept_entries.begin(), kept_entries.end());
  page_.is_end = false;
  begin_offset_ = std::max(begin_offset_, offset);
  last_cookie_ = page_.entries.back().cookie;
  UpdateMemorySize();
}

void ListingPage::Evict() {
  if (has_equal_cookies_) {
    *this = {};
  } else {
    Discard();
  }
}

void ListingPage::UpdateMemorySize() {
  memory_size_ = page_.entries.capacity() * sizeof(DirectoryPage::Entry);
  for (const DirectoryPage::Entry& entry : page_.entries) memory_size_ += entry.name.capacity();
}

}  // namespace epochfs::fuse
