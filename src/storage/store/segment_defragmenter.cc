#include "storage/store/segment_defragmenter.h"

#include <algorithm>
#include <functional>

#include "map/replica_group.h"

namespace epochfs {
namespace {

// A fragment is small below both limits.
constexpr uint64_t kSmallFragmentSize = 32 * kKiB;
constexpr size_t kSmallFragmentRecordCount = 256;
constexpr size_t kMinRunFragmentCount = 16;
constexpr Duration kStartDelay = 5s;
constexpr size_t kMaxScheduledSegmentCount = 65536;
constexpr size_t kBatchRecordCount = 128;
constexpr int kPauseToWorkRatio = 3;

// The padding of a commit does not end a fragment.
bool AreAdjacent(const RecordLocation& record, const RecordLocation& next) {
  const uint32_t end_offset = record.GetEntryRange().end_offset();
  return next.container_id == record.container_id && next.container_offset >= end_offset &&
         next.container_offset < end_offset + kDiskBlockSize;
}

bool IsSmallFragment(std::span<const RecordLocation> fragment) {
  return fragment.size() < kSmallFragmentRecordCount &&
         fragment.back().end_offset() - fragment.front().segment_offset < kSmallFragmentSize;
}

// Removes at most `max_count` records from the front of `records`, and returns them.
std::span<const RecordLocation> TakePrefix(std::span<const RecordLocation>& records,
                                           size_t max_count) {
  const size_t count = std::min(max_count, records.size());
  return std::exchange(records, records.subspan(count)).first(count);
}

}  // namespace

std::vector<RecordLocation> FindScatteredRecords(std::span<const RecordLocation> records) {
  std::vector<RecordLocation> scattered;
  size_t run_start_index = 0;
  size_t run_fragment_count = 0;
  const auto finish_run = [&] {
    if (std::exchange(run_fragment_count, 0) < kMinRunFragmentCount) {
      scattered.resize(run_start_index);
    }
    run_start_index = scattered.size();
  };
  while (!records.empty()) {
    const auto last = std::ranges::adjacent_find(records, std::not_fn(AreAdjacent));
    const auto fragment = TakePrefix(records, last - records.begin() + 1);
    if (IsSmallFragment(fragment)) {
      scattered.insert(scattered.end(), fragment.begin(), fragment.end());
      ++run_fragment_count;
    } else {
      finish_run();
    }
  }
  finish_run();
  return scattered;
}

void SegmentDefragmenter::ScheduleCheck(const Segment& segment) {
  if (segment.records().size() + 1 < kMinRunFragmentCount ||
      GetPool(segment.key().group_id) != PoolId::kData ||
      scheduled_keys_.size() >= kMaxScheduledSegmentCount) {
    return;
  }
  scheduled_keys_.insert(segment.key());
  segment_scheduled_.NotifyAll();
}

Task<Status> SegmentDefragmenter::RunOnce() {
  while (scheduled_keys_.empty()) co_await segment_scheduled_.Wait();
  co_await runtime_.Sleep(kStartDelay);
  for (const SegmentKey& key : std::exchange(scheduled_keys_, {})) {
    CO_ASSIGN_OR_RETURN(SegmentPtr segment, co_await index_.Load(key));
    co_await DefragmentSegment(std::move(segment));
    co_await runtime_.WaitForIdle();
  }
  co_return {};
}

Task<> SegmentDefragmenter::DefragmentSegment(SegmentPtr segment) {
  const std::vector<RecordLocation> scattered = FindScatteredRecords(segment->records());
  for (std::span<const RecordLocation> remaining = scattered; !remaining.empty();) {
    std::vector<ContainerCompactor::LiveRecord> batch;
    uint64_t occupied_bytes = containers_.occupied_bytes() + containers_.reserved_bytes();
    for (const RecordLocation& location : TakePrefix(remaining, kBatchRecordCount)) {
      batch.push_back({segment, location});
      occupied_bytes += location.entry_size();
    }
    std::erase_if(batch, std::not_fn(&ContainerCompactor::LiveRecord::IsCurrent));
    if (occupied_bytes > limits_.file_data_limit()) co_return;
    const TimePoint start_time = runtime_.GetTime();
    // After an error the records stay where they are, and the next read schedules them again.
    if (!co_await compactor_.RelocateBatch(std::move(batch), CachePolicy::kUseCache)) co_return;
    runtime_.ReachTracePoint("storage.records_defragmented");
    co_await runtime_.Sleep((runtime_.GetTime() - start_time) * kPauseToWorkRatio);
  }
}

}  // namespace epochfs
