#include "storage/store/container_compactor.h"

#include "base/metrics.h"

namespace epochfs {
namespace {

constexpr uint64_t kBatchSize = 1 * kMiB;

const Counter kRelocatedBytes("epochfs_storage_compacted_bytes_total",
                              "Bytes of live records that compaction copied.");

}  // namespace

bool ContainerCompactor::LiveRecord::IsCurrent() const {
  const auto* current = segment->FindRecord(location.segment_offset, location.payload_size);
  return current != nullptr && *current == location;
}

Task<> ContainerCompactor::Compact(ContainerHeader container, bool is_retry, BatchPause pause) {
  uint64_t damaged_bytes = 0;
  const Status status = co_await RelocateRecords(container, pause, damaged_bytes);
  if (index_.usage().GetLiveBytes(container.id) <= damaged_bytes || is_retry ||
      HasErrorCode(status, ErrorCode::kNoSpace)) {
    co_return;
  }
  LOG(kError, "cannot compact container_id={}: {}", container.id,
      status ? "an entry header is damaged" : status.error().message);
  damage_.RequestScrub();
}

Task<Status> ContainerCompactor::RelocateRecords(ContainerHeader container, const BatchPause& pause,
                                                 uint64_t& damaged_bytes) {
  ContainerScanner scanner(containers_, container);
  std::vector<LiveRecord> batch;
  uint64_t batch_size = 0;
  const auto relocate_batch = [&]() -> Task<Status> {
    CO_ASSIGN_OR_RETURN(const uint64_t size, co_await RelocateBatch(std::exchange(batch, {}),
                                                                    CachePolicy::kBypassCache));
    damaged_bytes += size;
    co_return {};
  };
  while (index_.usage().GetLiveBytes(container.id) > 0) {
    CO_ASSIGN_OR_RETURN(const std::optional<ScannedEntry> entry, co_await scanner.ReadNextEntry());
    if (!entry) break;
    if (entry->fields.type != EntryType::kRecord) continue;
    LiveRecord record{.location = GetRecordLocation(*entry)};
    CO_ASSIGN_OR_RETURN(record.segment, co_await index_.Load(GetSegmentKey(*entry)));
    if (!record.IsCurrent()) continue;
    batch_size += record.location.entry_size();
    batch.push_back(std::move(record));
    if (batch_size >= std::min(kBatchSize, index_.usage().GetLiveBytes(container.id))) {
      CO_RETURN_IF_ERROR(co_await relocate_batch());
      if (index_.usage().GetLiveBytes(container.id) > 0) co_await pause(batch_size);
      batch_size = 0;
    }
  }
  co_return co_await relocate_batch();
}

Task<Result<uint64_t>> ContainerCompactor::RelocateBatch(std::vector<LiveRecord> records,
                                                         CachePolicy cache_policy) {
  std::vector<ContainerRange> ranges;
  ranges.reserve(records.size());
  for (const LiveRecord& record : records) ranges.push_back(record.location.GetEntryRange());
  CO_ASSIGN_OR_RETURN(const std::vector<Bytes> entries,
                      co_await reader_.ReadRanges(ranges, cache_policy));
  uint64_t damaged_bytes = 0;
  CommitPtr commit;
  for (size_t index = 0; index < records.size(); ++index) {
    if (!records[index].IsCurrent()) continue;
    const auto& [segment, location] = records[index];
    if (const Result<Record> record = DecodeRecord(segment->key(), location, entries[index])) {
      commit = writer_.RewriteRecord(*segment, *record);
      kRelocatedBytes.Increment(location.entry_size());
    } else {
      damage_.AddSegment(segment->key());
      damaged_bytes += location.entry_size();
    }
  }
  CO_RETURN_IF_ERROR(co_await WaitForCommit(commit));
  co_return damaged_bytes;
}

}  // namespace epochfs
