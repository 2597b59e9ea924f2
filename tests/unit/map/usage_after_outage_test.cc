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

TEST_F(UsageAfterOutageTest, SpaceOfADownNodeCountsForTheTimeOfARestart) {
  GetServer("s4").is_full = true;
  GetProcess("s1").Crash();
  ASSERT_TRUE(WaitForMap([&] { return !GetNode("s1").is_up(); }, 10s));
  simulator.RunFor(7s);
  GetProcess("s1").Restart();
  simulator.RunFor(20s);
  EXPECT_EQ(map().pool(PoolId::kData).last_full_epoch(), 0);
}

TEST_F(UsageAfterOutageTest, PoolIsFullWithin15SecondsOfAnOutageAndUntilItsEnd) {
  const auto is_pool_full = [&] { return map().pool(PoolId::kData).is_full(); };
  GetServer("s4").is_full = true;
  GetProcess("s1").Pause();
  ASSERT_TRUE(WaitForMap(is_pool_full, 15s));
  ASSERT_OK_AND_ASSIGN(const auto status, Call(kGetClusterStatus));
  EXPECT_TRUE(std::ranges::any_of(status.problems(), [](const pb::HealthProblem& problem) {
    return problem.code() == pb::HealthProblem::POOL_FULL && problem.message().ends_with(": s1");
  }));
  service.leader()->Crash();
  EXPECT_FALSE(WaitForMap([&] { return !is_pool_full(); }, 20s));
  GetProcess("s1").Resume();
  EXPECT_TRUE(WaitForMap([&] { return !is_pool_full(); }, 10s));
}

// Such a node keeps reporting that it has space.
TEST_F(UsageAfterOutageTest, PoolIsFullWithin15SecondsOfADiskHang) {
  const auto is_pool_full = [&] { return map().pool(PoolId::kData).is_full(); };
  GetServer("s4").is_full = true;
  SimulatedProcess& process = GetProcess("s1");
  process.disk().SetHung(true);
  process.Spawn([&]() -> Task<> {
    std::ignore = co_await process.disk().monitor().MeasureOperation(
        process, process.disk().ReplaceFile("/file", "x"));
  });
  ASSERT_TRUE(WaitForMap(is_pool_full, 15s));
  EXPECT_FALSE(WaitForMap([&] { return !is_pool_full(); }, 20s));
}

TEST_F(UsageAfterOutageTest, DownNodeIsNotFlaggedWhileThreeOthersHaveSpace) {
  GetProcess("s1").Crash();
  simulator.RunFor(30s);
  EXPECT_FALSE(GetNode("s1").is_full());
}

}  // namespace
}  // namespace epochfs
