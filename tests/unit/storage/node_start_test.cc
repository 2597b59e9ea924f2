// A storage node starts on a disk that is full or has bad sectors.
#include "unit/storage/node_fixture.h"

namespace epochfs {
namespace {

constexpr size_t kSegmentSize = 200'000;

// Starts with one segment, and with one of its members crashed.
class NodeStartTest : public testing::Test, public NodeFixture {
 protected:
  NodeStartTest() {
    EXPECT_OK(simulator().Run(AppendToAllMembers(grant_, 0, kSegmentSize)));
    node_.Crash();
  }

  void MakeUnreadable(std::string_view path_substring, uint64_t offset) {
    for (const std::string& path : node_.disk().ListFiles()) {
      if (path.contains(path_substring)) node_.disk().FindFile(path)->MakeUnreadable(offset);
    }
  }
  void ExpectRecovery(bool is_disk_intact) {
    simulator().RunFor(30s);
    ASSERT_TRUE(cluster().RunUntilHealthy());
    EXPECT_OK(simulator().Run(ReadAndCompare(node_id_, grant_, kSegmentSize)));
    EXPECT_EQ(simulator().trace_point_counts().contains("storage.disk_check_failed"),
              !is_disk_intact);
  }

  const ReplicaGroup group_ = map().groups(PoolId::kData).front();
  const pb::SegmentGrant grant_ = GrantSegment(group_.group_id);
  const NodeId node_id_ = group_.node_ids.front();
  SimulatedProcess& node_ = GetProcess(node_id_);
};

TEST_F(NodeStartTest, WaitsUntilTheDiskHasSpace) {
  node_.disk().SetFaults({.is_full = true});
  node_.Restart();
  simulator().RunFor(20s);
  node_.disk().SetFaults({});
  ExpectRecovery(/*is_disk_intact=*/true);
}

TEST_F(NodeStartTest, CopiesAContainerWithAnUnreadableHeader) {
  MakeUnreadable("/containers/", 0);
  node_.Restart();
  ExpectRecovery(/*is_disk_intact=*/false);
}

TEST_F(NodeStartTest, UnreadableLastCommitIsALossAndNotATornWrite) {
  MakeUnreadable("/containers/", kSegmentSize / 2);
  node_.Restart();
  ExpectRecovery(/*is_disk_intact=*/false);
}

TEST_F(NodeStartTest, ReplacesAnUnreadableIdentity) {
  MakeUnreadable("/identity", 0);
  node_.Restart();
  ExpectRecovery(/*is_disk_intact=*/false);
}

TEST_F(NodeStartTest, ManyUnreadableBlocksStopTheNodeAndRemoveNoFile) {
  for (uint64_t offset = kDiskBlockSize; offset < kSegmentSize; offset += kDiskBlockSize) {
    MakeUnreadable("/containers/", offset);
  }
  const std::vector<std::string> paths = node_.disk().ListFiles();
  node_.Restart();
  simulator().RunFor(2min);
  EXPECT_FALSE(map().FindNode(node_id_)->is_up());
  EXPECT_EQ(node_.disk().ListFiles(), paths);
}

}  // namespace
}  // namespace epochfs
