#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/inlined_vector.h>

#include <boost/intrusive/list.hpp>
#include <memory>
#include <span>

#include "stream/storage_client.h"

namespace epochfs {

// A bounded cache of segment ranges. Committed bytes of a segment never change, so it needs no
// invalidation: coherence is a matter of the extent map alone.
class DataCache {
 public:
  DataCache(StorageClient& storage, uint64_t capacity_bytes)
      : storage_(storage), capacity_bytes_(capacity_bytes) {}

  // Returns the logical range [offset, end_offset), with zeros for holes. `extents` are ascending
  // and inside the range. Fails like StorageClient::ReadExtent.
  Task<Result<BytesList>> Read(std::span<const pb::Extent> extents, uint64_t offset,
                               uint64_t end_offset);
  // Starts to load `extents`, unless the loads in flight already fill the cache.
  void Prefetch(std::span<const pb::Extent> extents);

  uint64_t capacity_bytes() const { return capacity_bytes_; }

 private:
  using BlockKey = std::pair<uint64_t, uint64_t>;  // Segment id and end offset.

  // The result of one storage read. The blocks of a segment do not overlap.
  struct Block : boost::intrusive::list_base_hook<> {
    BlockKey key;
    uint64_t segment_offset = 0;
    Result<Bytes> data;
    Event loaded;
  };
  struct BlockRange {
    std::shared_ptr<Block> block;
    uint64_t logical_offset;
    uint64_t block_offset;
    uint64_t length;
  };
  using BlockRanges = absl::InlinedVector<BlockRange, 2>;

  // Returns the blocks that cover `extents`, and starts to load the missing ones.
  BlockRanges FindOrLoadBlocks(std::span<const pb::Extent> extents);
  std::shared_ptr<Block> FindOrLoadFirstBlock(pb::Extent extent);
  Task<> LoadBlock(std::shared_ptr<Block> block, pb::Extent extent);

  StorageClient& storage_;
  uint64_t capacity_bytes_;
  uint64_t loaded_bytes_ = 0;
  uint64_t loading_bytes_ = 0;
  absl::btree_map<BlockKey, std::shared_ptr<Block>> blocks_;
  boost::intrusive::list<Block> recency_list_;  // The loaded blocks, oldest first.
  TaskScope loads_;
};

}  // namespace epochfs
