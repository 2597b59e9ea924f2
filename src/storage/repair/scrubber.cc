#include "storage/repair/scrubber.h"

#include <algorithm>

#include "base/metrics.h"
#include "runtime/backoff.h"
#include "storage/store/segment_cursor.h"

namespace epochfs {
namespace {

// A pass reads at most 32 MB or 1,000 segments a second.
constexpr Duration kScrubTimePerByte = 31ns;
constexpr Duration kScrubTimePerSegment = 1ms;
constexpr Duration kScrubRetryInterval = 1min;
// A start may have brought another disk. The delay lets the catch-up run first.
constexpr Duration kFirstPassDelay = 1min;

const Counter kScrubbedBytes("epochfs_storage_scrubbed_bytes_total",
                             "Payload bytes that scrub passes verified.");
const Counter kRepairedCount("epochfs_storage_repaired_records_total",
                             "Damaged records replaced with another node's copy.");

}  // namespace

Task<> Scrubber::RunPasses(Duration interval) {
  DamageReports& damage = store_.damage();
  Backoff jittered_interval(runtime_, interval, interval);
  const Duration first_delay =
      store_.usage().record_count() > 0 ? std::min(interval, kFirstPassDelay) : interval;
  Duration delay = Backoff(runtime_, first_delay, first_delay).TakeNextDelay();
  while (true) {
    const TimePoint start_time = runtime_.GetTime() + delay;
    while (!damage.is_scrub_needed && runtime_.GetTime() < start_time) {
      co_await runtime_.WaitUntil(damage.changed, start_time);
    }
    is_locating_damage_ |= std::exchange(damage.is_scrub_needed, false);
    if (const Status status = co_await ScrubAllSegments()) {
      // A pass reads no dead entry, so damage to one must not wait in the tail for the next start.
      if (damage.segments.empty() && (is_locating_damage_ || delay > kFirstPassDelay)) {
        std::ignore = co_await store_.ClearLogTail();  // The store handles its errors.
      }
      is_locating_damage_ = false;
    } else {
      LOG(kError, "the scrub pass failed: {}", status.error().message);
    }
    delay = is_locating_damage_ ? kScrubRetryInterval : jittered_interval.TakeNextDelay();
  }
}

Task<Status> Scrubber::ScrubAllSegments() {
  SegmentCursor cursor(runtime_, store_);
  while (true) {
    CO_ASSIGN_OR_RETURN(const std::vector<SegmentKey> keys, co_await cursor.ReadNextBatch());
    if (keys.empty()) co_return {};
    for (const SegmentKey& key : keys) {
      CO_ASSIGN_OR_RETURN(const SegmentPtr segment, co_await store_.LoadSegment(key));
      co_await comparer_.VerifyAndCompare(*segment);
      kScrubbedBytes.Increment(static_cast<double>(segment->length()));
      co_await runtime_.Sleep(kScrubTimePerSegment +
                              (static_cast<int64_t>(segment->length()) * kScrubTimePerByte));
    }
  }
}

Task<> Scrubber::RunRepairs() {
  DamageReports& damage = store_.damage();
  Backoff backoff(runtime_, 100ms, 10s);
  while (true) {
    while (damage.segments.empty()) {
      backoff.Reset();
      co_await damage.changed.Wait();
    }
    const std::vector<SegmentKey> keys(damage.segments.begin(), damage.segments.end());
    for (const SegmentKey& key : keys) {
      if (const Status status = co_await RepairSegment(key)) {
        damage.segments.erase(key);
      } else {
        LOG(kWarning, "cannot repair segment_id={}: {}", key.segment_id, status.error().message);
        collector_.AddCandidates({&key, 1});  // The other members may have deleted it.
      }
    }
    co_await backoff.Wait();
  }
}

Task<Status> Scrubber::RepairSegment(SegmentKey key) {
  CO_ASSIGN_OR_RETURN(const SegmentPtr segment, co_await store_.LoadSegment(key));
  bool is_tail_damaged = false;
  for (const uint64_t offset : co_await store_.reader().FindDamagedRecords(*segment)) {
    is_tail_damaged |= std::ranges::any_of(segment->records(), [&](const RecordLocation& record) {
      return record.segment_offset == offset && store_.IsInLogTail(record.container_id);
    });
    CO_RETURN_IF_ERROR(co_await copier_.RepairRecord(*segment, offset));
    runtime_.ReachTracePoint("storage.record_repaired");
    kRepairedCount.Increment();
  }
  if (is_tail_damaged) CO_RETURN_IF_ERROR(co_await store_.ClearLogTail());
  co_return {};
}

}  // namespace epochfs
