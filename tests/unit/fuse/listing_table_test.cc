#include "fuse/cache/listing_table.h"

#include <gtest/gtest.h>

namespace epochfs::fuse {
namespace {

constexpr KernelNode kDirectory = 2;
constexpr ShardId kShard{3};

class ListingTableTest : public testing::Test {
 protected:
  ListingTableTest() {
    table_.StoreListing(kDirectory, {.names = {"file"}, .lease = {.shard_id = kShard}});
  }

  ListingTable table_;
};

TEST_F(ListingTableTest, FindsOnlyValidNamesThatTheListingLacks) {
  EXPECT_EQ(table_.FindMissingName(kDirectory, "missing"), kShard);
  const std::string long_name(256, 'x');
  for (const char* name : {"file", ".", "..", ".snapshots", ".epochfs-1", long_name.c_str()})
    EXPECT_FALSE(table_.FindMissingName(kDirectory, name)) << name;
  EXPECT_FALSE(table_.FindMissingName(KernelNode(kDirectory.inode(), 1), "missing"));
  EXPECT_FALSE(table_.FindMissingName(3, "missing"));
}

TEST_F(ListingTableTest, ChangedNameIsNotMissing) {
  table_.AddName(kDirectory.inode(), "new");
  EXPECT_FALSE(table_.FindMissingName(kDirectory, "new"));
  EXPECT_TRUE(table_.FindMissingName(kDirectory, "missing"));
  table_.RemoveListing(kDirectory.inode());
  EXPECT_FALSE(table_.FindMissingName(kDirectory, "missing"));
}

TEST_F(ListingTableTest, RemovesAListingThatGrowsBeyondTheLimit) {
  for (size_t index = 1; index < ListingTable::kMaxNameCountPerDirectory; ++index)
    table_.AddName(kDirectory.inode(), std::to_string(index));
  EXPECT_TRUE(table_.Contains(kDirectory.inode()));
  table_.AddName(kDirectory.inode(), "last");
  EXPECT_FALSE(table_.Contains(kDirectory.inode()));
}

TEST_F(ListingTableTest, EmptyListingsCountTowardTheLimitUntilTheirRemoval) {
  for (size_t index = 0; index < ListingTable::kMaxNameCount; ++index) table_.StoreListing(3, {});
  EXPECT_TRUE(table_.Contains(kDirectory.inode()));
  for (size_t index = 0; index < ListingTable::kMaxNameCount; ++index)
    table_.StoreListing(3 + index, {});
  EXPECT_FALSE(table_.Contains(kDirectory.inode()));
}

}  // namespace
}  // namespace epochfs::fuse
