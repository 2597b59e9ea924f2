// The evidence that a node needs before it deletes a replica, or joins a map.
#include "map/map_methods.h"
#include "unit/storage/group_test_fixture.h"

namespace epochfs {
namespace {

class ReplicaDeletionTest : public GroupTestFixture {
 protected:
  ReplicaDeletionTest() : GroupTestFixture({.node_count = 9}) {}

  Task<> DrainNodeA() {
    co_await ChangeNode(node_a_, pb::ChangeNodeRequest::DRAIN);
    CO_ASSERT_TRUE(co_await simulator().WaitUntil(
        [&] { return map().CountGroupsNeedingNode(node_a_) == 0; }, 5min));
    co_await Sleep(2min);
  }

  // Leaves every storage node stopped, and the leader beyond the lost epochs.
  Task<> RollBackEtcd(SimulatedEtcd::Contents contents) {
    for (SimulatedProcess* node : cluster().nodes()) node->Crash();
    cluster().follower().SetSuspended(true);
    cluster().etcd().contents() = std::move(contents);
    for (SimulatedProcess* server : cluster().processes()) server->Restart();
    pb::SetPoolQuotaRequest request;
    for (Epoch epoch{}; epoch <= map().epoch();) {
      request.set_quota_bytes(request.quota_bytes() + 1024 * kGiB);
      const auto response = co_await cluster().client().Call(kSetPoolQuota, request, 1min);
      CO_ASSERT_OK(response);
      epoch = Epoch{response->epoch()};
    }
    co_await Sleep(15s);
  }

  Task<> ExpectStartHaltsLeader(NodeId node_id) {
    const uint64_t start_count = simulator().GetTracePointCount("storage.start_committed");
    GetProcess(node_id).Restart();
    co_await Sleep(15s);
    EXPECT_EQ(simulator().GetTracePointCount("storage.start_committed"), start_count);
    const auto status = co_await cluster().client().Call(kGetClusterStatus, {});
    CO_ASSERT_OK(status);
    EXPECT_EQ(std::ranges::count(status->problems(), pb::HealthProblem::ETCD_STATE_LOST,
                                 &pb::HealthProblem::code),
              1);
  }

  static constexpr NodeId kNodeWithoutMirror{9};
};

TEST_F(ReplicaDeletionTest, FormerMemberWaitsForAnAnswerFromEveryMember) {
  simulator().Run([&]() -> Task<> {
    CO_ASSERT_OK(co_await AppendToAllMembers(grant_, 0, kRecordSize));
    simulator().network().Partition(GetProcess(node_a_), GetProcess(node_c_));
    co_await DrainNodeA();
    EXPECT_OK(co_await ReadAndCompare(node_a_, grant_, kRecordSize));
    simulator().network().Heal();
    co_await Sleep(2min);
    EXPECT_ERROR(co_await ReadAndCompare(node_a_, grant_, kRecordSize), ErrorCode::kUntrusted);
  });
}

TEST_F(ReplicaDeletionTest, FormerMemberKeepsOnlyTheSegmentsThatMembersLack) {
  simulator().Run([&]() -> Task<> {
    const pb::SegmentGrant only_copy = GrantSegment(group_.group_id);
    CO_ASSERT_OK(co_await AppendToAllMembers(grant_, 0, kRecordSize));
    CO_ASSERT_OK(co_await Append(node_a_, grant_, kRecordSize, kRecordSize));  // Unacknowledged.
    CO_ASSERT_OK(co_await Append(node_a_, only_copy, 0, kRecordSize));
    co_await DrainNodeA();
    EXPECT_OK(co_await ReadAndCompare(node_a_, only_copy, kRecordSize));
    EXPECT_ERROR(co_await ReadAndCompare(node_a_, grant_, kRecordSize), ErrorCode::kUntrusted);
  });
}

TEST_F(ReplicaDeletionTest, NodeWithoutAMirrorHaltsALeaderThatLacksItsCommits) {
  simulator().Run([&]() -> Task<> {
    const SimulatedEtcd::Contents old_contents = cluster().etcd().contents();
    co_await DrainNodeA();
    co_await RollBackEtcd(old_contents);
    co_await ExpectStartHaltsLeader(kNodeWithoutMirror);
  });
}

// The fixture fails the test if the node exits.
TEST_F(ReplicaDeletionTest, NodeWhoseLastStartIsLostHaltsTheLeaderAndKeepsRunning) {
  simulator().Run([&]() -> Task<> {
    const SimulatedEtcd::Contents old_contents = cluster().etcd().contents();
    co_await RestartNode(kNodeWithoutMirror);
    CO_ASSERT_TRUE(co_await cluster().WaitUntilHealthy());
    co_await RollBackEtcd(old_contents);
    SimulatedDisk& disk = GetProcess(kNodeWithoutMirror).disk();
    SimulatedDisk::Snapshot entries = disk.TakeSnapshot();
    std::erase_if(entries, [](const auto& entry) { return entry.first.contains("map-backup"); });
    disk.RestoreSnapshot(entries);
    co_await ExpectStartHaltsLeader(kNodeWithoutMirror);
  });
}

}  // namespace
}  // namespace epochfs
