#include "stream/write_assembler.h"

#include <algorithm>

namespace epochfs {

StoredPart::StoredPart(const pb::SegmentGrant& segment, const pb::RecordInfo& record)
    : header(record.header()) {
  extent.set_offset(header.offset());
  extent.set_length(record.length());
  extent.set_segment_id(segment.segment_id());
  extent.set_group_id(segment.group_id());
  extent.set_segment_offset(record.segment_offset());
}

void WriteAssembler::AddPart(StoredPart part) {
  acknowledged_sequence_ = std::max({acknowledged_sequence_, part.header.acknowledged_sequence(),
                                     part.header.legacy_acknowledged_sequence()});
  if (part.header.sequence() < next_sequence_) return;
  const auto [position, is_first_copy] =
      parts_.try_emplace({part.header.sequence(), part.header.part_index()}, part);
  if (is_first_copy) return;
  const auto get_rank = [](const StoredPart& copy) {
    return std::pair(!copy.has_all_replicas, copy.extent.segment_id());
  };
  if (get_rank(part) < get_rank(position->second)) position->second = std::move(part);
  position->second.has_other_copy = true;
}

std::vector<StoredPart> WriteAssembler::TakeNextWrite() {
  if (parts_.empty()) return {};
  const uint32_t part_count = parts_.begin()->second.header.part_count();
  if (part_count == 0) return {};
  uint64_t offset = parts_.begin()->second.extent.offset();
  auto position = parts_.begin();
  for (uint32_t index = 0; index < part_count; ++index, ++position) {
    if (position == parts_.end() || position->first != std::pair(next_sequence_, index)) return {};
    const pb::Extent& extent = position->second.extent;
    if (extent.offset() != offset || extent.length() > UINT64_MAX - offset) return {};
    offset += extent.length();
  }
  std::vector<StoredPart> parts;
  parts.reserve(part_count);
  while (parts_.begin() != position) {
    parts.push_back(std::move(parts_.extract(parts_.begin()).mapped()));
  }
  ++next_sequence_;
  return parts;
}

void WriteAssembler::SkipLostWrites() {
  parts_.erase(parts_.begin(), parts_.lower_bound({next_sequence_ + 1, 0}));
  next_sequence_ = std::min(acknowledged_sequence_ + 1,
                            parts_.empty() ? UINT64_MAX : parts_.begin()->first.first);
}

}  // namespace epochfs
