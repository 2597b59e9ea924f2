#include "storage/log/range_cache.h"

namespace epochfs {

void RangeCache::Insert(ContainerId container_id, uint32_t offset, Bytes data) {
  const Position position(container_id, offset);
  Erase(position);
  auto entry = std::make_unique<Entry>(Entry{.position = position, .data = std::move(data)});
  recency_list_.MarkUsed(*entry, entry->data.size());
  entries_by_position_[position] = std::move(entry);
  while (const Entry* const oldest = recency_list_.PopIfAbove(capacity_bytes_))
    Erase(oldest->position);
}

std::optional<Bytes> RangeCache::Find(ContainerRange range) {
  BytesList slices;
  for (uint32_t offset = range.offset; offset < range.end_offset();
       offset += slices.back().size()) {
    const auto next = entries_by_position_.upper_bound({range.container_id, offset});
    if (next == entries_by_position_.begin()) return std::nullopt;
    const auto& entry = std::prev(next)->second;
    const auto [container_id, entry_offset] = entry->position;
    if (container_id != range.container_id || entry_offset + entry->data.size() <= offset) {
      return std::nullopt;
    }
    recency_list_.MarkUsed(*entry, entry->data.size());
    slices.push_back(entry->data.Slice(offset - entry_offset, range.end_offset() - offset));
  }
  return Concatenate(slices);
}

void RangeCache::EraseContainer(ContainerId container_id) {
  while (true) {
    const auto entry = entries_by_position_.lower_bound({container_id, 0});
    if (entry == entries_by_position_.end() || entry->first.first != container_id) return;
    Erase(entry->first);
  }
}

void RangeCache::Erase(Position position) {
  if (const auto node = entries_by_position_.extract(position))
    recency_list_.Remove(*node.mapped());
}

}  // namespace epochfs
