// The format of an archive block.
#pragma once

#include "base/bytes.h"
#include "proto/feed.pb.h"
#include "shard/feed_buffer.h"
#include "stream/storage_client.h"

namespace epochfs {

inline constexpr uint32_t kFeedBlockFormatVersion = 1;

// Returns one zstd frame that holds `chunks`, and describes it in `block`, apart from its extents.
Bytes CompressFeedBlock(const std::vector<FeedChunk>& chunks, pb::FeedBlock& block);
// Returns the compressed bytes of `block`. Fails like StorageClient::ReadRange.
Task<Result<Bytes>> ReadFeedBlock(StorageClient& storage, pb::FeedBlock block);
// Returns the serialized batch. Fails with kCorrupt or, for another format version, kUnsupported.
Result<Bytes> DecompressFeedBlock(const pb::FeedBlock& block, const Bytes& compressed);

}  // namespace epochfs
