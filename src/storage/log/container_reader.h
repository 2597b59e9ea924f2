#pragma once

#include <span>
#include <vector>

#include "storage/log/container_set.h"
#include "storage/log/range_cache.h"

namespace epochfs {

enum class CachePolicy : uint8_t { kUseCache, kBypassCache };

// Reads synced ranges of containers. Written and read ranges have separate caches, so that a stream
// of writes does not evict a file that many clients read.
class ContainerReader {
 public:
  ContainerReader(ContainerSet& containers, RangeCache& write_cache, uint64_t read_cache_bytes)
      : containers_(containers), write_cache_(write_cache), read_cache_(read_cache_bytes) {}

  // Returns the unverified bytes of each range. Nearby ascending ranges share one disk request.
  // Every failure, an I/O error included, is kCorrupt.
  Task<Result<std::vector<Bytes>>> ReadRanges(std::span<const ContainerRange> ranges,
                                              CachePolicy cache_policy);
  // Frees the cached ranges of a released container, so that memory follows the stored data.
  void EvictContainer(ContainerId container_id);
  uint64_t GetCachedBytes() const { return write_cache_.size_bytes() + read_cache_.size_bytes(); }

 private:
  std::optional<Bytes> FindCached(const ContainerRange& range);
  // Concurrent reads of a range, such as a request and its retry, share one disk request.
  Task<Result<Bytes>> ReadThroughCache(ContainerRange range);
  Task<Result<Bytes>> ReadFromDisk(ContainerRange range, CachePolicy cache_policy);

  ContainerSet& containers_;
  RangeCache& write_cache_;
  RangeCache read_cache_;
  // The disk requests in flight that will fill read_cache_, by container and offset.
  std::map<std::pair<ContainerId, uint32_t>, std::shared_ptr<Event>> pending_reads_;
};

}  // namespace epochfs
