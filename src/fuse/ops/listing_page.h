#pragma once

#include <span>

#include "client/client_types.h"

namespace epochfs::fuse {

// The last page that an open directory has fetched, because a page can exceed the kernel's buffer.
//
// The kernel resumes a listing after an offset, so no two entries may have the same one. An entry's
// offset is its cookie. Of entries with equal cookies, which are always in one page, all but the
// last get the values below. So another open directory resumes at such an offset too, as nfsd
// needs.
class ListingPage {
 public:
  static constexpr uint64_t kDotOffset = 1;
  static constexpr uint64_t kDotDotOffset = 2;

  // Offset 0 is never covered, so that rewinddir shows the current entries.
  bool CoversOffset(uint64_t offset) const;
  // Returns the cookie with which to fetch the entries after an `offset` that is not covered.
  uint64_t GetFetchCookie(uint64_t offset) const;
  // Takes the result of that fetch, which may start with "." and "..". Returns the offset for
  // GetEntriesAfter.
  uint64_t Replace(uint64_t offset, DirectoryPage page);
  // The `cookie` of each is its offset.
  std::span<const DirectoryPage::Entry> GetEntriesAfter(uint64_t offset) const;
  // Makes the next read fetch its entries, unless that could move their offsets.
  void Discard();
  // Keeps only the `entry_count` entries after `offset`, unless that could move their offsets.
  void Shorten(uint64_t offset, size_t entry_count);
  // Frees all entries. After equal cookies, the next read resumes as another open directory would.
  void Evict();
  size_t memory_size() const { return memory_size_; }

 private:
  bool IsLastOffset(uint64_t offset) const;
  void UpdateMemorySize();

  DirectoryPage page_;
  size_t memory_size_ = 0;
  uint64_t begin_offset_ = 0;  // The entries follow it.
  uint64_t last_cookie_ = 0;
  bool has_equal_cookies_ = false;
  bool is_discarded_ = false;
};

}  // namespace epochfs::fuse
