#include "feed/feed_block.h"

#include <gtest/gtest.h>

namespace epochfs {
namespace {

TEST(FeedBlockTest, LargeBlockOfAnEarlierReleaseIsReadable) {
  std::vector<FeedChunk> chunks(65);
  const MutableBytes buffer(kMiB);
  std::memset(buffer.data(), 0, buffer.size());
  for (FeedChunk& chunk : chunks) chunk.batch = buffer.Share();
  pb::FeedBlock block;
  const Bytes compressed = CompressFeedBlock(chunks, block);
  EXPECT_EQ(DecompressFeedBlock(block, compressed).value_or(Bytes()).size(), 65 * kMiB);

  block.set_uncompressed_size(UINT64_MAX);
  EXPECT_TRUE(HasErrorCode(DecompressFeedBlock(block, compressed), ErrorCode::kCorrupt));
}

}  // namespace
}  // namespace epochfs
