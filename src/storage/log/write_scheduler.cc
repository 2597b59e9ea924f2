#include "storage/log/write_scheduler.h"

namespace epochfs {
namespace {

constexpr size_t kMinChunkSize = 192 * kKiB;  // A chunk is usually one write page.
constexpr Duration kContentionDuration = 20ms;
constexpr Duration kMaxSequentialGap = 5ms;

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
  const Status status = co_await file.WriteAndSync(offset, std::move(data));
  last_urgent_write_time_ = runtime_.GetTime();
  if (is_contention) contention_end_time_ = last_urgent_write_time_ + kContentionDuration;
  co_return status;
}

// A small commit's sync waits for all earlier writes to the disk. So while there are such commits,
// a large write keeps only one chunk in flight. See journal/storage-tail-latency.md.
Task<Status> WriteScheduler::WriteInChunks(DiskFile& file, uint64_t offset, BytesList data) {
  for (auto next = data.begin(); next != data.end();) {
    const bool is_contended = runtime_.GetTime() < contention_end_time_;
    BytesList chunk;
    const uint64_t chunk_offset = offset;
    while (next != data.end() && (!is_contended || offset - chunk_offset < kMinChunkSize)) {
      offset += chunk.emplace_back(std::move(*next++)).size();
    }
    if (next != data.end()) runtime_.ReachTracePoint("storage.write_split");
    CO_RETURN_IF_ERROR(co_await file.WriteAndSync(chunk_offset, std::move(chunk)));
  }
  co_return {};
}

}  // namespace epochfs
