#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/inlined_vector.h>

#include <memory>
#include <span>

#include "client/cache/reclaimable_cache.h"
#include "stream/storage_client.h"

namespace epochfs {

// A bounded cache of segment ranges. Committed bytes of a segment never change, so it needs no
// invalidation: coherence is a matter of the extent map alone.
//
// The heap holds readahead and a few recently read blocks, in the buffers that received them. The
// rest of the capacity is a ReclaimableCache.
class DataCache {
 public:
  DataCache(StorageClient& storage, uint64_t capacity_bytes);

  // Returns the logical range [offset, end_offset), with zeros for holes. `extents` are ascending
  // and inside the range. Fails like StorageClient::ReadExtent.
  Task<Result<BytesList>> Read(std::span<const pb::Extent> extents, uint64_t offset,
                               uint64_t end_offset, uint64_t file_size);
  // Starts to load `extents`, unless the loads in flight already fill the readahead capacity.
  void Prefetch(std::span<const pb::Extent> extents, uint64_t file_size);
  // A sequential reader of a coded segment prefetches the locations of those after its readahead.
  bool IsKnownToBeCoded(const pb::Extent& extent) const;
  void PrefetchLocations(std::vector<pb::Extent> extents);
  // Appends the loaded data of `extents` to `ranges`, which counts as its first read. Stops at the
  // first other byte, or once it has added `max_heap_bytes` of the heap. Returns that amount.
  uint64_t ExportRanges(std::span<const pb::Extent> extents, uint64_t max_heap_bytes,
                        std::vector<CachedRange>& ranges);

  uint64_t readahead_capacity_bytes() const { return unread_capacity_bytes_; }

 private:
  // The result of one storage read. The blocks of a segment do not overlap.
  struct Block : RecencyListEntry {
    SegmentPosition GetEndPosition() const { return {position.first, position.second + length}; }

    SegmentPosition position;
    uint64_t length = 0;
    uint64_t file_size = 0;
    uint64_t read_bytes = 0;  // The sum over all reads.
    Result<Bytes> data;
    std::shared_ptr<const Bytes> exported_data;  // The owner for a CachedRange.
    Event loaded;
  };
  struct BlockRange {
    std::shared_ptr<Block> block;
    uint64_t logical_offset;
    uint64_t block_offset;
    uint64_t length;
  };
  using BlockRanges = absl::InlinedVector<BlockRange, 2>;

  // Each of these returns a range for a prefix of `extent`.
  std::optional<BlockRange> FindBlock(const pb::Extent& extent) const;
  std::optional<BlockRange> CopyReclaimableBlock(const pb::Extent& extent);
  BlockRange StartLoad(pb::Extent extent, uint64_t file_size);

  std::optional<CachedRange> ExportBlock(const BlockRange& range);
  Task<> LoadBlock(std::shared_ptr<Block> block, pb::Extent extent);
  // May evict any loaded block, `block` too.
  void RecordUse(Block& block, uint64_t read_bytes);
  RecencyList<Block>& GetRecencyList(const Block& block);
  void EvictBlocks(RecencyList<Block>& blocks, uint64_t capacity_bytes);

  StorageClient& storage_;
  const uint64_t read_capacity_bytes_;
  const uint64_t unread_capacity_bytes_;
  uint64_t loading_bytes_ = 0;
  ReclaimableCache reclaimable_cache_;
  absl::btree_map<SegmentPosition, std::shared_ptr<Block>> blocks_;  // By end position.
  // Each loaded block is in one of these, depending on whether read_bytes has reached its length.
  RecencyList<Block> read_blocks_;
  RecencyList<Block> unread_blocks_;
  TaskScope loads_;
};

}  // namespace epochfs
