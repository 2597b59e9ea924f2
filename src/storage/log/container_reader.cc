#include "storage/log/container_reader.h"

#include <absl/cleanup/cleanup.h>

#include "base/metrics.h"
#include "runtime/for_each.h"

namespace epochfs {
namespace {

constexpr uint32_t kMaxCoalescedGap = 16 * kKiB;
constexpr uint32_t kMaxCoalescedSize = 2 * kMiB;
constexpr size_t kReadConcurrency = 8;

const Counter kDiskReadBytes("epochfs_storage_disk_read_bytes_total",
                             "Bytes of records read from the disk instead of a cache.");

struct DiskRequest {
  ContainerRange range;
  std::vector<size_t> range_indexes;
  uint32_t gap_bytes = 0;

  bool TryExtend(const ContainerRange& next) {
    if (next.container_id != range.container_id || next.offset < range.end_offset() ||
        next.offset - range.end_offset() > kMaxCoalescedGap || range.length >= kMaxCoalescedSize) {
      return false;
    }
    gap_bytes += next.offset - range.end_offset();
    range.length = next.end_offset() - range.offset;
    return true;
  }
};

}  // namespace

Task<Result<std::vector<Bytes>>> ContainerReader::ReadRanges(std::span<const ContainerRange> ranges,
                                                             CachePolicy cache_policy) {
  std::vector<Bytes> results(ranges.size());
  std::vector<DiskRequest> requests;
  for (size_t index = 0; index < ranges.size(); ++index) {
    if (auto cached =
            cache_policy == CachePolicy::kUseCache ? FindCached(ranges[index]) : std::nullopt) {
      results[index] = *std::move(cached);
      continue;
    }
    if (requests.empty() || !requests.back().TryExtend(ranges[index])) {
      requests.push_back({.range = ranges[index]});
    }
    requests.back().range_indexes.push_back(index);
  }
  CO_RETURN_IF_ERROR(co_await ForEachConcurrently(
      requests, kReadConcurrency, [&](const DiskRequest& request) -> Task<Status> {
        CO_ASSIGN_OR_RETURN(const Bytes data,
                            co_await (cache_policy == CachePolicy::kUseCache
                                          ? ReadThroughCache(request.range)
                                          : ReadFromDisk(request.range, cache_policy)));
        for (const size_t index : request.range_indexes) {
          results[index] =
              data.Slice(ranges[index].offset - request.range.offset, ranges[index].length);
          // A slice would keep the gaps in memory too.
          if (request.gap_bytes > data.size() / 2)
            results[index] = Bytes::Copy(results[index].view());
        }
        co_return {};
      }));
  co_return results;
}

void ContainerReader::EvictContainer(ContainerId container_id) {
  write_cache_.EraseContainer(container_id);
  read_cache_.EraseContainer(container_id);
}

std::optional<Bytes> ContainerReader::FindCached(const ContainerRange& range) {
  return write_cache_.Find(range).or_else([&] { return read_cache_.Find(range); });
}

Task<Result<Bytes>> ContainerReader::ReadThroughCache(ContainerRange range) {
  const std::pair position(range.container_id, range.offset);
  while (pending_reads_.contains(position)) {
    const std::shared_ptr<Event> finished = pending_reads_[position];
    co_await finished->Wait();
  }
  if (std::optional<Bytes> cached = read_cache_.Find(range)) co_return *std::move(cached);
  pending_reads_[position] = std::make_shared<Event>();
  const absl::Cleanup finish_read = [&] { pending_reads_.extract(position).mapped()->Set(); };
  co_return co_await ReadFromDisk(range, CachePolicy::kUseCache);
}

Task<Result<Bytes>> ContainerReader::ReadFromDisk(ContainerRange range, CachePolicy cache_policy) {
  const uint64_t offset = RoundDownToBlock(range.offset);
  const Result<Bytes> blocks = co_await containers_.ReadBlocks(range);
  if (!blocks || offset + blocks->size() < range.end_offset()) {
    co_return MakeError(ErrorCode::kCorrupt, "cannot read container_id={} at offset={}: {}",
                        range.container_id, range.offset,
                        blocks ? "end of file" : blocks.error().message);
  }
  kDiskReadBytes.Increment(static_cast<double>(blocks->size()));
  if (cache_policy == CachePolicy::kUseCache &&
      containers_.containers().contains(range.container_id)) {
    read_cache_.Insert(range.container_id, offset, *blocks);
  }
  co_return blocks->Slice(range.offset - offset, range.length);
}

}  // namespace epochfs
