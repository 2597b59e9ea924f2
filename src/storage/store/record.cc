#include "storage/store/record.h"

namespace epochfs {

Result<Record> ValidateRecord(Record record, uint32_t expected_checksum) {
  if (record.payload.empty() || record.payload.size() > kMaxRecordSize ||
      record.metadata.size() > kMaxMetadataSize) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "payload_size={} must be from 1 to {}, and header_size={} at most {}",
                     record.payload.size(), kMaxRecordSize, record.metadata.size(),
                     kMaxMetadataSize);
  }
  record.checksums = ComputeBlockChecksums(record.payload.view());
  if (record.checksum() != expected_checksum) {
    return MakeError(ErrorCode::kCorrupt, "payload checksum={:08x}, expected {:08x}",
                     record.checksum(), expected_checksum);
  }
  return record;
}

Result<EntryHeader> DecodeRecordHeader(const SegmentKey& key, const RecordLocation& location,
                                       std::string_view header) {
  std::optional<EntryHeader> decoded = DecodeEntryHeader(header, location.container_offset);
  if (!decoded) return MakeCorruptRecordError(key, location);
  const ScannedEntry entry{location.container_id, location.container_offset, decoded->fields};
  if (GetSegmentKey(entry) != key || GetRecordLocation(entry) != location) {
    return MakeCorruptRecordError(key, location);
  }
  return *std::move(decoded);
}

Result<Record> DecodeRecord(const SegmentKey& key, const RecordLocation& location,
                            const Bytes& entry) {
  ASSIGN_OR_RETURN(EntryHeader header, DecodeRecordHeader(key, location, entry.view()));
  Bytes payload = entry.Slice(location.header_size);
  if (!VerifyBlocks(header.checksums, 0, payload.view())) {
    return MakeCorruptRecordError(key, location);
  }
  return Record{location.segment_offset, header.fields.group_version, std::string(header.metadata),
                std::move(payload), std::move(header.checksums)};
}

std::unexpected<Error> MakeCorruptRecordError(const SegmentKey& key,
                                              const RecordLocation& location) {
  return MakeError(ErrorCode::kCorrupt,
                   "checksum mismatch in segment_id={} at segment_offset={} (container_id={} "
                   "container_offset={})",
                   key.segment_id, location.segment_offset, location.container_id,
                   location.container_offset);
}

}  // namespace epochfs
