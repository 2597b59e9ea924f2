#include "unit/map/fake_cluster.h"

namespace epochfs {
namespace {

class FullFlagTest : public testing::Test, protected FakeCluster {
 protected:
  void SetUp() override {
    AddStorageNodes(6);
    AddMetadataServers(1);
    ASSERT_TRUE(WaitUntilHealthy());
  }

  bool IsDataPoolFull() const { return map().pool(PoolId::kData).is_full(); }
  void SetLogicalUsage(uint64_t used_bytes) {
    for (const auto& [node_id, node] : map().nodes())
      GetServer(node.name()).data_bytes = used_bytes / 2;
    simulator.RunFor(2s);
  }
};

TEST_F(FullFlagTest, QuotaOvershootAt200MiBPerSecondIsBelowFivePercent) {
  for (const uint64_t quota_bytes : {kGiB, 64 * kMiB}) {
    SetDataQuota(quota_bytes);
    SetLogicalUsage(0);
    uint64_t written_bytes = 0;
    for (; !IsDataPoolFull() && written_bytes < 2 * quota_bytes; written_bytes += 128 * kKiB) {
      for (const NodeId node_id :
           map().ChooseWritableGroup(simulator.driver(), PoolId::kData)->node_ids) {
        GetServer(map().FindNode(node_id)->name()).add_written_bytes(128 * kKiB);
      }
      simulator.RunFor(625us);
    }
    EXPECT_GE(written_bytes, quota_bytes);
    EXPECT_LT(written_bytes, quota_bytes * 105 / 100);
    EXPECT_EQ(Epoch{map().pool(PoolId::kData).last_full_epoch()}, map().epoch());
  }
}

TEST_F(FullFlagTest, QuotaFlagHasHysteresisAndSurvivesALeaderChange) {
  SetDataQuota(100 * kMiB);
  SetLogicalUsage(100 * kMiB);
  EXPECT_EQ(GetProblemCodes(), std::set<std::string>{"pool_full"});
  const Epoch full_epoch = map().epoch();
  service.leader()->Crash();
  SetLogicalUsage(97 * kMiB);
  simulator.RunFor(10s);
  EXPECT_EQ(map().epoch(), full_epoch);
  EXPECT_EQ(Call(kGetSpaceUsage).value().available_bytes(), 0);
  SetLogicalUsage(90 * kMiB);
  EXPECT_FALSE(IsDataPoolFull());
  EXPECT_EQ(Call(kGetSpaceUsage).value().available_bytes(), 10 * kMiB);
}

TEST_F(FullFlagTest, NewQuotaTakesEffectInItsOwnEpoch) {
  SetLogicalUsage(100 * kMiB);
  simulator.Run(service.follower().WaitForEpoch(SetDataQuota(kMiB)));
  EXPECT_TRUE(IsDataPoolFull());
  simulator.Run(service.follower().WaitForEpoch(SetDataQuota(101 * kMiB)));
  EXPECT_FALSE(IsDataPoolFull());
}

TEST_F(FullFlagTest, PoolIsFullOnceFewerThanThreeFailureDomainsHaveSpace) {
  for (const char* name : {"s1", "s2", "s3", "s4"}) {
    EXPECT_FALSE(IsDataPoolFull());
    EXPECT_NE(map().ChooseWritableGroup(simulator.driver(), PoolId::kData), nullptr);
    GetServer(name).is_full = true;
    simulator.RunFor(2s);
  }
  EXPECT_TRUE(IsDataPoolFull());
  EXPECT_FALSE(map().pool(PoolId::kMetadata).is_full());
  GetServer("s1").is_full = false;
  simulator.RunFor(2s);
  EXPECT_FALSE(IsDataPoolFull());
}

TEST_F(FullFlagTest, FullMetadataPoolKeepsItsGroupsWritable) {
  for (const char* name : {"s1", "s2", "s3", "s4"}) GetServer(name).is_namespace_full = true;
  simulator.RunFor(2s);
  EXPECT_TRUE(map().pool(PoolId::kMetadata).is_full());
  for (const auto& group : map().groups(PoolId::kMetadata))
    EXPECT_TRUE(map().IsGroupWritable(group));
  GetServer("s1").is_namespace_full = false;
  simulator.RunFor(2s);
  EXPECT_FALSE(map().pool(PoolId::kMetadata).is_full());
}

TEST_F(FullFlagTest, MetadataPoolOnSsdsIsFullOnlyOnceOtherNodesAre) {
  AddStorageNodes(5);
  for (const char* name : {"s7", "s8", "s9", "s10", "s11"}) GetServer(name).device_class = "ssd";
  simulator.RunFor(5s);
  EXPECT_EQ(map().ComputePoolCapacity(PoolId::kMetadata), 5 * (kGiB / kReplicaCount));
  EXPECT_EQ(map().ComputePoolCapacity(PoolId::kFeed), 5 * (kGiB / kReplicaCount));
  EXPECT_EQ(map().ComputePoolCapacity(PoolId::kData), 11 * (kGiB / kReplicaCount));
  const auto has_space = [&](NodeId node_id) {
    return !GetServer(map().FindNode(node_id)->name()).is_namespace_full;
  };
  // The pool is flagged exactly if no group can take a checkpoint.
  for (const char* name : {"s7", "s8", "s9", "s1", "s2", "s3", "s4", "s5", "s6"}) {
    const bool has_group = std::ranges::any_of(map().groups(PoolId::kMetadata), [&](auto& group) {
      return map().IsGroupWritable(group) && std::ranges::all_of(group.node_ids, has_space);
    });
    EXPECT_EQ(map().pool(PoolId::kMetadata).is_full(), !has_group) << "next_full_node=" << name;
    GetServer(name).is_namespace_full = true;
    simulator.RunFor(5s);
  }
  EXPECT_TRUE(map().pool(PoolId::kMetadata).is_full());
}

TEST_F(FullFlagTest, MetadataPoolIsFullWhileItsNodesWithSpaceShareNoGroup) {
  AddStorageNodes(24);
  simulator.RunFor(10min);
  const auto has_space = [&](NodeId node_id) {
    return !GetServer(map().FindNode(node_id)->name()).is_namespace_full;
  };
  for (int index = 1; index <= 27; ++index) {
    FakeServer& server = GetServer(fmt::format("s{}", index));
    server.is_full = server.is_namespace_full = true;
    simulator.RunFor(5s);
    const bool has_group = std::ranges::any_of(map().groups(PoolId::kMetadata), [&](auto& group) {
      return map().IsGroupWritable(group) && std::ranges::all_of(group.node_ids, has_space);
    });
    EXPECT_EQ(map().pool(PoolId::kMetadata).is_full(), !has_group) << "full_node_count=" << index;
  }
  AddStorageNodes(3);
  EXPECT_TRUE(WaitForMap([&] { return !map().pool(PoolId::kMetadata).is_full(); }, 10s));
}

TEST_F(FullFlagTest, GroupIsCreatedForTheLastThreeNodesWithSpace) {
  AddStorageNodes(54);
  for (int index = 1; index <= 60; ++index) {
    simulator.RunFor(100ms);
    GetServer(fmt::format("s{}", index)).is_full = index % 20 != 1;
  }
  simulator.RunFor(2s);
  EXPECT_FALSE(IsDataPoolFull());
  EXPECT_NE(map().ChooseWritableGroup(simulator.driver(), PoolId::kData), nullptr);
}

TEST(SpaceUsageTest, AvailableBytesNeedThreeFailureDomains) {
  FakeCluster cluster;
  cluster.AddStorageNodes(9, /*nodes_per_domain=*/4);
  cluster.AddMetadataServers(1);
  ASSERT_TRUE(cluster.WaitUntilHealthy());
  EXPECT_EQ(cluster.Call(kGetSpaceUsage).value().available_bytes(), kGiB);
  cluster.AddStorageNodes(6, /*nodes_per_domain=*/4);
  cluster.simulator.RunFor(5s);
  EXPECT_EQ(cluster.Call(kGetSpaceUsage).value().available_bytes(), 5 * kGiB);
}

TEST(PoolQuotaTest, MetadataPoolCannotHaveOne) {
  pb::SetPoolQuotaRequest request;
  request.set_pool_id(ToInteger(PoolId::kMetadata));
  request.set_quota_bytes(kGiB);
  EXPECT_ERROR(FakeCluster().Call(kSetPoolQuota, request), ErrorCode::kInvalidArgument);
}

}  // namespace
}  // namespace epochfs
