#include "fuse/names/directory_nodes.h"

#include <gtest/gtest.h>

namespace epochfs::fuse {
namespace {

constexpr InodeId kDirectory{10};

class DirectoryNodesTest : public testing::Test {
 protected:
  uint64_t LookUpName(const std::string& name, bool is_private = false) {
    return nodes_.AcquireNode(kDirectory, {1, name}, is_private).value().id;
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

}  // namespace
}  // namespace epochfs::fuse
