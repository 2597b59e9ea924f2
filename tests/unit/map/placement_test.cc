// Group creation, repair, rebalancing and node membership.
#include "unit/map/fake_cluster.h"

namespace epochfs {
namespace {

size_t CountWritableGroups(const ClusterMap& map, PoolId pool_id = PoolId::kData) {
  return std::ranges::count_if(
      map.groups(pool_id), [&](const ReplicaGroup& group) { return map.IsGroupWritable(group); });
}

void ExpectDistinctFailureDomains(const ClusterMap& map) {
  map.ForEachGroup([&](const ReplicaGroup& group) {
    std::set<std::string> domains;
    for (const NodeId node_id : group.node_ids)
      domains.insert(map.FindNode(node_id)->failure_domain());
    EXPECT_EQ(domains.size(), kReplicaCount);
  });
}

class PlacementTest : public testing::Test, protected FakeCluster {
 protected:
  void SetUp() override {
    AddStorageNodes(6);
    AddMetadataServers(1);
    ASSERT_TRUE(WaitUntilHealthy());
  }

  void SetDataBytes(uint64_t data_bytes, uint64_t group_bytes) {
    for (int index = 1; index <= 6; ++index) {
      FakeServer& server = GetServer(fmt::format("s{}", index));
      server.data_bytes = data_bytes;
      server.group_bytes = group_bytes;
    }
  }

