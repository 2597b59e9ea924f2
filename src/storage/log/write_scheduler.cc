#include "storage/log/write_scheduler.h"

#include <algorithm>
#include <utility>

namespace epochfs {
namespace {

constexpr size_t kMinChunkSize = 192 * kKiB;  // A chunk is usually one write page.
constexpr Duration kContentionDuration = 20ms;
constexpr Duration kMaxSequentialGap = 5ms;
// A disk that makes no faster write seeks, and would spend most of a chunk's time on that. See
// journal/spinning-disks.md.
constexpr Duration kMinSeekLatency = 3ms;
constexpr Duration kLatencyWindow = 1s;

}  // namespace

Task<Status> WriteScheduler::WriteAndSync(DiskFile& file, uint64_t offset, BytesList data,
                                          LogKind log) {
  return IsLatencyCritical(log) ? WriteUrgently(file, offset, std::move(data), log)
                                : WriteInChunks(file, offset, std::move(data));
}

Task<Status> WriteScheduler::WriteUrgently(DiskFile& file, uint64_t offset, BytesList data,
                                           LogKind log) {
  // Bulk writers cause an occasional journal commit themselves, which is no contention.
  const bool is_contention =
      log == LogKind::kData || runtime_.GetTime() < last_urgent_write_time_ + kMaxSequentialGap;
  const Status status = co_await WriteAndMeasure(file, offset, std::move(data));
  last_urgent_write_time_ = runtime_.GetTime();
  if (is_contention) contention_end_time_ = last_urgent_write_time_ + kContentionDuration;
  co_return status;
}

// A small commit's sync waits for all earlier writes to the disk. So while there are such commits,
// a large write keeps only one chunk in flight. See journal/storage-tail-latency.md.
Task<Status> WriteScheduler::WriteInChunks(DiskFile& file, uint64_t offset, BytesList data) {
  for (auto next = data.begin(); next != data.end();) {
    const bool should_split = ShouldSplitWrites();
    BytesList chunk;
    const uint64_t chunk_offset = offset;
    while (next != data.end() && (!should_split || offset - chunk_offset < kMinChunkSize)) {
      offset += chunk.emplace_back(std::move(*next++)).size();
    }
    if (next != data.end()) runtime_.ReachTracePoint("storage.write_split");
    CO_RETURN_IF_ERROR(co_await WriteAndMeasure(file, chunk_offset, std::move(chunk)));
  }
  co_return {};
}

Task<Status> WriteScheduler::WriteAndMeasure(DiskFile& file, uint64_t offset, BytesList data) {
  const TimePoint start_time = runtime_.GetTime();
  CO_RETURN_IF_ERROR(co_await file.WriteAndSync(offset, std::move(data)));
  if (start_time >= latency_window_end_time_) {
    latency_window_end_time_ = start_time + kLatencyWindow;
    previous_min_latency_ = std::exchange(min_latency_, Duration::max());
  }
  min_latency_ = std::min(min_latency_, runtime_.GetTime() - start_time);
  co_return {};
}

bool WriteScheduler::ShouldSplitWrites() const {
  return runtime_.GetTime() < contention_end_time_ &&
         std::min(min_latency_, previous_min_latency_) < kMinSeekLatency;
}

}  // namespace epochfs
