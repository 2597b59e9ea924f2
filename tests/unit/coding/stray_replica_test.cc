// Forced restores from a backup that lacks moves and creations of replica groups.
#include <gmock/gmock.h>

#include "map/forced_restore.h"
#include "unit/coding/coding_fixture.h"

namespace epochfs {
namespace {

using testing::HasSubstr;
using testing::IsEmpty;

constexpr size_t kOldNodeCount = 3;

// Three nodes that the backup lacks have taken all groups of the three that it has.
class StrayReplicaTest : public testing::TestWithParam<uint64_t> {
 protected:
  void SetUp() override {
    ASSERT_OK(fixture_.SetCoding(false));
    for (int count = 0; count < 4; ++count) fixture_.AddFile();
    *request_.mutable_backup() = fixture_.BackUpMap();
    request_.set_should_force(true);
    for (size_t count = 0; count < kReplicaCount; ++count) fixture_.cluster().AddNode();
    ASSERT_TRUE(fixture_.cluster().RunUntilHealthy());
  }

  void DrainOldNodes() {
    for (uint32_t node_id = 1; node_id <= kOldNodeCount; ++node_id)
      ASSERT_OK(fixture_.ChangeNode(NodeId{node_id}, pb::ChangeNodeRequest::DRAIN));
    ASSERT_TRUE(fixture_.RunUntil([&] {
      const pb::ClusterStatus status = fixture_.GetStatus();
      return std::ranges::all_of(status.node_used_bytes(), [](const auto& entry) {
        return entry.first > kOldNodeCount || entry.second == 0;
      });
    }));
    fixture_.simulator().RunFor(1min);  // The deletions become durable.
  }

  // Starts the old nodes and the metadata servers.
  void RestoreMap() {
    fixture_.LoseMap();
    for (SimulatedProcess* node : fixture_.cluster().nodes()) {
      node->Crash();
      request_.add_storage_names(node->name());
    }
    ASSERT_OK(
        fixture_.simulator().Run(fixture_.cluster().client().Call(kRestoreState, request_, 1min)));
    for (SimulatedProcess* node : GetNodes().first(kOldNodeCount)) node->Restart();
    for (SimulatedProcess* server : fixture_.cluster().metadata_servers()) server->Restart();
    fixture_.simulator().RunFor(30s);
  }

  void StartNewNodes() {
    for (SimulatedProcess* node : GetNodes().subspan(kOldNodeCount)) {
      node->Restart();
      fixture_.simulator().RunFor(fixture_.simulator().random().DrawInteger(3) * 5s);
    }
  }

  void ExpectRecovery() {
    ASSERT_TRUE(fixture_.RunUntil([&] { return fixture_.GetStatus().problems().empty(); }))
        << fixture_.GetStatus().problems(0).message();
    ASSERT_NO_FATAL_FAILURE(fixture_.ExpectFilesIntact());
    fixture_.simulator().RunFor(2min);
    EXPECT_THAT(fixture_.RunFsck().problems, IsEmpty());
    fixture_.ExpectNoGarbage();
  }

  Status DeclareLost(const SimulatedProcess& node) {
    pb::ChangeNodeRequest request;
    request.set_name(node.name());
    request.set_action(pb::ChangeNodeRequest::DECLARE_LOST);
    RETURN_IF_ERROR(
        fixture_.simulator().Run(fixture_.cluster().client().Call(kChangeNode, request)));
    return {};
  }

  std::span<SimulatedProcess* const> GetNodes() { return fixture_.cluster().nodes(); }

