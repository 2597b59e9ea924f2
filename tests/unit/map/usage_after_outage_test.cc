#include "unit/map/fake_cluster.h"

namespace epochfs {
namespace {

class UsageAfterOutageTest : public testing::Test, protected FakeCluster {
 protected:
  void SetUp() override {
    AddStorageNodes(4);
    AddMetadataServers(1);
    ASSERT_TRUE(WaitUntilHealthy());
  }

  void SetGroupBytes(const std::string& name, uint64_t group_bytes) {
    FakeServer& server = GetServer(name);
    server.group_bytes = group_bytes;
    server.data_bytes = 0;
    for (const GroupId group_id : map().ListGroupsOfNode(server.node_id)) {
      if (GetPool(group_id) == PoolId::kData) server.data_bytes += group_bytes;
    }
    simulator.RunFor(2s);
  }
};

TEST_F(UsageAfterOutageTest, ObsoleteSegmentsOfOneMemberAreNotCounted) {
  for (const char* name : {"s1", "s2", "s3", "s4"}) SetGroupBytes(name, kMiB);
  const uint64_t used_bytes = Call(kGetSpaceUsage).value().used_bytes();
  ASSERT_GT(used_bytes, 0);
  SetGroupBytes("s1", 2 * kMiB);
  EXPECT_EQ(Call(kGetSpaceUsage).value().used_bytes(), used_bytes);
}

TEST_F(UsageAfterOutageTest, ObsoleteSegmentsOfTwoReturningMembersAreNotCounted) {
  for (const char* name : {"s1", "s2", "s3", "s4"}) SetGroupBytes(name, 2 * kMiB);
  const uint64_t old_used_bytes = Call(kGetSpaceUsage).value().used_bytes();
  ASSERT_GT(old_used_bytes, 0);
  for (const char* name : {"s1", "s2"}) GetProcess(name).Crash();
  simulator.RunFor(10s);
  for (const char* name : {"s3", "s4"}) SetGroupBytes(name, kMiB);
  for (const char* name : {"s1", "s2"}) GetProcess(name).Restart();
  ASSERT_TRUE(WaitUntilHealthy());
  EXPECT_EQ(Call(kGetSpaceUsage).value().used_bytes(), old_used_bytes / 2);
  // Once they have deleted those segments, the usage no longer waits for the last report.
  for (const char* name : {"s1", "s2"}) SetGroupBytes(name, kMiB);
  for (const char* name : {"s1", "s2", "s3"}) SetGroupBytes(name, 2 * kMiB);
  EXPECT_EQ(Call(kGetSpaceUsage).value().used_bytes(), old_used_bytes);
}

TEST_F(UsageAfterOutageTest, SpaceIsAvailableWhileWritesWaitForDownNodes) {
  for (const char* name : {"s1", "s2", "s3", "s4"}) GetServer(name).data_bytes = kGiB / 4;
  simulator.RunFor(2s);
  for (const char* name : {"s1", "s2"}) GetProcess(name).Crash();
  simulator.RunFor(10s);
  ASSERT_FALSE(GetNode("s1").is_up() || GetNode("s2").is_up());
  EXPECT_EQ(Call(kGetSpaceUsage).value().available_bytes(), kGiB);
  simulator.RunFor(MapServerOptions().repair_delay);
  ASSERT_FALSE(map().pool(PoolId::kData).is_full());
  EXPECT_EQ(Call(kGetSpaceUsage).value().available_bytes(), kGiB);
}

TEST_F(UsageAfterOutageTest, SpaceOfADownNodeCountsUntilItIsOut) {
  GetServer("s4").is_full = true;
  GetProcess("s1").Crash();
  simulator.RunFor(10s);
  ASSERT_FALSE(GetNode("s1").is_up());
  EXPECT_FALSE(map().pool(PoolId::kData).is_full());
  simulator.RunFor(MapServerOptions().repair_delay);
  EXPECT_TRUE(map().pool(PoolId::kData).is_full());
}

}  // namespace
}  // namespace epochfs
