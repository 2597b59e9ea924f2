#include "client/namespace/directory_lister.h"

#include <gtest/gtest.h>

namespace epochfs {
namespace {

DirectorySplits MakeSplits(std::initializer_list<uint64_t> partitions) {
  DirectorySplits splits;
  for (const uint64_t partition : partitions) splits.Add()->set_partition(partition);
  return splits;
}

TEST(DirectoryListerTest, EachSplitHalvesTheShareOfAPage) {
  SplitCache splits;
  splits.StoreSplits(InodeId{1}, MakeSplits({2, 3, 4}));
  splits.StoreSplits(InodeId{3}, MakeSplits({5}));
  const PageShares expected = {
      {InodeId{1}, 8}, {InodeId{2}, 32}, {InodeId{3}, 8}, {InodeId{4}, 8}, {InodeId{5}, 8}};
  EXPECT_EQ(DividePage(splits, InodeId{1}, /*entry_count=*/64), expected);
  // A request treats 0 as no limit.
  EXPECT_EQ(DividePage(splits, InodeId{1}, /*entry_count=*/2).at(InodeId{4}), 1);
}

}  // namespace
}  // namespace epochfs
