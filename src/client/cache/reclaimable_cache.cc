#include "client/cache/reclaimable_cache.h"

#include <algorithm>

namespace epochfs {
namespace {

constexpr uint64_t kChunkSize = ReclaimableBuffer::kCapacity;
// Limits the index, which the kernel cannot reclaim, to about 2% of the capacity.
constexpr size_t kMaxChunkRangeCount = 1024;

}  // namespace

void ReclaimableCache::OfferBlock(SegmentPosition position, std::string_view data,
                                  uint64_t file_size, bool is_reread) {
  if (is_reread || offered_blocks_.Find(position)) {
    StoreBlock(reread_, position, data);
  } else if (file_size > large_file_size_ && file_size <= capacity_bytes_) {
    max_admitted_file_size_ = std::max(max_admitted_file_size_, file_size);
    StoreBlock(read_once_, position, data);
  }
  offered_blocks_.Store(position, {});
}

Bytes ReclaimableCache::CopyPrefix(SegmentPosition position, uint64_t max_length) {
  const std::optional<Range> range = FindPrefix(position, max_length);
  if (!range) return {};
  Chunk& chunk = *range->chunk;
  std::optional<Bytes> copy = chunk.buffer->CopyRange(range->buffer_offset, range->length);
  if (!copy) {
    EraseChunk(chunk);
    return {};
  }
  RecordReread(chunk);
  return *std::move(copy);
}

std::optional<CachedRange> ReclaimableCache::ExportPrefix(SegmentPosition position,
                                                          uint64_t max_length) {
  const std::optional<Range> range = FindPrefix(position, max_length);
  if (!range || !range->chunk->is_linked()) return std::nullopt;
  Chunk& chunk = *range->chunk;
  chunk.is_exported = true;
  RecordReread(chunk);
  return CachedRange{.data = chunk.buffer->view().substr(range->buffer_offset, range->length),
                     .owner = chunk.buffer,
                     .buffer = chunk.buffer.get()};
}

void ReclaimableCache::RecordReread(Chunk& chunk) {
  if (chunk.is_linked()) {
    chunk.queue->sealed_chunks.Remove(chunk);
    reread_.sealed_chunks.MarkUsed(chunk, kChunkSize);
  }
  chunk.queue = &reread_;
}

uint64_t ReclaimableCache::GetPrefixLength(SegmentPosition position, uint64_t max_length) {
  const std::optional<Range> range = FindPrefix(position, max_length);
  if (!range) return 0;
  if (range->chunk->buffer->IsRangeIntact(range->buffer_offset, range->length))
    return range->length;
  EraseChunk(*range->chunk);
  return 0;
}

std::optional<ReclaimableCache::Range> ReclaimableCache::FindPrefix(SegmentPosition position,
                                                                    uint64_t max_length) const {
  const auto next = ranges_.upper_bound(position);
  if (next == ranges_.end() || next->first.first != position.first) return std::nullopt;
  const Range& range = next->second;
  const uint64_t remaining_length = next->first.second - position.second;
  if (remaining_length > range.length) return std::nullopt;
  return Range{.chunk = range.chunk,
               .buffer_offset = range.buffer_offset + range.length - remaining_length,
               .length = std::min(remaining_length, max_length)};
}

void ReclaimableCache::StoreBlock(Queue& queue, SegmentPosition position, std::string_view data) {
  while (!data.empty()) {
    if (queue.open_chunk == nullptr) {
      queue.open_chunk = AllocateChunk(queue);
      if (queue.open_chunk == nullptr) return;
      queue.open_chunk->queue = &queue;
    }
    Chunk& chunk = *queue.open_chunk;
    const Range range{.chunk = &chunk,
                      .buffer_offset = chunk.buffer->size(),
                      .length = chunk.buffer->Append(data)};
    data.remove_prefix(range.length);
    position.second += range.length;
    ranges_[position] = range;
    chunk.range_keys.push_back(position);
    if (chunk.buffer->size() < kChunkSize && chunk.range_keys.size() < kMaxChunkRangeCount)
      continue;
    chunk.buffer->Seal();
    chunk.queue->sealed_chunks.MarkUsed(chunk, kChunkSize);
    queue.open_chunk = nullptr;
  }
}

ReclaimableCache::Chunk* ReclaimableCache::AllocateChunk(const Queue& queue) {
  // The index and the page tables of reclaimed chunks would otherwise grow to the capacity.
  for (RecencyList<Chunk>* chunks : {&read_once_.sealed_chunks, &reread_.sealed_chunks}) {
    while (!chunks->empty() && !chunks->begin()->buffer->IsFirstPageResident())
      EraseChunk(*chunks->begin());
  }
  if (Chunk* const chunk = PopChunkToReuse(queue)) {
    if (!chunk->is_exported) {
      RemoveRanges(*chunk);
      chunk->buffer->Clear();
      return chunk;
    }
    EraseChunk(*chunk);
  }
  if (size_bytes() + kChunkSize > capacity_bytes_) return nullptr;
  std::optional<ReclaimableBuffer> buffer = prefaulter_.TakeBuffer();
  if (!buffer) return nullptr;
  const uint64_t chunk_id = ++last_chunk_id_;
  return &chunks_.try_emplace(chunk_id, chunk_id, *std::move(buffer)).first->second;
}

ReclaimableCache::Chunk* ReclaimableCache::PopChunkToReuse(const Queue& queue) {
  if (&queue == &read_once_) {
    // Enough for a file and its indexes. A longer scan reuses these pages and faults in no others.
    if (Chunk* chunk = read_once_.sealed_chunks.PopIfAbove(2 * max_admitted_file_size_))
      return chunk;
  }
  if (size_bytes() + kChunkSize <= capacity_bytes_) return nullptr;
  const bool should_evict_reread = !reread_.sealed_chunks.empty() &&
                                   read_once_.sealed_chunks.total_weight() < capacity_bytes_ / 4;
  return (should_evict_reread ? reread_ : read_once_).sealed_chunks.PopIfAbove(0);
}

void ReclaimableCache::RemoveRanges(Chunk& chunk) {
  for (const SegmentPosition& key : std::exchange(chunk.range_keys, {})) {
    const auto range = ranges_.find(key);
    if (range != ranges_.end() && range->second.chunk == &chunk) ranges_.erase(range);
  }
  chunk.queue->sealed_chunks.Remove(chunk);
}

void ReclaimableCache::EraseChunk(Chunk& chunk) {
  RemoveRanges(chunk);
  chunks_.erase(uint64_t{chunk.id});
}

}  // namespace epochfs
