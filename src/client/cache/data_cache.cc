#include "client/cache/data_cache.h"

#include <algorithm>

#include "base/metrics.h"
#include "stream/extent_map.h"

namespace epochfs {
namespace {

const Counter kFetchedBytes("epochfs_client_fetched_bytes_total",
                            "Bytes read from storage nodes, readahead included.");

constexpr uint64_t kMaxBlockSize = kMiB;
// Smaller results may be slices of a much larger network buffer.
constexpr uint64_t kMinUncopiedBlockSize = 64 * kKiB;
constexpr uint64_t kBlockOverheadBytes = 256;

void AppendZeros(BytesList& list, uint64_t length) {
  if (length == 0) return;
  static const Bytes kZeros = Bytes::FromString(std::string(kMaxBlockSize, '\0'));
  for (; length > 0; length -= list.back().size()) list.push_back(kZeros.Slice(0, length));
}

}  // namespace

Task<Result<BytesList>> DataCache::Read(std::span<const pb::Extent> extents, uint64_t offset,
                                        uint64_t end_offset) {
  BytesList result;
  for (const BlockRange& range : FindOrLoadBlocks(extents)) {
    co_await range.block->loaded.Wait();
    if (!range.block->data) co_return std::unexpected(range.block->data.error());
    AppendZeros(result, range.logical_offset - offset);
    result.push_back(range.block->data->Slice(range.block_offset, range.length));
    offset = range.logical_offset + range.length;
  }
  AppendZeros(result, end_offset - offset);
  co_return result;
}

void DataCache::Prefetch(std::span<const pb::Extent> extents) {
  if (loading_bytes_ < capacity_bytes_) FindOrLoadBlocks(extents);
}

DataCache::BlockRanges DataCache::FindOrLoadBlocks(std::span<const pb::Extent> extents) {
  BlockRanges ranges;
  for (const pb::Extent& extent : extents) {
    const uint64_t end_offset = GetEndOffset(extent);
    for (uint64_t offset = extent.offset(); offset < end_offset; offset += ranges.back().length) {
      const pb::Extent remainder = ClipExtent(extent, offset, end_offset);
      const std::shared_ptr<Block> block = FindOrLoadFirstBlock(remainder);
      ranges.push_back(
          {.block = block,
           .logical_offset = offset,
           .block_offset = remainder.segment_offset() - block->segment_offset,
           .length = std::min(remainder.length(), block->key.second - remainder.segment_offset())});
    }
  }
  return ranges;
}

std::shared_ptr<DataCache::Block> DataCache::FindOrLoadFirstBlock(pb::Extent extent) {
  extent.set_length(std::min(extent.length(), kMaxBlockSize));
  const auto next = blocks_.upper_bound({extent.segment_id(), extent.segment_offset()});
  if (next != blocks_.end() && next->first.first == extent.segment_id()) {
    Block& block = *next->second;
    if (block.segment_offset <= extent.segment_offset()) {
      if (block.is_linked())
        recency_list_.splice(recency_list_.end(), recency_list_, recency_list_.iterator_to(block));
      return next->second;
    }
    extent.set_length(std::min(extent.length(), block.segment_offset - extent.segment_offset()));
  }
  auto block = std::make_shared<Block>();
  block->key = {extent.segment_id(), extent.segment_offset() + extent.length()};
  block->segment_offset = extent.segment_offset();
  blocks_.emplace(block->key, block);
  loads_.Spawn(LoadBlock(block, std::move(extent)));
  return block;
}

Task<> DataCache::LoadBlock(std::shared_ptr<Block> block, pb::Extent extent) {
  const uint64_t length = extent.length();
  loading_bytes_ += length;
  block->data = co_await storage_.ReadExtent(std::move(extent));
  loading_bytes_ -= length;
  block->loaded.Set();
  if (!block->data) {
    blocks_.erase(block->key);
    co_return;
  }
  kFetchedBytes.Increment(static_cast<double>(length));
  if (length < kMinUncopiedBlockSize) block->data = Bytes::Copy(block->data->view());
  recency_list_.push_back(*block);
  loaded_bytes_ += length + kBlockOverheadBytes;
  while (loaded_bytes_ > capacity_bytes_) {
    const Block& oldest = recency_list_.front();
    loaded_bytes_ -= oldest.data->size() + kBlockOverheadBytes;
    recency_list_.pop_front();
    blocks_.erase(BlockKey(oldest.key));
  }
}

}  // namespace epochfs
