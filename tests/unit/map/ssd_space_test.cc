#include "unit/map/fake_cluster.h"

namespace epochfs {
namespace {

// s1 to s3 have hard disks and hold the only metadata group. Then five SSD nodes join.
class SsdSpaceTest : public testing::Test, protected FakeCluster {
 protected:
  void AddSsdNodesBesideMetadata(uint64_t metadata_bytes) {
    AddStorageNodes(3);
    AddMetadataServers(1);
    ASSERT_TRUE(WaitUntilHealthy());
    AddStorageNodes(5);
    for (const char* name : {"s4", "s5", "s6", "s7", "s8"}) GetServer(name).device_class = "ssd";
    SetMetadataBytes(metadata_bytes);
  }

  void SetMetadataBytes(uint64_t metadata_bytes) {
    for (const char* name : {"s1", "s2", "s3"})
      GetServer(name).metadata_group_bytes = metadata_bytes;
    simulator.RunFor(5s);
  }

  bool IsPoolOnSsds(PoolId pool_id) const {
    const auto is_ssd = [&](NodeId node_id) { return IsSsdNode(*map().FindNode(node_id)); };
    return std::ranges::all_of(map().groups(pool_id), [&](const ReplicaGroup& group) {
      return group.is_retired || std::ranges::all_of(group.node_ids, is_ssd);
    });
  }
};

TEST_F(SsdSpaceTest, SmallPoolMovesToSsds) {
  AddSsdNodesBesideMetadata(kMiB);
  EXPECT_TRUE(IsPoolOnSsds(PoolId::kMetadata));
  EXPECT_TRUE(IsPoolOnSsds(PoolId::kFeed));
}

TEST_F(SsdSpaceTest, PoolThatFillsTheSsdsContinuesOnOtherNodes) {
  AddSsdNodesBesideMetadata(0);
  ASSERT_TRUE(IsPoolOnSsds(PoolId::kMetadata));
  for (const char* name : {"s4", "s5", "s6"}) GetServer(name).is_namespace_full = true;
  simulator.RunFor(5s);
  EXPECT_FALSE(map().pool(PoolId::kMetadata).is_full());
  EXPECT_FALSE(IsPoolOnSsds(PoolId::kMetadata));
}

TEST_F(SsdSpaceTest, LargePoolMovesToSsdsOnlyAfterItHasShrunk) {
  AddSsdNodesBesideMetadata(kGiB);
  EXPECT_FALSE(IsPoolOnSsds(PoolId::kMetadata));
  EXPECT_FALSE(IsPoolOnSsds(PoolId::kFeed));
  EXPECT_EQ(map().ComputePoolCapacity(PoolId::kMetadata), 8 * (kGiB / kReplicaCount));
  SetMetadataBytes(kMiB);
  EXPECT_TRUE(IsPoolOnSsds(PoolId::kMetadata));
  EXPECT_TRUE(IsPoolOnSsds(PoolId::kFeed));
}

}  // namespace
}  // namespace epochfs
