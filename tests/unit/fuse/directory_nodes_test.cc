#include "fuse/names/directory_nodes.h"

#include <gtest/gtest.h>

namespace epochfs::fuse {
namespace {

constexpr InodeId kDirectory{10};

class DirectoryNodesTest : public testing::Test {
 protected:
  uint64_t LookUpName(const std::string& name, bool is_private = false) {
    return nodes_.AcquireNode(kDirectory, {1, name}, is_private).id;
  }

  DirectoryNodes nodes_;
};

TEST_F(DirectoryNodesTest, EachLocationHasItsOwnNodeUntilItsLookupsAreForgotten) {
  const uint64_t old_node = LookUpName("old");
  EXPECT_EQ(LookUpName("old"), old_node);
  EXPECT_NE(LookUpName("new"), old_node);
  EXPECT_FALSE(nodes_.ForgetLookups(old_node, 1));
  EXPECT_TRUE(nodes_.HasSeveralNodes(kDirectory));
  EXPECT_TRUE(nodes_.ForgetLookups(old_node, 1));
  EXPECT_FALSE(nodes_.HasSeveralNodes(kDirectory));
}

TEST_F(DirectoryNodesTest, OwnRenameKeepsTheNode) {
  const uint64_t node = LookUpName("old");
  nodes_.MoveNode(node, {1, "new"});
  EXPECT_FALSE(nodes_.FindNode({1, "old"}));
  EXPECT_EQ(LookUpName("new"), node);
}

TEST_F(DirectoryNodesTest, NoOtherLookupGetsAPrivateNode) {
  const uint64_t private_node = LookUpName("name", /*is_private=*/true);
  EXPECT_NE(LookUpName("name"), private_node);
}

TEST_F(DirectoryNodesTest, OldestNodeMovesOnceEveryAliasIsInUse) {
  const KernelNode root = nodes_.AcquireNode(kDirectory, {}, /*is_private=*/true);
  std::vector<uint64_t> node_ids;
  while (node_ids.size() + 1 < KernelNode::kAliasCount)
    node_ids.push_back(LookUpName(std::to_string(node_ids.size())));
  EXPECT_EQ(LookUpName("0"), node_ids[0]);
  EXPECT_EQ(LookUpName("first"), node_ids[1]);
  EXPECT_EQ(LookUpName("second"), node_ids[2]);
  EXPECT_EQ(LookUpName("first"), node_ids[1]);
  EXPECT_FALSE(nodes_.HasNodeAt({1, "1"}, kDirectory));
  EXPECT_FALSE(nodes_.ForgetLookups(node_ids[1], 2));
  EXPECT_TRUE(nodes_.ForgetLookups(node_ids[1], 1));
  EXPECT_EQ(nodes_.GetLocation(root), DirectoryNodes::Location());
}

// A quadratic search takes minutes at this depth.
TEST_F(DirectoryNodesTest, ListsTheNodesOfADeepPathAndNoneOfACycle) {
  constexpr uint64_t kDepth = 1'000'000;
  for (uint64_t id = 2; id <= kDepth; ++id)
    nodes_.AcquireNode(InodeId{id}, {id - 1, "child"}, /*is_private=*/true);
  EXPECT_EQ(nodes_.ListNodesBelow(1, kDepth).size(), kDepth - 1);
  nodes_.MoveNode(2, {kDepth, "child"});
  EXPECT_TRUE(nodes_.ListNodesBelow(1, kDepth).empty());
}

}  // namespace
}  // namespace epochfs::fuse
