#include "shard/journal/journal_reader.h"

#include "shard/journal/batch_format.h"

namespace epochfs {
namespace {

constexpr uint64_t kChunkSize = 4 * kMiB;

}  // namespace

Task<Result<Bytes>> ReadImageChunk(StorageClient& storage,
                                   const google::protobuf::RepeatedPtrField<pb::Extent>& extents,
                                   uint64_t offset, uint64_t end_offset) {
  const std::vector<pb::Extent> extent_list(extents.begin(), extents.end());
  Result<Bytes> chunk =
      co_await storage.ReadRange(extent_list, offset, std::min(end_offset - offset, kChunkSize));
  if (!chunk) chunk.error().code = ErrorCode::kUnavailable;
  co_return chunk;
}

bool IsInsideCompactedRange(const google::protobuf::RepeatedPtrField<pb::CompactedRange>& ranges,
                            uint64_t offset) {
  return std::ranges::any_of(ranges, [&](const pb::CompactedRange& range) {
    return range.begin_offset() < offset && offset < range.end_offset();
  });
}

Task<Result<uint64_t>> ReadJournalBatches(StorageClient& storage, const pb::ShardImage& image,
                                          uint64_t offset, std::vector<Bytes>& batches) {
  const auto& ranges = image.compacted_ranges();
  const auto range =
      std::ranges::lower_bound(ranges, offset, {}, &pb::CompactedRange::begin_offset);
  const uint64_t end_offset = range == ranges.end() ? image.end_offset() : range->begin_offset();
  const bool is_compacted = offset == end_offset;
  const auto& extents = is_compacted ? range->extents() : image.extents();
  const uint64_t read_begin = is_compacted ? 0 : offset;
  const uint64_t read_end = is_compacted ? range->batch_size() : end_offset;
  for (Bytes bytes; read_begin + bytes.size() < read_end;) {
    CO_ASSIGN_OR_RETURN(
        const Bytes chunk,
        co_await ReadImageChunk(storage, extents, read_begin + bytes.size(), read_end));
    // The copy also keeps the batches from pinning a much larger receive buffer.
    bytes = Concatenate({bytes, chunk});
    Bytes unparsed = bytes;
    while (std::optional<Bytes> batch = ConsumeBatch(unparsed))
      batches.push_back(*std::move(batch));
    if (const size_t parsed_size = bytes.size() - unparsed.size(); parsed_size > 0) {
      co_return is_compacted ? range->end_offset() : offset + parsed_size;
    }
  }
  co_return MakeError(ErrorCode::kCorrupt, "the journal has no complete batch at offset={}",
                      offset);
}

}  // namespace epochfs
