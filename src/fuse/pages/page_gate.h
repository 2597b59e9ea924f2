#pragma once

#include <boost/icl/interval_set.hpp>
#include <cstdint>
#include <functional>
#include <list>

#include "base/result.h"
#include "runtime/pending_operations.h"
#include "runtime/runtime.h"

namespace epochfs::fuse {

// Byte ranges that start and end at page boundaries.
using PageRange = boost::icl::right_open_interval<uint64_t>;
using PageSet = boost::icl::interval_set<uint64_t, std::less, PageRange>;

// Returns the pages that contain a byte range. The default `length` extends to any end of a file.
PageRange GetPageRange(uint64_t offset, uint64_t length = INT64_MAX);

// Decides when the kernel may have the pages of one file. It does no I/O itself.
//
// The kernel writes a page back as a whole, so a page must not be cached while its content changes
// in any other way: by a call on this mount (a change), or by another client (after a release).
// Both first evict the pages, and hold all page reads until they end.
//
// An eviction blocks on a page whose read is held. So it names only the pages that were delivered,
// and if it still stalls, it admits the reads of those pages and then evicts them again.
class PageGate {
 public:
  class Backend {
   public:
    virtual ~Backend() = default;
    // Returns whether a new page could be changed by a store, but no page grant would cover it.
    virtual bool IsGrantMissing() const = 0;
    virtual bool HasGrant() const = 0;
    // May be cancelled.
    virtual Task<Status> AcquireGrant() = 0;
    // Waits until the kernel has dropped `pages`, after queueing a writeback for each dirty one.
    virtual Task<> DropPages(PageSet pages) = 0;
    // Waits until the kernel's inode lock has been free. May be cancelled.
    virtual Task<> WaitForInodeLock() = 0;
    // Waits until the last truncation or hole punch has applied its reply to the pages.
    virtual Task<> WaitForZeroedPages() = 0;
    // Waits until the handler of each writeback that the kernel has queued has started.
    virtual Task<> ReceiveQueuedRequests() = 0;
  };

  PageGate(Runtime& runtime, Backend& backend) : runtime_(runtime), backend_(backend) {}

  bool has_pages() const { return !cached_pages_.empty(); }
  bool MayHavePage(PageRange range) const {
    return boost::icl::intersects(cached_pages_, range) ||
           boost::icl::intersects(evicted_pages_, range);
  }

  // Call at the arrival of a read into the page cache. The data must be read after this.
  Task<Status> AdmitRead(PageRange range);
  // Starts a writeback by the mount itself, which reads the data first. Until EndWriteback, the
  // grant lasts, and no change or other merge of `range` runs.
  Task<Status> BeginMerge(PageRange range);
  // Enclose a writeback, from its arrival to its reply.
  void BeginWriteback(PageRange range);
  void EndWriteback(PageRange range);
  // Between these, the kernel has none of `pages`. Changes may overlap each other.
  // If pages may be dirty, the caller must be a request that holds the inode lock.
  Task<> BeginChange(PageSet pages);
  void EndChange();
  // Evicts all pages. The grant that is ending must last until then, but already count as missing.
  Task<> ReleasePages();
  // Keeps a grant, even one that is ending, until the result is destroyed and the kernel has zeroed
  // its pages. Without a grant, calls `acquire_grant`, and returns null if that is null or fails.
  // The last pass of a release ignores the result. `should_await_release` avoids that by acquiring
  // the next grant. Its caller must hold the inode lock, and must not defer writebacks.
  Task<PendingOperations::Guard> RetainGrant(std::function<Task<Status>()> acquire_grant,
                                             bool should_await_release);
  // Evicts `pages` for another reason than the end of a grant, so reads still need one.
  Task<> DropOutdatedPages(PageSet pages = PageSet(GetPageRange(0)));

 private:
  Task<Status> AdmitAccess(PageRange range);
  bool HasBlockedLockHolder() const { return change_count_ + waiting_retention_count_ > 0; }
  bool HasWriteback(const PageSet& pages) const;
  Task<> EvictPages(const PageSet& pages);
  Task<> AdmitBlockingReads(Duration& delay);
  Task<> WaitForBlockedLockHolder();
  Task<> WaitForWritebacks();
  Task<> WaitForRelease();
  Task<> WaitForReleaseEnd();
  Task<> WaitForRetentions();

  Runtime& runtime_;
  Backend& backend_;
  PageSet cached_pages_;   // With evicted_pages_, a superset of the kernel's valid pages.
  PageSet evicted_pages_;  // Of the current pass of the eviction.
  std::list<PageRange> writebacks_;
  uint32_t waiting_read_count_ = 0;
  uint32_t change_count_ = 0;
  uint32_t running_change_count_ = 0;  // Those whose eviction has ended.
  uint32_t release_count_ = 0;
  uint32_t postponed_release_count_ = 0;  // Those in WaitForRetentions.
  uint32_t waiting_retention_count_ = 0;  // Those in WaitForReleaseEnd.
  uint64_t retention_count_ = 0;          // The last key of retentions_.
  PendingOperations retentions_;
  uint32_t drop_count_ = 0;  // Includes the releases.
  uint64_t stall_count_ = 0;
  TimePoint last_read_time_;
  Duration release_delay_{};  // After that time. Proportional to the duration of the last release.
  bool has_new_writeback_ = false;  // Of evicted_pages_.
  Semaphore eviction_mutex_{1};
  Condition changed_;
};

}  // namespace epochfs::fuse
