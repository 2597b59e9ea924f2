#pragma once

#include "base/recency_list.h"
#include "base/units.h"
#include "fuse/ops/listing_page.h"

namespace epochfs::fuse {

// Bounds the memory of the pages that open directories keep. A directory that loses entries fetches
// them again. See journal/bugs/open-directories-exhausted-memory.md.
class ListingBudget {
 public:
  static constexpr size_t kDefaultCapacity = 128 * kMiB;
  // Of a page that does not fit. It serves several reads of the C library.
  static constexpr size_t kShortPageEntryCount = 2048;

  // It must not outlive its budget.
  class Page : public RecencyListEntry, public ListingPage {
   public:
    explicit Page(ListingBudget& budget) : budget_(budget) {}
    Page(const Page&) = delete;
    ~Page() { budget_.pages_.Remove(*this); }

   private:
    ListingBudget& budget_;
  };

  explicit ListingBudget(size_t capacity = kDefaultCapacity) : capacity_(capacity) {}

  // Call after the reply to each read of `page`, with the offset of its last entry.
  void RecordRead(Page& page, uint64_t offset) {
    pages_.Remove(page);
    if (pages_.total_weight() + page.memory_size() > capacity_)
      page.Shorten(offset, kShortPageEntryCount);
    pages_.MarkUsed(page, page.memory_size());
    while (Page* oldest_page = pages_.PopIfAbove(capacity_)) oldest_page->Evict();
  }

 private:
  size_t capacity_;
  RecencyList<Page> pages_;
};

}  // namespace epochfs::fuse