  CodingFixture fixture_{kOldNodeCount, {}, GetParam()};
  pb::RestoreRequest request_;
};

TEST_P(StrayReplicaTest, ShardWaitsForTheHoldersOfItsJournal) {
  ASSERT_NO_FATAL_FAILURE(DrainOldNodes());
  ASSERT_NO_FATAL_FAILURE(RestoreMap());
  EXPECT_THAT(fixture_.GetStatus().ShortDebugString(),
              HasSubstr("may have the only replicas of a group"));
  StartNewNodes();
  ExpectRecovery();
}

TEST_P(StrayReplicaTest, ShardWaitsForTheLastHolderIfTheOthersHaveLostTheirDisks) {
  ASSERT_NO_FATAL_FAILURE(DrainOldNodes());
  ASSERT_NO_FATAL_FAILURE(RestoreMap());
  for (SimulatedProcess* node : GetNodes().subspan(kOldNodeCount, 2)) {
    node->disk().RestoreSnapshot({});
    node->Restart();
  }
  fixture_.simulator().RunFor(1min);
  GetNodes().back()->Restart();
  ExpectRecovery();
}

TEST_P(StrayReplicaTest, HoldersReplaceTheLostMembers) {
  ASSERT_NO_FATAL_FAILURE(DrainOldNodes());
  ASSERT_NO_FATAL_FAILURE(RestoreMap());
  for (SimulatedProcess* node : GetNodes().first(kOldNodeCount)) node->Crash();
  fixture_.simulator().RunFor(30s);
  for (SimulatedProcess* node : GetNodes().first(kOldNodeCount)) ASSERT_OK(DeclareLost(*node));
  StartNewNodes();
  fixture_.simulator().RunFor(30s);
  ASSERT_NO_FATAL_FAILURE(fixture_.ExpectFilesIntact());
  // No node reports a group that had no record. The feed pool has one.
  ASSERT_OK(fixture_.ChangeNode(NodeId{1}, pb::ChangeNodeRequest::ACCEPT_LOSS));
  ExpectRecovery();
}

TEST_P(StrayReplicaTest, GroupsThatTheBackupLacksAreRecreated) {
  fixture_.simulator().RunFor(10s);
  std::vector<GroupId> group_ids(12);
  for (GroupId& group_id : group_ids)
    group_id = GroupId{fixture_.GetFirstExtent(fixture_.AddFile()).group_id()};
  ASSERT_NO_FATAL_FAILURE(RestoreMap());
  ASSERT_TRUE(std::ranges::any_of(
      group_ids, [&](GroupId group_id) { return fixture_.map().FindGroup(group_id) == nullptr; }));
  StartNewNodes();
  ASSERT_TRUE(fixture_.RunUntil([&] {
    return std::ranges::all_of(
        group_ids, [&](GroupId group_id) { return fixture_.map().FindGroup(group_id) != nullptr; });
  }));
  ExpectRecovery();
}

TEST_P(StrayReplicaTest, OperatorCanDeclareANodeLostThatTheMapLacks) {
  ASSERT_NO_FATAL_FAILURE(RestoreMap());
  for (SimulatedProcess* node : GetNodes().subspan(kOldNodeCount)) {
    fixture_.simulator().RunFor(10s);
    ASSERT_TRUE(IsWaitingForHolders(fixture_.map()));
    ASSERT_OK(DeclareLost(*node));
  }
  EXPECT_TRUE(fixture_.RunUntil([&] { return !IsWaitingForHolders(fixture_.map()); }));
}

INSTANTIATE_TEST_SUITE_P(Seeds, StrayReplicaTest, testing::Values(1, 2, 3));

TEST(LateStrayReplicaTest, MembersCopyFromAHolderThatTheRestoreDidNotKnow) {
  CodingFixture fixture;
  ASSERT_OK(fixture.SetCoding(false));
  const pb::Extent extent = fixture.GetFirstExtent(fixture.AddFile());
  const ReplicaGroup group = *fixture.map().FindGroup(GroupId{extent.group_id()});
  pb::RestoreRequest request;
  *request.mutable_backup() = fixture.BackUpMap();
  request.set_should_force(true);
  // Repair prefers large nodes.
  std::vector<SimulatedProcess*> holders(kReplicaCount);
  for (SimulatedProcess*& holder : holders)
    holder = &fixture.cluster().AddNode({.quota_bytes = 1000 * kGiB});
  ASSERT_TRUE(fixture.cluster().RunUntilHealthy());
  for (const NodeId node_id : group.node_ids) {
    ASSERT_OK(fixture.ChangeNode(node_id, pb::ChangeNodeRequest::DRAIN));
    ASSERT_TRUE(fixture.RunUntil([&] {
      return fixture.GetStoredLength(node_id, group.group_id, extent.segment_id()) == 0;
    }));
  }
  fixture.simulator().RunFor(1min);
  fixture.LoseMap();
  for (SimulatedProcess* node : fixture.cluster().nodes()) node->Crash();
  ASSERT_OK(fixture.simulator().Run(fixture.cluster().client().Call(kRestoreState, request, 1min)));
  for (SimulatedProcess* process : fixture.cluster().nodes()) {
    if (std::ranges::count(holders, process) == 0) process->Restart();
  }
  for (SimulatedProcess* server : fixture.cluster().metadata_servers()) server->Restart();
  ASSERT_TRUE(fixture.simulator().Run(fixture.cluster().WaitUntilShardsServe()));
  fixture.simulator().RunFor(30s);
  ASSERT_EQ(fixture.map().FindGroup(group.group_id)->node_ids, group.node_ids);
  ASSERT_EQ(fixture.GetStoredLength(group.node_ids[0], group.group_id, extent.segment_id()), 0);

  for (SimulatedProcess* holder : holders) holder->Restart();
  fixture.simulator().RunFor(2min);
  ASSERT_NO_FATAL_FAILURE(fixture.ExpectFilesIntact());
  EXPECT_THAT(fixture.RunFsck().problems, IsEmpty());
  fixture.ExpectNoGarbage();
}

}  // namespace
}  // namespace epochfs
