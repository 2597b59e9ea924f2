#pragma once

#include <absl/functional/function_ref.h>

#include <boost/icl/interval_set.hpp>
#include <cstdint>
#include <functional>
#include <list>
#include <memory>

#include "base/bytes.h"
#include "base/result.h"
#include "runtime/runtime.h"
#include "runtime/sync.h"

namespace epochfs::fuse {

// Byte ranges that start and end at page boundaries.
using PageRange = boost::icl::right_open_interval<uint64_t>;
using PageSet = boost::icl::interval_set<uint64_t, std::less, PageRange>;

// Returns the pages that contain a byte range. The default `length` extends to any end of a file.
PageRange GetPageRange(uint64_t offset, uint64_t length = INT64_MAX);

// Decides when the kernel may have the pages of one inode. It does no I/O itself.
//
// The kernel writes a page back as a whole, so a page must not be cached while its content changes
// in any other way: by a call on this mount (a change), or by another client. Both first evict the
// pages, and hold all page reads until they end.
//
// A drop blocks on a page whose read is held. The kernel reads only pages that it lacks, so an
// eviction that stalls starts another drop without those pages. It never waits for a held read.
class PageGate {
 public:
  class Backend {
   public:
    virtual ~Backend() = default;
    // Returns whether the kernel may get `range` now. PrepareLoad makes that true, or fails.
    virtual bool MayLoad(PageRange range) const = 0;
    virtual Task<Status> PrepareLoad(PageRange range) = 0;
    // Waits until the kernel has dropped `pages`, after queueing a writeback for each dirty one.
    // May be cancelled.
    virtual Task<> DropPages(PageSet pages) = 0;
    // Waits until the kernel has queued the writebacks that it has deferred.
    virtual Task<> WaitForDeferredWritebacks() { co_return; }
    // Waits until the handler of each writeback that the kernel has queued has started.
    virtual Task<> ReceiveQueuedRequests() { co_return; }
  };
  struct ChangeEnder {
    void operator()(PageGate* gate) const;
  };
  // No read is admitted until it is destroyed.
  using Change = std::unique_ptr<PageGate, ChangeEnder>;
  using DataReader = absl::FunctionRef<Task<Result<BytesList>>()>;

  PageGate(Runtime& runtime, Backend& backend) : runtime_(runtime), backend_(backend) {}

  // These two include the admitted reads and the writebacks in progress.
  bool has_pages() const { return !cached_pages_.empty() || !writebacks_.empty(); }
  bool MayHavePage(PageRange range) const;
  const PageSet& cached_pages() const { return cached_pages_; }

  // For clean and current pages that the kernel has loaded through an earlier gate.
  void RecordCachedPages(const PageSet& pages) { cached_pages_ += pages; }
  // Call at the arrival of a read into the page cache.
  void RecordMissingPages(PageRange range) { cached_pages_ -= range; }
  // Calls `read_data` once the read is admitted, and again if its result is outdated. The reply
  // must follow without a suspension. `is_answered` is true once a killed caller has its reply.
  Task<Result<BytesList>> LoadPages(PageRange range, DataReader read_data,
                                    absl::FunctionRef<bool()> is_answered);
  // Starts a writeback by the mount itself, which reads the data first. Until EndWriteback, no
  // eviction of `range` ends, and no other merge of it starts. An admitted read must not call it.
  Task<Status> BeginMerge(PageRange range);
  // Enclose a writeback, from its arrival to its reply.
  void BeginWriteback(PageRange range);
  void EndWriteback(PageRange range);

  // Changes may overlap each other. Call EvictPages next.
  Task<Change> BeginChange();
  // Waits until a change is in progress.
  Task<> WaitForChange();
  // When these return, the kernel has none of `pages`, and their stores have been written. The
  // first waits for the admitted reads. So does the second, which first lets threads use the pages
  // that they have just loaded. The third also has slow reads repeated instead of waiting for them.
  Task<> EvictPages(PageSet pages) { return Evict(std::move(pages), /*may_repeat_reads=*/false); }
  Task<> ReleasePages(PageSet pages = PageSet(GetPageRange(0)));
  Task<> DropOutdatedPages(PageSet pages = PageSet(GetPageRange(0)));

 private:
  struct AdmittedRead {
    PageRange range;
    absl::FunctionRef<bool()> is_answered;  // It then locks no page.
    bool is_repeatable = false;
    bool is_outdated = false;
  };
  struct WritebackWait {
    PageSet pages;
    bool has_new_writeback = false;
  };

  // Returns without a suspension after its last check.
  Task<Status> WaitForAdmission(PageRange range);
  bool HasWriteback(const PageSet& pages) const;
  Task<> EvictAfterDelay(PageSet pages, bool may_repeat_reads);
  Task<> Evict(PageSet pages, bool may_repeat_reads);
  Task<> DropAroundReads(const PageSet& pages, bool may_repeat_reads);
  Task<> WaitForWritebacks(const PageSet& pages);
  auto HoldReads();

  Runtime& runtime_;
  Backend& backend_;
  PageSet cached_pages_;  // A superset of the kernel's valid pages.
  std::list<AdmittedRead> admitted_reads_;
  std::list<PageRange> writebacks_;
  std::list<WritebackWait> writeback_waits_;
  uint32_t waiting_read_count_ = 0;
  uint32_t change_count_ = 0;
  uint32_t eviction_count_ = 0;
  TimePoint last_read_time_;
  Duration release_delay_{};  // After that time. Proportional to the duration of the last release.
  Condition changed_;
};

}  // namespace epochfs::fuse
