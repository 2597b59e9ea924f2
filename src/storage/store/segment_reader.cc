#include "storage/store/segment_reader.h"

#include <algorithm>

#include "base/checksum.h"

namespace epochfs {
namespace {

// Nearby headers share a disk request with the payloads between them, so this bounds its size.
constexpr size_t kHeaderBatchSize = 8;

// The part [begin, end) of one record's payload.
struct PayloadSlice {
  RecordLocation record;
  uint32_t begin;
  uint32_t end;

  uint32_t first_block() const { return begin / kChecksumBlockSize; }
  ContainerRange GetHeaderRange() const {
    return {record.container_id, record.container_offset, record.header_size};
  }
  ContainerRange GetBlocksRange() const {
    const uint32_t blocks_begin = first_block() * kChecksumBlockSize;
    const uint32_t blocks_end =
        std::min<uint32_t>(GetChecksumBlockCount(end) * kChecksumBlockSize, record.payload_size);
    return {record.container_id, GetHeaderRange().end_offset() + blocks_begin,
            blocks_end - blocks_begin};
  }
};

}  // namespace

template <typename Function>
std::invoke_result_t<Function> SegmentReader::RetryAfterRelocation(const Segment& segment,
                                                                   Function read) {
  while (true) {
    const uint32_t change_count = segment.relocation_count() + segment.deletion_count();
    auto result = co_await read();
    if (result || HasErrorCode(result, ErrorCode::kNotFound)) co_return result;
    if (change_count == segment.relocation_count() + segment.deletion_count()) {
      damage_.AddSegment(segment.key());
      co_return result;
    }
  }
}

Task<Result<BytesList>> SegmentReader::ReadPayload(const Segment& segment, uint64_t offset,
                                                   uint64_t length, CachePolicy cache_policy) {
  return RetryAfterRelocation(segment, [this, &segment, offset, length, cache_policy] {
    return TryReadPayload(segment, offset, length, cache_policy);
  });
}

Task<Result<std::vector<Record>>> SegmentReader::ReadRecords(const Segment& segment,
                                                             uint64_t offset, size_t max_count) {
  return RetryAfterRelocation(segment, [this, &segment, offset, max_count] {
    return TryReadRecords(segment, offset, max_count, CachePolicy::kUseCache);
  });
}

Task<std::vector<uint64_t>> SegmentReader::FindDamagedRecords(
    const Segment& segment, std::function<void(const Record&)> visit) {
  std::vector<uint64_t> damaged_offsets;
  size_t batch_size = kMaxSegmentRecordCount;
  for (size_t index = 0; index < segment.records().size();) {
    const uint64_t offset = segment.records()[index].segment_offset;
    const auto records = co_await RetryAfterRelocation(segment, [&] {
      return TryReadRecords(segment, offset, batch_size, CachePolicy::kBypassCache);
    });
    if (records) {
      index += records->size();
      if (visit) std::ranges::for_each(*records, visit);
    } else if (std::exchange(batch_size, 1) == 1) {
      damaged_offsets.push_back(offset);
      ++index;
    }
  }
  co_return damaged_offsets;
}

Task<pb::VerifySegmentsResponse::Replica> SegmentReader::VerifySegment(const Segment& segment,
                                                                       uint64_t min_length,
                                                                       VerificationScope scope) {
  const uint32_t deletion_count = segment.deletion_count();
  pb::VerifySegmentsResponse::Replica replica;
  replica.set_length(segment.length());
  const auto add_checksum = [&](const Record& record) {
    if (record.segment_offset >= std::min(min_length, replica.length())) return;
    replica.set_content_checksum(
        ComputeCrc32c(std::to_string(record.checksum()), replica.content_checksum()));
    replica.set_header_checksum(ComputeCrc32c(record.metadata, replica.header_checksum()));
  };
  if (scope == VerificationScope::kHeaders) {
    replica.set_is_corrupt(!co_await VisitHeaders(segment, add_checksum));
  } else {
    replica.set_is_corrupt(!(co_await FindDamagedRecords(segment, add_checksum)).empty());
  }
  if (segment.deletion_count() != deletion_count) replica.Clear();
  co_return replica;
}

Task<Status> SegmentReader::VisitHeaders(const Segment& segment,
                                         std::function<void(const Record&)> visit) {
  for (size_t index = 0; index < segment.records().size();) {
    const auto records =
        co_await RetryAfterRelocation(segment, [&] { return TryReadHeaders(segment, index); });
    CO_RETURN_IF_ERROR(records);
    index += records->size();
    std::ranges::for_each(*records, visit);
  }
  co_return {};
}

Task<Result<std::vector<Record>>> SegmentReader::TryReadHeaders(const Segment& segment,
                                                                size_t first_index) {
  std::vector<RecordLocation> locations;
  std::vector<ContainerRange> ranges;
  const size_t end_index = std::min(first_index + kHeaderBatchSize, segment.records().size());
  for (size_t index = first_index; index < end_index; ++index) {
    const RecordLocation& location = locations.emplace_back(segment.records()[index]);
    ranges.push_back({location.container_id, location.container_offset, location.header_size});
  }
  CO_ASSIGN_OR_RETURN(const auto headers,
                      co_await reader_.ReadRanges(ranges, CachePolicy::kBypassCache));
  std::vector<Record> records;
  for (size_t index = 0; index < headers.size(); ++index) {
    CO_ASSIGN_OR_RETURN(EntryHeader header,
                        DecodeRecordHeader(segment.key(), locations[index], headers[index].view()));
    records.push_back({.segment_offset = locations[index].segment_offset,
                       .metadata = std::string(header.metadata),
                       .checksums = std::move(header.checksums)});
  }
  co_return records;
}

Task<Result<BytesList>> SegmentReader::TryReadPayload(const Segment& segment, uint64_t offset,
                                                      uint64_t length, CachePolicy cache_policy) {
  if (offset > segment.length() || length > segment.length() - offset) {
    co_return MakeError(ErrorCode::kNotFound,
                        "offset={} length={} is beyond the {} bytes of segment_id={}", offset,
                        length, segment.length(), segment.key().segment_id);
  }
  std::vector<PayloadSlice> slices;
  std::vector<ContainerRange> ranges;
  for (const RecordLocation& record : segment.GetRecordsFrom(offset)) {
    const uint64_t begin = std::max(offset, record.segment_offset);
    const uint64_t end = std::min(offset + length, record.end_offset());
    if (begin >= end) break;
    slices.emplace_back(record, begin - record.segment_offset, end - record.segment_offset);
    ranges.push_back(slices.back().GetHeaderRange());
    ranges.push_back(slices.back().GetBlocksRange());
  }
  CO_ASSIGN_OR_RETURN(const auto data, co_await reader_.ReadRanges(ranges, cache_policy));
  BytesList payload;
  for (auto next = data.begin(); const PayloadSlice& slice : slices) {
    CO_ASSIGN_OR_RETURN(const EntryHeader header,
                        DecodeRecordHeader(segment.key(), slice.record, next++->view()));
    const Bytes& blocks = *next++;
    if (!VerifyBlocks(header.checksums, slice.first_block(), blocks.view())) {
      co_return MakeCorruptRecordError(segment.key(), slice.record);
    }
    payload.push_back(blocks.Slice(slice.begin % kChecksumBlockSize, slice.end - slice.begin));
  }
  co_return payload;
}

Task<Result<std::vector<Record>>> SegmentReader::TryReadRecords(const Segment& segment,
                                                                uint64_t offset, size_t max_count,
                                                                CachePolicy cache_policy) {
  std::vector<RecordLocation> locations;
  std::vector<ContainerRange> ranges;
  uint64_t total_size = 0;
  for (const RecordLocation& location : segment.GetRecordsFrom(offset)) {
    if (location.segment_offset < offset) continue;
    total_size += location.entry_size();
    if (locations.size() == max_count || total_size > kMaxReadSize) break;
    locations.push_back(location);
    ranges.push_back(location.GetEntryRange());
  }
  CO_ASSIGN_OR_RETURN(const auto entries, co_await reader_.ReadRanges(ranges, cache_policy));
  std::vector<Record> records(entries.size());
  for (size_t index = 0; index < entries.size(); ++index) {
    CO_ASSIGN_OR_RETURN(records[index],
                        DecodeRecord(segment.key(), locations[index], entries[index]));
  }
  co_return records;
}

}  // namespace epochfs
