#include "fuse/cache/read_table.h"

#include <gtest/gtest.h>

#include <random>

#include "support/test_seeds.h"

namespace epochfs::fuse {
namespace {

constexpr FileHandle kHandle{1};
constexpr InodeId kInode{7};
constexpr TimePoint kExpiry(10s);

class ReadTableTest : public testing::Test {
 protected:
  ReadTableTest() { table_.RecordRead(kHandle, kInode); }

  // Returns the owner of a copy of that part of content_.
  std::shared_ptr<std::string> PublishRange(uint64_t offset, uint64_t size) {
    auto data = std::make_shared<std::string>(content_.substr(offset, size));
    table_.Publish(
        {.handle = kHandle, .offset = offset, .size = size}, state_, TimePoint::max(),
        [&] { return std::vector{CachedRange{.offset = offset, .data = *data, .owner = data}}; });
    return data;
  }
  std::optional<std::string> ReadRange(uint64_t offset, uint64_t size, TimePoint time = {}) {
    const auto data = table_.FindData({.handle = kHandle, .offset = offset, .size = size}, time,
                                      [](uint64_t) { return true; });
    return data ? std::optional<std::string>(Concatenate(*data).view()) : std::nullopt;
  }

  std::string content_ = "abcdefghijklmnopqrstuvwxyz";
  ReadTable::FileState state_{.inode = kInode, .size = content_.size(), .expiry = kExpiry};
  ReadTable table_;
};

TEST_F(ReadTableTest, AnswersOnlyUntilTheLeaseEndsOrTheFileIsSuspended) {
  const auto owner = PublishRange(0, content_.size());
  EXPECT_EQ(ReadRange(24, 100), "yz");
  EXPECT_EQ(ReadRange(100, 1), "");
  EXPECT_EQ(ReadRange(0, 1, kExpiry), std::nullopt);
  table_.Suspend(kInode);
  EXPECT_EQ(ReadRange(100, 1), std::nullopt);
  PublishRange(0, 1);
  EXPECT_EQ(ReadRange(1, 2), "bc");
  table_.SuspendAll();
  EXPECT_EQ(ReadRange(1, 2), std::nullopt);
}

TEST_F(ReadTableTest, HandleFromBeforeAnEvictionMissesAfterANewHandleHasRead) {
  const auto owner = PublishRange(0, content_.size());
  table_.SuspendAll();
  const ReadTable::Read new_read{.handle = FileHandle{2}, .size = 1};
  table_.RecordRead(new_read.handle, kInode);
  table_.Publish(new_read, state_, TimePoint::max(), [] { return std::vector<CachedRange>(); });
  EXPECT_TRUE(table_.FindData(new_read, {}, [](uint64_t) { return true; }));
  EXPECT_EQ(ReadRange(0, 1), std::nullopt);
}

TEST_F(ReadTableTest, NewVersionDiscardsTheOldRanges) {
  const auto old_owner = PublishRange(0, content_.size());
  content_[0] = 'A';
  ++state_.version.first;
  const auto owner = PublishRange(0, 1);
  EXPECT_EQ(ReadRange(0, 1), "A");
  EXPECT_EQ(ReadRange(0, 2), std::nullopt);
}

TEST_F(ReadTableTest, OtherOpenFlagsAndDisabledHandlesMiss) {
  const auto owner = PublishRange(0, content_.size());
  EXPECT_FALSE(table_.FindData({.handle = kHandle, .open_flags = 1, .size = 1}, {},
                               [](uint64_t) { return true; }));
  table_.RecordHit(kHandle, /*offset=*/3, /*size=*/2);
  const ReadTable::Usage usage = table_.DisableHandle(kHandle);
  EXPECT_EQ(std::pair(usage.byte_count, usage.end_offset), std::pair(uint64_t{2}, uint64_t{5}));
  EXPECT_EQ(ReadRange(0, 1), std::nullopt);
}

TEST_F(ReadTableTest, OverlappingAndEvictedRangesGiveTheContentOrAMiss) {
  for (const uint64_t seed : GetTestSeeds(/*default_seed_count=*/20)) {
    SCOPED_TRACE(testing::Message() << "seed=" << seed);
    std::mt19937_64 generator(seed);
    std::array<std::shared_ptr<std::string>, 6> owners;
    for (int count = 0; count < 200; ++count) {
      const uint64_t offset = generator() % content_.size();
      const uint64_t size = 1 + (generator() % 12);
      const std::string expected = content_.substr(offset, size);
      EXPECT_EQ(ReadRange(offset, size).value_or(expected), expected);
      auto& owner = owners.at(generator() % owners.size());
      owner.reset();
      owner = PublishRange(offset, size);
      EXPECT_EQ(ReadRange(offset, size), expected);
    }
  }
}

}  // namespace
}  // namespace epochfs::fuse
