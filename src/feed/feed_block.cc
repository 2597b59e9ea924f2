#include "feed/feed_block.h"

#include <zstd.h>

namespace epochfs {
namespace {

// The fastest regular level, because a metadata server may have no idle core.
constexpr int kCompressionLevel = 1;
// Protobuf's limit. Earlier releases archived a journal batch of any size as one block.
constexpr uint64_t kMaxBlockSize = INT32_MAX;

}  // namespace

Bytes CompressFeedBlock(const std::vector<FeedChunk>& chunks, pb::FeedBlock& block) {
  std::string serialized_batch;
  for (const FeedChunk& chunk : chunks) serialized_batch += chunk.batch.view();
  const MutableBytes buffer(ZSTD_compressBound(serialized_batch.size()));
  const size_t size = ZSTD_compress(buffer.data(), buffer.size(), serialized_batch.data(),
                                    serialized_batch.size(), kCompressionLevel);
  CHECK(ZSTD_isError(size) == 0, "{}", ZSTD_getErrorName(size));
  block.set_format_version(kFeedBlockFormatVersion);
  block.set_first_record(chunks.front().first_record);
  block.set_last_record(chunks.back().last_record);
  block.set_uncompressed_size(serialized_batch.size());
  block.set_compressed_size(size);
  return buffer.Share().Slice(0, size);
}

Task<Result<Bytes>> ReadFeedBlock(StorageClient& storage, pb::FeedBlock block) {
  const std::vector<pb::Extent> extents(block.extents().begin(), block.extents().end());
  const uint64_t size = block.compressed_size();
  if (size > kMaxBlockSize) {
    co_return MakeError(ErrorCode::kCorrupt, "the archive block at record={} has size={}",
                        block.first_record(), size);
  }
  co_return co_await storage.ReadRange(extents, 0, size);
}

Result<Bytes> DecompressFeedBlock(const pb::FeedBlock& block, const Bytes& compressed) {
  if (block.format_version() != kFeedBlockFormatVersion) {
    return MakeError(ErrorCode::kUnsupported, "archive block has format_version={}; expected {}",
                     block.format_version(), kFeedBlockFormatVersion);
  }
  const uint64_t frame_size = ZSTD_getFrameContentSize(compressed.data(), compressed.size());
  const MutableBytes buffer(std::min({block.uncompressed_size(), frame_size, kMaxBlockSize}));
  const size_t size =
      ZSTD_decompress(buffer.data(), buffer.size(), compressed.data(), compressed.size());
  if (ZSTD_isError(size) != 0 || size != block.uncompressed_size()) {
    return MakeError(ErrorCode::kCorrupt,
                     "the archive block at record={} does not decompress to uncompressed_size={}",
                     block.first_record(), block.uncompressed_size());
  }
  return buffer.Share();
}

}  // namespace epochfs
