#include "client/cache/data_cache.h"

#include <absl/functional/function_ref.h>

#include <algorithm>

#include "base/metrics.h"
#include "stream/coding/stripe_read.h"
#include "stream/extent_map.h"

namespace epochfs {
namespace {

const Counter kFetchedBytes("epochfs_client_fetched_bytes_total",
                            "Bytes read from storage nodes, readahead included.");

constexpr uint64_t kMaxBlockSize = kMiB;
constexpr uint64_t kBlockOverheadBytes = 256;
// Small, so that data which is read once reuses the same pages.
constexpr uint64_t kMaxReadCapacityBytes = 32 * kMiB;
constexpr uint64_t kMaxUnreadCapacityBytes = 256 * kMiB;

void AppendZeros(BytesList& list, uint64_t length) {
  if (length == 0) return;
  // Never destroyed, because the event loop may run during exit.
  static const Bytes& kZeros = *new Bytes(Bytes::FromString(std::string(kMaxBlockSize, '\0')));
  for (; length > 0; length -= list.back().size()) list.push_back(kZeros.Slice(0, length));
}

SegmentPosition GetPosition(const pb::Extent& extent) {
  return {extent.segment_id(), extent.segment_offset()};
}

// Calls `consume` with the remainder of each extent. It returns the length that it has consumed.
void ConsumeExtents(std::span<const pb::Extent> extents,
                    absl::FunctionRef<uint64_t(const pb::Extent&)> consume) {
  for (const pb::Extent& extent : extents) {
    const uint64_t end_offset = GetEndOffset(extent);
    for (uint64_t offset = extent.offset(); offset < end_offset;)
      offset += consume(ClipExtent(extent, offset, end_offset));
  }
}

}  // namespace

DataCache::DataCache(StorageClient& storage, uint64_t capacity_bytes)
    : storage_(storage),
      read_capacity_bytes_(std::min(capacity_bytes / 2, kMaxReadCapacityBytes)),
      unread_capacity_bytes_(std::min(capacity_bytes / 2, kMaxUnreadCapacityBytes)),
      reclaimable_cache_(storage.runtime(),
                         capacity_bytes - read_capacity_bytes_ - unread_capacity_bytes_,
                         /*large_file_size=*/read_capacity_bytes_) {}

Task<Result<BytesList>> DataCache::Read(std::span<const pb::Extent> extents, uint64_t offset,
                                        uint64_t end_offset, uint64_t file_size) {
  BlockRanges ranges;
  ConsumeExtents(extents, [&](const pb::Extent& extent) {
    std::optional<BlockRange> range = FindBlock(extent);
    if (!range) {
      if (auto copy = CopyReclaimableBlock(extent)) return ranges.emplace_back(*copy).length;
      range = StartLoad(extent, file_size);
    }
    RecordUse(*range->block, range->length);
    return ranges.emplace_back(*std::move(range)).length;
  });
  BytesList result;
  for (const BlockRange& range : ranges) {
    co_await range.block->loaded.Wait();
    if (!range.block->data) co_return std::unexpected(range.block->data.error());
    AppendZeros(result, range.logical_offset - offset);
    result.push_back(range.block->data->Slice(range.block_offset, range.length));
    offset = range.logical_offset + range.length;
  }
  AppendZeros(result, end_offset - offset);
  co_return result;
}

void DataCache::Prefetch(std::span<const pb::Extent> extents, uint64_t file_size) {
  if (loading_bytes_ >= unread_capacity_bytes_) return;
  ConsumeExtents(extents, [&](const pb::Extent& extent) {
    if (const std::optional<BlockRange> range = FindBlock(extent)) return range->length;
    const uint64_t length =
        reclaimable_cache_.GetPrefixLength(GetPosition(extent), extent.length());
    return length > 0 ? length : StartLoad(extent, file_size).length;
  });
}

bool DataCache::IsKnownToBeCoded(const pb::Extent& extent) const {
  return storage_.stripe_locator().FindCachedStripe(SegmentId{extent.segment_id()}) != nullptr;
}

void DataCache::PrefetchLocations(std::vector<pb::Extent> extents) {
  loads_.Spawn(PrefetchStripes(storage_, std::move(extents)));
}

uint64_t DataCache::ExportRanges(std::span<const pb::Extent> extents, uint64_t max_heap_bytes,
                                 std::vector<CachedRange>& ranges) {
  uint64_t heap_bytes = 0;
  bool is_stopped = false;
  ConsumeExtents(extents, [&](const pb::Extent& extent) -> uint64_t {
    if (is_stopped) return extent.length();
    std::optional<CachedRange> range =
        reclaimable_cache_.ExportPrefix(GetPosition(extent), extent.length());
    if (const auto block_range = FindBlock(extent); block_range && heap_bytes < max_heap_bytes) {
      range = ExportBlock(*block_range);
      heap_bytes += block_range->length;
    }
    is_stopped = !range;
    if (is_stopped) return extent.length();
    range->offset = extent.offset();
    return ranges.emplace_back(*std::move(range)).data.size();
  });
  return heap_bytes;
}

std::optional<CachedRange> DataCache::ExportBlock(const BlockRange& range) {
  Block& block = *range.block;
  if (!block.loaded.is_set() || !block.data) return std::nullopt;
  if (!block.exported_data) block.exported_data = std::make_shared<const Bytes>(*block.data);
  const uint64_t end_offset = range.block_offset + range.length;
  RecordUse(block, end_offset - std::min(block.read_bytes, end_offset));
  return CachedRange{.data = block.data->view().substr(range.block_offset, range.length),
                     .owner = block.exported_data};
}

std::optional<DataCache::BlockRange> DataCache::FindBlock(const pb::Extent& extent) const {
  const auto next = blocks_.upper_bound(GetPosition(extent));
  if (next == blocks_.end() || next->second->position > GetPosition(extent)) return std::nullopt;
  const uint64_t block_offset = extent.segment_offset() - next->second->position.second;
  return BlockRange{.block = next->second,
                    .logical_offset = extent.offset(),
                    .block_offset = block_offset,
                    .length = std::min(extent.length(), next->second->length - block_offset)};
}

// The block belongs to one read, and is not in blocks_.
std::optional<DataCache::BlockRange> DataCache::CopyReclaimableBlock(const pb::Extent& extent) {
  const Bytes copy = reclaimable_cache_.CopyPrefix(GetPosition(extent), extent.length());
  if (copy.empty()) return std::nullopt;
  const auto block = std::make_shared<Block>();
  block->data = copy;
  block->loaded.Set();
  return BlockRange{.block = block, .logical_offset = extent.offset(), .length = copy.size()};
}

DataCache::BlockRange DataCache::StartLoad(pb::Extent extent, uint64_t file_size) {
  const auto block = std::make_shared<Block>();
  block->position = GetPosition(extent);
  block->length = std::min(GetDirectReadLength(storage_, extent), kMaxBlockSize);
  block->file_size = file_size;
  const auto next = blocks_.upper_bound(block->position);
  if (next != blocks_.end() && next->second->position < block->GetEndPosition())
    block->length = next->second->position.second - extent.segment_offset();
  blocks_.emplace(block->GetEndPosition(), block);
  extent.set_length(block->length);
  loads_.Spawn(LoadBlock(block, extent));
  return {.block = block, .logical_offset = extent.offset(), .length = block->length};
}

Task<> DataCache::LoadBlock(std::shared_ptr<Block> block, pb::Extent extent) {
  loading_bytes_ += block->length;
  block->data = co_await storage_.ReadExtent(std::move(extent));
  loading_bytes_ -= block->length;
  block->loaded.Set();
  if (!block->data) {
    blocks_.erase(block->GetEndPosition());
    co_return;
  }
  kFetchedBytes.Increment(static_cast<double>(block->length));
  RecordUse(*block, /*read_bytes=*/0);
}

void DataCache::RecordUse(Block& block, uint64_t read_bytes) {
  GetRecencyList(block).Remove(block);
  block.read_bytes += read_bytes;
  if (!block.loaded.is_set() || !block.data) return;
  GetRecencyList(block).MarkUsed(block, block.length + kBlockOverheadBytes);
  EvictBlocks(read_blocks_, read_capacity_bytes_);
  EvictBlocks(unread_blocks_, unread_capacity_bytes_);
}

RecencyList<DataCache::Block>& DataCache::GetRecencyList(const Block& block) {
  return block.read_bytes < block.length ? unread_blocks_ : read_blocks_;
}

void DataCache::EvictBlocks(RecencyList<Block>& blocks, uint64_t capacity_bytes) {
  while (const Block* const block = blocks.PopIfAbove(capacity_bytes)) {
    reclaimable_cache_.OfferBlock(block->position, block->data->view(), block->file_size,
                                  /*is_reread=*/block->read_bytes > block->length);
    blocks_.erase(block->GetEndPosition());
  }
}

}  // namespace epochfs