  size_t CountMemberships(const std::string& name, MemberState state) {
    size_t count = 0;
    map().ForEachGroup([&](const ReplicaGroup& group) {
      const auto index = group.FindMemberIndex(GetServer(name).node_id);
      if (index && group.member_states[*index] == state) ++count;
    });
    return count;
  }
  void RestartNode(const std::string& name) {
    GetProcess(name).Restart();
    simulator.RunFor(1s);
  }
};

TEST_F(PlacementTest, SmallClusterHasOneGroupPerThreeNodesAndThenIsIdle) {
  for (const PoolId pool_id : kAllPools) EXPECT_EQ(CountWritableGroups(map(), pool_id), 20);
  const Epoch epoch = map().epoch();
  simulator.RunFor(25min);
  EXPECT_EQ(map().epoch(), epoch);
}

TEST_F(PlacementTest, RestartRemovesTrustAndAFailedDiskCheckIsRemembered) {
  const InstanceId previous_id = GetServer("s1").identity.instance_id;
  GetServer("s1").can_catch_up = false;
  RestartNode("s1");
  EXPECT_TRUE(map().IsBlocklisted(previous_id));
  EXPECT_EQ(CountMemberships("s1", MemberState::kRestarted), 30);
  EXPECT_EQ(CountWritableGroups(map()), 10);
  for (const GroupId group_id : map().ListGroupsOfNode(GetServer("s1").node_id)) {
    EXPECT_EQ(map().FindGroup(group_id)->version, GetNode("s1").start_epoch());
  }
  for (const bool is_disk_intact : {false, true}) {
    GetServer("s1").is_disk_intact = is_disk_intact;
    RestartNode("s1");
    EXPECT_EQ(CountMemberships("s1", MemberState::kIncomplete), 30);
  }
  EXPECT_EQ(GetProblemCodes(), std::set<std::string>{"groups_degraded"});
}

TEST_F(PlacementTest, DelayedRequestsOfAPreviousInstanceAreRefused) {
  const Identity previous = GetServer("s1").identity;
  RestartNode("s1");
  pb::StartStorageNodeRequest request;
  request.set_name("s1");
  request.set_address("s1:7000");
  const Epoch epoch = map().epoch();
  EXPECT_ERROR(Call(kStartStorageNode, request, previous), ErrorCode::kBlocklisted);
  EXPECT_ERROR(Call(kHeartbeat, {}, previous), ErrorCode::kBlocklisted);
  EXPECT_EQ(Epoch{Call(kStartStorageNode, request, GetServer("s1").identity).value().epoch()},
            epoch);
}

// An empty disk starts with boot_count=1 if the node has checked it against an emptied etcd's map.
TEST_F(PlacementTest, StartWithALowerBootCountDiscardsTheProgressMark) {
  FakeServer& server = GetServer("s1");
  server.boot_count = 9;
  RestartNode("s1");
  server.progress_mark = (uint64_t{9} << 32) + 1;
  simulator.RunFor(35s);
  ASSERT_EQ(GetNode("s1").progress_mark(), server.progress_mark);

  server.boot_count = 1;
  RestartNode("s1");
  simulator.RunFor(35s);  // The leader's last report still has the previous disk's mark.
  EXPECT_EQ(GetNode("s1").progress_mark(), 0);
  server.progress_mark = (uint64_t{1} << 32) + 1;
  simulator.RunFor(35s);
  EXPECT_EQ(GetNode("s1").progress_mark(), server.progress_mark);
}

TEST_F(PlacementTest, TwoDeadNodesAreRepairedAfterTheDelayAndCanReturn) {
  GetProcess("s1").Crash();
  GetProcess("s2").CutPower();
  simulator.RunFor(50s);
  EXPECT_EQ(CountWritableGroups(map()), 4);
  EXPECT_EQ(CountMemberships("s1", MemberState::kTrusted), 30);
  ASSERT_TRUE(WaitUntilHealthy(1min));
  EXPECT_EQ(map().CountGroupsNeedingNode(GetServer("s1").node_id), 0);

  for (int index = 1; index <= 6; ++index)
    GetServer(fmt::format("s{}", index)).are_retired_groups_empty = true;
  RestartNode("s1");
  RestartNode("s2");
  EXPECT_EQ(CountWritableGroups(map()), 20);
  EXPECT_EQ(map().groups(PoolId::kData).size(), 20);
}

TEST_F(PlacementTest, NeverReplacesTheLastMembersThatMayHoldData) {
  const ReplicaGroup group = map().groups(PoolId::kData)[0];
  for (const NodeId node_id : group.node_ids) GetProcess(map().FindNode(node_id)->name()).Crash();
  simulator.RunFor(5min);
  EXPECT_EQ(*map().FindGroup(group.group_id), group);
  EXPECT_TRUE(GetProblemCodes().contains("groups_unavailable"));
}

TEST_F(PlacementTest, FormerMemberIsReinstatedWhenTheOtherCopiesFail) {
  for (int index = 1; index <= 6; ++index)
    GetServer(fmt::format("s{}", index)).can_catch_up = false;
  ASSERT_OK(ChangeNode("s1", pb::ChangeNodeRequest::DRAIN));
  simulator.RunFor(1s);
  const NodeId drained_id = GetServer("s1").node_id;
  const auto groups = map().groups(PoolId::kData);
  const auto moving = std::ranges::find_if(
      groups, [&](const auto& group) { return group.HasFormerMember(drained_id); });
  ASSERT_NE(moving, groups.end());
  const GroupId group_id = moving->group_id;
  for (const NodeId node_id : moving->node_ids) {
    if (moving->HasTrustedMember(node_id)) GetProcess(map().FindNode(node_id)->name()).Crash();
  }
  simulator.RunFor(5min);
  EXPECT_TRUE(map().FindGroup(group_id)->HasMember(drained_id));
}

TEST_F(PlacementTest, FormerMemberOfAnotherIndexReplacesALostMember) {
  for (const char* name : {"s5", "s6"}) ASSERT_OK(ChangeNode(name, pb::ChangeNodeRequest::DRAIN));
  ASSERT_TRUE(WaitUntilHealthy());
  GetProcess("s1").Crash();
  simulator.RunFor(20s);
  GetServer("s2").can_catch_up = false;
  RestartNode("s2");
  GetProcess("s2").Crash();
  simulator.RunFor(5min);
  RestartNode("s1");
  ASSERT_OK(ChangeNode("s2", pb::ChangeNodeRequest::DECLARE_LOST));
  EXPECT_TRUE(WaitUntilHealthy());
  EXPECT_OK(ChangeNode("s2", pb::ChangeNodeRequest::REMOVE));
  ExpectDistinctFailureDomains(map());
}

TEST_F(PlacementTest, NodeCanBeRemovedOnlyAfterItIsDrained) {
  EXPECT_ERROR(ChangeNode("s9", pb::ChangeNodeRequest::DRAIN), ErrorCode::kNotFound);
  EXPECT_ERROR(ChangeNode("s1", pb::ChangeNodeRequest::REMOVE), ErrorCode::kBusy);
  EXPECT_ERROR(ChangeNode("s1", pb::ChangeNodeRequest::DECLARE_LOST), ErrorCode::kBusy);
  for (const char* name : {"s1", "s2", "s3"})
    ASSERT_OK(ChangeNode(name, pb::ChangeNodeRequest::DRAIN));
  EXPECT_ERROR(ChangeNode("s4", pb::ChangeNodeRequest::DRAIN), ErrorCode::kBusy);
  ASSERT_TRUE(WaitUntilHealthy());
  ASSERT_OK(ChangeNode("s1", pb::ChangeNodeRequest::REMOVE));
  ASSERT_OK(ChangeNode("s2", pb::ChangeNodeRequest::ADD));
  ASSERT_TRUE(WaitUntilHealthy());
  EXPECT_EQ(map().nodes().size(), 5);
  EXPECT_EQ(CountWritableGroups(map()), 4);
}

TEST_F(PlacementTest, RetryOfARemovalSucceeds) {
  ASSERT_OK(ChangeNode("s1", pb::ChangeNodeRequest::DRAIN));
  ASSERT_TRUE(WaitUntilHealthy());
  pb::ChangeNodeRequest request;
  request.set_name("s1");
  request.set_action(pb::ChangeNodeRequest::REMOVE);
  request.set_request_id(1);
  ASSERT_OK(Call(kChangeNode, request));
  EXPECT_OK(Call(kChangeNode, request));
  service.leader()->Crash();
  EXPECT_OK(Call(kChangeNode, request));
  request.set_request_id(2);
  EXPECT_ERROR(Call(kChangeNode, request), ErrorCode::kNotFound);
}

TEST_F(PlacementTest, StatusNeverSaysThatACrashedNodeSendsHeartbeats) {
  for (Duration delay = 0s; delay < 4s; delay += 100ms) {  // Covers each phase of the checks.
    simulator.RunFor(delay);
    GetProcess("s2").Crash();
    ASSERT_TRUE(WaitForMap([&] { return !GetNode("s2").is_up(); }, 1min));
    ASSERT_OK_AND_ASSIGN(const auto status, Call(kGetClusterStatus));
    ASSERT_GT(status.problems_size(), 0);
    for (const pb::HealthProblem& problem : status.problems())
      EXPECT_FALSE(problem.resolution().contains("firewall"));
    GetProcess("s2").Restart();
    ASSERT_TRUE(WaitUntilHealthy());
  }
}

TEST_F(PlacementTest, ReportedRefusalMarksANodeDownAndLostRepairsItAtOnce) {
  service.client().ReportFailure("s2:7000", ErrorCode::kConnectionRefused);
  GetProcess("s1").Crash();
  simulator.RunFor(1ms);
  service.client().ReportFailure("s1:7000", ErrorCode::kConnectionRefused);
  ASSERT_TRUE(WaitForMap([&] { return !GetNode("s1").is_up(); }, 150ms));
  EXPECT_TRUE(GetNode("s2").is_up());
  ASSERT_OK(ChangeNode("s1", pb::ChangeNodeRequest::DECLARE_LOST));
  EXPECT_TRUE(WaitUntilHealthy(10s));
}

TEST_F(PlacementTest, LastingTimeoutReportsCountOnlyFromTwoFailureDomains) {
  pb::ReportFailureRequest request;
  request.set_address("s1:7000");
  const auto report_timeouts = [&](const std::vector<std::string>& reporters) {
    for (int second = 0; second < 12; ++second) {
      for (const auto& name : reporters)
        EXPECT_OK(Call(kReportFailure, request, GetServer(name).identity));
      simulator.RunFor(1s);
    }
  };
  report_timeouts({"s2"});
  EXPECT_TRUE(GetNode("s1").is_up());
  report_timeouts({"s2", "s3"});
  EXPECT_FALSE(GetNode("s1").is_up());
  EXPECT_TRUE(WaitUntilHealthy());
}

TEST_F(PlacementTest, DataMovesToAnEmptyNode) {
  SetDataBytes(kGiB / 2, /*group_bytes=*/kGiB / 20);
  simulator.RunFor(1min);
  EXPECT_EQ(simulator.GetTracePointCount("map.group_rebalanced"), 0);
  AddStorageNodes(1);
  simulator.RunFor(30s);
  GetServer("s7").data_bytes = kGiB * 2 / 5;
  simulator.RunFor(2s);
  const uint64_t move_count = simulator.GetTracePointCount("map.group_rebalanced");
  EXPECT_GT(move_count, 0);
  simulator.RunFor(1min);
  EXPECT_EQ(simulator.GetTracePointCount("map.group_rebalanced"), move_count);
}

TEST_F(PlacementTest, GroupThatWouldReverseTheGapDoesNotMove) {
  SetDataBytes(kGiB / 2, /*group_bytes=*/kGiB * 2 / 5);
  AddStorageNodes(1);
  simulator.RunFor(1min);
  EXPECT_EQ(simulator.GetTracePointCount("map.group_rebalanced"), 0);
}

TEST_F(PlacementTest, CodingIsEnabledOnceThePoolHasTenGibibytes) {
  SetDataBytes(4 * kGiB, /*group_bytes=*/0);
  simulator.RunFor(1min);
  EXPECT_FALSE(map().pool(PoolId::kData).has_coding());
  EXPECT_TRUE(map().coded_groups().empty());
  SetDataBytes(6 * kGiB, /*group_bytes=*/0);
  simulator.RunFor(1min);
  const pb::CodingPolicy policy = map().pool(PoolId::kData).coding();
  EXPECT_TRUE(policy.is_enabled());
  EXPECT_EQ(policy.delay_seconds(), 86400);
  EXPECT_EQ(policy.min_size_bytes(), kMiB);
  EXPECT_NE(policy.scan_epoch(), 0);
  EXPECT_FALSE(map().coded_groups().empty());
}

TEST_F(PlacementTest, CodingThatIsDisabledInASmallPoolStaysDisabled) {
  ASSERT_OK(simulator.Run(service.client().Call(kSetPoolCoding, {})));
  SetDataBytes(6 * kGiB, /*group_bytes=*/0);
  simulator.RunFor(1min);
  EXPECT_FALSE(map().pool(PoolId::kData).coding().is_enabled());
  EXPECT_TRUE(map().coded_groups().empty());
}

TEST(PlacementScaleTest, SixHundredNodesStartAtOnce) {
  FakeCluster cluster({.shard_count = 32});
  cluster.AddStorageNodes(600, /*nodes_per_domain=*/6);
  cluster.AddMetadataServers(32);
  ASSERT_TRUE(cluster.WaitUntilHealthy(5s));
  const ClusterMap& map = cluster.map();
  EXPECT_LT(map.epoch(), Epoch{100});
  EXPECT_LT(map.SerializeSnapshot().size(), 600 * kKiB);
  ASSERT_EQ(map.nodes().size(), 600);
  for (const auto& [node_id, node] : map.nodes())
    EXPECT_NEAR(map.CountGroupsNeedingNode(node_id), 96, 20);

  cluster.service.leader()->Crash();
  cluster.GetProcess("s1").Crash();
  EXPECT_TRUE(cluster.GetProblemCodes().contains("node_down"));
  ASSERT_OK(cluster.ChangeNode("s1", pb::ChangeNodeRequest::DECLARE_LOST));
  ASSERT_TRUE(cluster.WaitUntilHealthy(5s));
  ExpectDistinctFailureDomains(map);
}

}  // namespace
}  // namespace epochfs
