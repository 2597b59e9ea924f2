#include "fuse/pages/page_gate.h"

#include <absl/cleanup/cleanup.h>
#include <unistd.h>

#include <algorithm>

#include "runtime/task_scope.h"

namespace epochfs::fuse {
namespace {

// A drop that takes longer than this delay, which doubles, may be blocked on a read.
constexpr Duration kMinStallDelay = 2ms;
constexpr Duration kMaxStallDelay = 100ms;
constexpr Duration kMaxReleaseDelay = 200ms;
// Continuous changes would otherwise starve a slow read.
constexpr int kMaxReadRepetitionCount = 3;

}  // namespace

PageRange GetPageRange(uint64_t offset, uint64_t length) {
  const uint64_t page_mask = getpagesize() - 1;
  const uint64_t end_offset = std::min<uint64_t>(offset + length, INT64_MAX - page_mask);
  return {offset & ~page_mask, (end_offset + page_mask) & ~page_mask};
}

void PageGate::ChangeEnder::operator()(PageGate* gate) const {
  --gate->change_count_;
  gate->changed_.NotifyAll();
}

auto PageGate::HoldReads() {
  ++eviction_count_;
  return absl::Cleanup([this] {
    --eviction_count_;
    changed_.NotifyAll();
  });
}

bool PageGate::MayHavePage(PageRange range) const {
  return boost::icl::intersects(cached_pages_, range) || HasWriteback(PageSet(range));
}

Task<Result<BytesList>> PageGate::LoadPages(PageRange range, DataReader read_data,
                                            absl::FunctionRef<bool()> is_answered) {
  for (int repetition_count = 0;; ++repetition_count) {
    CO_RETURN_IF_ERROR(co_await WaitForAdmission(range));
    if (is_answered()) co_return MakeError(ErrorCode::kInterrupted, "the caller was killed");
    cached_pages_ += range;
    const auto read = admitted_reads_.insert(
        admitted_reads_.end(), {.range = range,
                                .is_answered = is_answered,
                                .is_repeatable = repetition_count < kMaxReadRepetitionCount});
    const absl::Cleanup remove_read = [&] { admitted_reads_.erase(read); };
    last_read_time_ = runtime_.GetTime();
    Result<BytesList> data = co_await read_data();
    if (!data || !read->is_outdated) co_return data;
  }
}

Task<Status> PageGate::BeginMerge(PageRange range) {
  while (true) {
    CO_RETURN_IF_ERROR(co_await WaitForAdmission(range));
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

Task<Status> PageGate::WaitForAdmission(PageRange range) {
  ++waiting_read_count_;
  const absl::Cleanup end_wait = [this] {
    --waiting_read_count_;
    changed_.NotifyAll();
  };
  while (true) {
    if (eviction_count_ == 0 && !backend_.MayLoad(range)) {
      CO_RETURN_IF_ERROR(co_await backend_.PrepareLoad(range));
    } else if (change_count_ + eviction_count_ > 0) {
      co_await changed_.Wait();
    } else {
      co_return {};
    }
  }
}

void PageGate::BeginWriteback(PageRange range) {
  writebacks_.push_back(range);
  for (WritebackWait& wait : writeback_waits_)
    wait.has_new_writeback |= boost::icl::intersects(wait.pages, range);
}

void PageGate::EndWriteback(PageRange range) {
  writebacks_.erase(std::ranges::find(writebacks_, range));
  changed_.NotifyAll();
}

Task<PageGate::Change> PageGate::BeginChange() {
  // Overlapping changes would otherwise starve the reads.
  while (waiting_read_count_ > 0 && change_count_ > 0) co_await changed_.Wait();
  ++change_count_;
  changed_.NotifyAll();
  co_return Change(this);
}

Task<> PageGate::WaitForChange() {
  while (change_count_ == 0) co_await changed_.Wait();
}

Task<> PageGate::ReleasePages(PageSet pages) {
  return EvictAfterDelay(std::move(pages), /*may_repeat_reads=*/false);
}

Task<> PageGate::DropOutdatedPages(PageSet pages) {
  return EvictAfterDelay(std::move(pages), /*may_repeat_reads=*/true);
}

Task<> PageGate::EvictAfterDelay(PageSet pages, bool may_repeat_reads) {
  if (!has_pages()) co_return;
  const auto hold = HoldReads();
  // On an overloaded machine, a thread would otherwise lose each page before it runs again.
  const Duration delay = last_read_time_ + release_delay_ - runtime_.GetTime();
  if (delay > 0s) co_await runtime_.Sleep(delay);
  const TimePoint start_time = runtime_.GetTime();
  co_await Evict(std::move(pages), may_repeat_reads);
  release_delay_ = std::min<Duration>(2 * (runtime_.GetTime() - start_time), kMaxReleaseDelay);
}

// No read is admitted meanwhile, so evictions can overlap.
Task<> PageGate::Evict(PageSet pages, bool may_repeat_reads) {
  const auto hold = HoldReads();
  if (boost::icl::intersects(cached_pages_, pages)) {
    co_await DropAroundReads(pages, may_repeat_reads);
    co_await WaitForWritebacks(pages);
    co_await backend_.WaitForDeferredWritebacks();
    co_await WaitForWritebacks(pages);
    cached_pages_ -= pages;
  }
  while (HasWriteback(pages)) co_await changed_.Wait();
}

Task<> PageGate::DropAroundReads(const PageSet& pages, bool may_repeat_reads) {
  PageSet dropped_pages = cached_pages_ & pages;
  Event dropped;
  const auto drop_pages = [&]() -> Task<> {
    co_await backend_.DropPages(dropped_pages);
    dropped.Set();
  };
  TaskScope drop;
  drop.Spawn(drop_pages());
  for (Duration delay = kMinStallDelay; !co_await RunUntil(dropped.Wait(), runtime_.Sleep(delay));
       delay = std::min(2 * delay, kMaxStallDelay)) {
    for (AdmittedRead& read : admitted_reads_) {
      if (!may_repeat_reads || !read.is_repeatable || read.is_answered() ||
          !boost::icl::intersects(pages, read.range)) {
        continue;
      }
      read.is_outdated = true;
      cached_pages_ -= read.range;
    }
    if (boost::icl::contains(cached_pages_, dropped_pages)) continue;
    dropped_pages &= cached_pages_;
    drop.Cancel();
    drop.Spawn(drop_pages());
  }
}

// Linux 6.12 writes back a copy of a page, and drops the page without waiting for that request. It
// queues a second writeback of the same page only at the reply to the first.
Task<> PageGate::WaitForWritebacks(const PageSet& pages) {
  const auto wait = writeback_waits_.insert(writeback_waits_.end(), {.pages = pages});
  const absl::Cleanup remove_wait = [&] { writeback_waits_.erase(wait); };
  do {
    while (HasWriteback(pages)) co_await changed_.Wait();
    wait->has_new_writeback = false;
    co_await backend_.ReceiveQueuedRequests();
  } while (wait->has_new_writeback);
}

}  // namespace epochfs::fuse
