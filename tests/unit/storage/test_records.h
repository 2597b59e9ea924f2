// Deterministic segment content for the storage tests.
#pragma once

#include <string>

#include "storage/store/record.h"

namespace epochfs {

// Returns the bytes [offset, offset + length) of a segment. Each 8-byte word is unique, so a range
// of 16 bytes serves as a pattern to find on a disk.
inline std::string MakePayload(SegmentId segment_id, uint64_t offset, size_t length) {
  std::string payload;
  payload.reserve(length + 16);
  for (uint64_t index = offset / 8; index * 8 < offset + length; ++index) {
    const uint64_t word = ((ToInteger(segment_id) << 24) + index + 1) * 0x9E37'79B9'7F4A'7C15;
    payload.append(reinterpret_cast<const char*>(&word), sizeof(word));
  }
  return payload.substr(offset % 8, length);
}

inline Record MakeRecord(SegmentId segment_id, uint64_t offset, size_t length) {
  Record record{.segment_offset = offset,
                .group_version = 1,
                .metadata = fmt::format("<header {} {}>", segment_id, offset),
                .payload = Bytes::FromString(MakePayload(segment_id, offset, length))};
  record.checksums = ComputeBlockChecksums(record.payload.view());
  return record;
}

}  // namespace epochfs
