#pragma once

#include <string>

#include "base/bytes.h"
#include "base/result.h"
#include "storage/index/record_location.h"

namespace epochfs {

// A whole record whose checksums match its payload.
struct Record {
  uint64_t segment_offset = 0;
  uint64_t group_version = 0;
  std::string metadata;  // A serialized pb::RecordHeader.
  Bytes payload;
  BlockChecksums checksums;

  uint32_t checksum() const { return checksums.back(); }
  uint32_t header_size() const { return GetEntryHeaderSize(metadata.size(), payload.size()); }
  uint32_t entry_size() const { return header_size() + payload.size(); }
};

// Computes `record`'s checksums. Fails with kInvalidArgument if a size is past its limit, or with
// kCorrupt if the payload's CRC32C is not `expected_checksum`.
Result<Record> ValidateRecord(Record record, uint32_t expected_checksum);

// Each fails with kCorrupt unless the bytes are those of the record at `location` of segment `key`.
Result<EntryHeader> DecodeRecordHeader(const SegmentKey& key, const RecordLocation& location,
                                       std::string_view header);
Result<Record> DecodeRecord(const SegmentKey& key, const RecordLocation& location,
                            const Bytes& entry);

std::unexpected<Error> MakeCorruptRecordError(const SegmentKey& key,
                                              const RecordLocation& location);

}  // namespace epochfs
