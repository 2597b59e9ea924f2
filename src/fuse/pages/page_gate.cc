#include "fuse/pages/page_gate.h"

#include <absl/cleanup/cleanup.h>
#include <unistd.h>

#include <algorithm>

namespace epochfs::fuse {
namespace {

// The delay doubles at each stall, so that a thread that faults continuously cannot prolong an
// eviction without bound.
constexpr Duration kMinStallDelay = 500us;
constexpr Duration kMaxStallDelay = 100ms;
constexpr Duration kMaxReleaseDelay = 200ms;
// If a call that defers writebacks gets no CPU time for so long, they fail after the release.
constexpr Duration kInodeLockTimeout = 500ms;
// Continuous truncations would otherwise prolong a release until the client's eviction.
constexpr int kMaxReleasePassCount = 2;

}  // namespace

PageRange GetPageRange(uint64_t offset, uint64_t length) {
  const uint64_t page_mask = getpagesize() - 1;
  const uint64_t end_offset = std::min<uint64_t>(offset + length, INT64_MAX - page_mask);
  return {offset & ~page_mask, (end_offset + page_mask) & ~page_mask};
}

Task<Status> PageGate::AdmitRead(PageRange range) {
  cached_pages_ -= range;  // The kernel reads only pages that it lacks.
  return AdmitAccess(range);
}

Task<Status> PageGate::BeginMerge(PageRange range) {
  while (true) {
    CO_RETURN_IF_ERROR(co_await AdmitAccess(range));
    if (!HasWriteback(PageSet(range))) break;
    while (HasWriteback(PageSet(range))) co_await changed_.Wait();
  }
  BeginWriteback(range);
  co_return {};
}

bool PageGate::HasWriteback(const PageSet& pages) const {
  return std::ranges::any_of(
      writebacks_, [&](const PageRange& range) { return boost::icl::intersects(pages, range); });
}

Task<Status> PageGate::AdmitAccess(PageRange range) {
  const uint64_t initial_stall_count = stall_count_;
  ++waiting_read_count_;
  const absl::Cleanup end_wait = [this] {
    --waiting_read_count_;
    changed_.NotifyAll();
  };
  while (true) {
    if (release_count_ == 0 && backend_.IsGrantMissing()) {
      // The new grant may wait for the release of the old one, and that for this read.
      const auto status = co_await RunUntil(backend_.AcquireGrant(), WaitForRelease());
      CO_RETURN_IF_ERROR(status.value_or(Status()));
      continue;
    }
    const bool may_block_eviction =
        stall_count_ != initial_stall_count &&
        (postponed_release_count_ > 0 || boost::icl::intersects(evicted_pages_, range));
    if (change_count_ + release_count_ + drop_count_ == 0 ||
        (may_block_eviction && running_change_count_ == 0)) {
      cached_pages_ += range;
      last_read_time_ = runtime_.GetTime();
      co_return {};
    }
    co_await changed_.Wait();
  }
}

void PageGate::BeginWriteback(PageRange range) {
  writebacks_.push_back(range);
  has_new_writeback_ |= boost::icl::intersects(evicted_pages_, range);
}

void PageGate::EndWriteback(PageRange range) {
  writebacks_.erase(std::ranges::find(writebacks_, range));
  changed_.NotifyAll();
}

Task<> PageGate::BeginChange(PageSet pages) {
  // Overlapping changes would otherwise starve the reads.
  while (waiting_read_count_ > 0 && change_count_ > 0) co_await changed_.Wait();
  ++change_count_;
  changed_.NotifyAll();
  const Semaphore::Permit permit = co_await eviction_mutex_.Acquire();
  if (has_pages()) co_await EvictPages(pages);
  ++running_change_count_;
}

void PageGate::EndChange() {
  --change_count_;
  --running_change_count_;
  changed_.NotifyAll();
}

Task<> PageGate::ReleasePages() {
  ++release_count_;
  changed_.NotifyAll();
  for (int pass_index = 0; pass_index < kMaxReleasePassCount; ++pass_index) {
    const uint64_t retention_count = retention_count_;
    Duration stall_delay = kMinStallDelay;
    ++postponed_release_count_;  // The zeroing can block on any page whose read is held.
    co_await RunUntil(WaitForRetentions(), AdmitBlockingReads(stall_delay));
    --postponed_release_count_;
    co_await DropOutdatedPages();
    if (retention_count_ == retention_count) break;
  }
  --release_count_;
  changed_.NotifyAll();
}

Task<PendingOperations::Guard> PageGate::RetainGrant(std::function<Task<Status>()> acquire_grant,
                                                     bool should_await_release) {
  if (should_await_release) co_await WaitForReleaseEnd();
  while (release_count_ == 0 && !backend_.HasGrant()) {
    if (!acquire_grant) co_return nullptr;
    // During a truncation, the release of the old grant would wait for the caller's reply.
    const auto status = co_await RunUntil(acquire_grant(), WaitForRelease());
    if (status && !*status) co_return nullptr;
    if (should_await_release) co_await WaitForReleaseEnd();
  }
  co_return retentions_.Begin(++retention_count_);
}

Task<> PageGate::WaitForRetentions() {
  co_await retentions_.WaitForEnd(0, retention_count_);
  co_await backend_.WaitForZeroedPages();
}

Task<> PageGate::DropOutdatedPages(PageSet pages) {
  ++drop_count_;
  changed_.NotifyAll();
  // On an overloaded machine, a thread would otherwise lose each page before it runs again.
  const Duration delay = last_read_time_ + release_delay_ - runtime_.GetTime();
  if (delay > 0s) co_await runtime_.Sleep(delay);
  const Semaphore::Permit permit = co_await eviction_mutex_.Acquire();
  const TimePoint start_time = runtime_.GetTime();
  co_await EvictPages(pages);
  release_delay_ = std::min<Duration>(2 * (runtime_.GetTime() - start_time), kMaxReleaseDelay);
  --drop_count_;
  changed_.NotifyAll();
}

Task<> PageGate::EvictPages(const PageSet& pages) {
  Duration stall_delay = kMinStallDelay;
  while (true) {
    evicted_pages_.clear();
    boost::icl::add_intersection(evicted_pages_, cached_pages_, pages);
    if (evicted_pages_.empty()) co_return;
    cached_pages_ -= evicted_pages_;
    co_await RunUntil(backend_.DropPages(evicted_pages_), AdmitBlockingReads(stall_delay));
    // Linux 6.12 defers writebacks in parts of fsync, close and other calls, under the inode lock.
    if (!HasBlockedLockHolder()) {
      co_await WaitForWritebacks();  // The holder waits for these, however long they take.
      co_await RunUntil(backend_.WaitForInodeLock(), WaitForBlockedLockHolder());
    }
    co_await WaitForWritebacks();
  }
}

Task<> PageGate::AdmitBlockingReads(Duration& delay) {
  while (true) {
    co_await runtime_.Sleep(delay);
    delay = std::min(2 * delay, kMaxStallDelay);
    ++stall_count_;
    changed_.NotifyAll();
  }
}

// A holder that waits for this gate defers nothing. One that waits for a held page sends no
// request.
Task<> PageGate::WaitForBlockedLockHolder() {
  const TimePoint deadline = runtime_.GetDeadline(kInodeLockTimeout);
  while (!HasBlockedLockHolder() && runtime_.GetTime() < deadline)
    co_await runtime_.WaitUntil(changed_, deadline);
}

// Linux 6.12 writes back a copy of a page, and drops the page without waiting for that request. It
// queues a second writeback of the same page only at the reply to the first.
Task<> PageGate::WaitForWritebacks() {
  has_new_writeback_ = true;
  while (has_new_writeback_) {
    while (HasWriteback(evicted_pages_)) co_await changed_.Wait();
    has_new_writeback_ = false;
    co_await backend_.ReceiveQueuedRequests();
  }
}

Task<> PageGate::WaitForRelease() {
  while (release_count_ == 0) co_await changed_.Wait();
}

Task<> PageGate::WaitForReleaseEnd() {
  ++waiting_retention_count_;
  const absl::Cleanup end_wait = [this] { --waiting_retention_count_; };
  changed_.NotifyAll();
  while (release_count_ > 0) co_await changed_.Wait();
}

}  // namespace epochfs::fuse
