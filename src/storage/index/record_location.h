#pragma once

#include <cstdint>

#include "storage/log/container_scanner.h"
#include "storage/segment_key.h"

namespace epochfs {

// Where one record of a segment is stored.
struct RecordLocation {
  uint64_t segment_offset = 0;
  ContainerId container_id{};
  uint32_t container_offset = 0;  // Of the entry's header.
  uint32_t header_size = 0;
  uint32_t payload_size = 0;

  uint64_t end_offset() const { return segment_offset + payload_size; }
  uint32_t entry_size() const { return header_size + payload_size; }
  ContainerRange GetEntryRange() const { return {container_id, container_offset, entry_size()}; }
  bool operator==(const RecordLocation& other) const = default;
};

inline SegmentKey GetSegmentKey(const ScannedEntry& entry) {
  return {entry.fields.group_id, SegmentId{entry.fields.object_id}};
}

inline RecordLocation GetRecordLocation(const ScannedEntry& entry) {
  const EntryFields& fields = entry.fields;
  return {fields.segment_offset, entry.container_id, entry.offset,
          static_cast<uint32_t>(GetEntryHeaderSize(fields.metadata_size, fields.payload_size)),
          fields.payload_size};
}

}  // namespace epochfs
