#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/node_hash_map.h>

#include <variant>
#include <vector>

#include "base/generational_map.h"
#include "base/recency_list.h"
#include "client/cache/buffer_prefaulter.h"
#include "client/cache/cached_range.h"

namespace epochfs {

using SegmentPosition = std::pair<uint64_t, uint64_t>;  // Segment id and offset.

// The second level of DataCache: copies of the blocks that leave the heap, in memory that the
// kernel may reclaim. It admits only blocks that are likely to be read again, and blocks that were
// read once displace at most a quarter of the capacity. See journal/data-cache.md.
class ReclaimableCache {
 public:
  // A block that was read once is admitted if its file is larger than `large_file_size` and fits.
  ReclaimableCache(Runtime& runtime, uint64_t capacity_bytes, uint64_t large_file_size)
      : capacity_bytes_(capacity_bytes), large_file_size_(large_file_size), prefaulter_(runtime) {}

  // A block also counts as reread if it was recently offered before.
  void OfferBlock(SegmentPosition position, std::string_view data, uint64_t file_size,
                  bool is_reread);
  // Returns some of the `max_length` bytes at `position`, or none on a miss.
  Bytes CopyPrefix(SegmentPosition position, uint64_t max_length);
  // Returns the size that CopyPrefix would return. Does not count as a read.
  uint64_t GetPrefixLength(SegmentPosition position, uint64_t max_length);
  // Returns a reference to those bytes, unless their chunk is still being filled. Counts as a read.
  std::optional<CachedRange> ExportPrefix(SegmentPosition position, uint64_t max_length);

  // Includes the pages that the kernel has reclaimed.
  uint64_t size_bytes() const { return chunks_.size() * ReclaimableBuffer::kCapacity; }

 private:
  struct Queue;
  // The unit of eviction.
  struct Chunk : RecencyListEntry {
    Chunk(uint64_t chunk_id, ReclaimableBuffer memory)
        : id(chunk_id), buffer(std::make_shared<ReclaimableBuffer>(std::move(memory))) {}

    uint64_t id;
    std::shared_ptr<ReclaimableBuffer> buffer;
    bool is_exported = false;  // Other threads may then read the buffer, so it never changes.
    Queue* queue = nullptr;    // Its sealed_chunks has this chunk once the buffer is sealed.
    std::vector<SegmentPosition> range_keys;
  };
  struct Queue {
    RecencyList<Chunk> sealed_chunks;
    Chunk* open_chunk = nullptr;
  };
  struct Range {
    Chunk* chunk = nullptr;
    uint64_t buffer_offset = 0;
    uint64_t length = 0;
  };

  std::optional<Range> FindPrefix(SegmentPosition position, uint64_t max_length) const;
  void RecordReread(Chunk& chunk);
  void StoreBlock(Queue& queue, SegmentPosition position, std::string_view data);
  // Returns an empty chunk, or nullptr.
  Chunk* AllocateChunk(const Queue& queue);
  // Returns nullptr if `queue` may grow instead.
  Chunk* PopChunkToReuse(const Queue& queue);
  void RemoveRanges(Chunk& chunk);
  void EraseChunk(Chunk& chunk);

  const uint64_t capacity_bytes_;
  const uint64_t large_file_size_;
  BufferPrefaulter prefaulter_;
  uint64_t max_admitted_file_size_ = 0;
  uint64_t last_chunk_id_ = 0;
  absl::node_hash_map<uint64_t, Chunk> chunks_;
  absl::btree_map<SegmentPosition, Range> ranges_;  // By end position. They may overlap.
  GenerationalMap<SegmentPosition, std::monostate, 28'000> offered_blocks_;
  Queue read_once_;
  Queue reread_;
};

}  // namespace epochfs
