#include "storage/log/range_cache.h"

namespace epochfs {

void RangeCache::Insert(ContainerId container_id, uint32_t offset, Bytes data) {
  const Position position(container_id, offset);
  Erase(position);
  size_bytes_ += data.size();
  entries_by_position_[position] = entries_.insert(entries_.end(), {position, std::move(data)});
  while (size_bytes_ > capacity_bytes_) Erase(entries_.front().position);
}

std::optional<Bytes> RangeCache::Find(ContainerRange range) {
  BytesList slices;
  for (uint32_t offset = range.offset; offset < range.end_offset();
       offset += slices.back().size()) {
    const auto next = entries_by_position_.upper_bound({range.container_id, offset});
    if (next == entries_by_position_.begin()) return std::nullopt;
    const auto entry = std::prev(next)->second;
    const auto [container_id, entry_offset] = entry->position;
    if (container_id != range.container_id || entry_offset + entry->data.size() <= offset) {
      return std::nullopt;
    }
    entries_.splice(entries_.end(), entries_, entry);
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
  if (const auto node = entries_by_position_.extract(position)) {
    size_bytes_ -= node.mapped()->data.size();
    entries_.erase(node.mapped());
  }
}

}  // namespace epochfs
