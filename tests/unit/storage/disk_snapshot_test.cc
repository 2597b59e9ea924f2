// Snapshots of running nodes. See journal/bugs/snapshot-of-a-running-node.md.
#include "unit/storage/group_test_fixture.h"

namespace epochfs {
namespace {

class DiskSnapshotTest : public GroupTestFixture {
 protected:
  DiskSnapshotTest() : GroupTestFixture({.node_count = 3}) {}

  std::vector<SimulatedDisk::Snapshot> TakeSnapshots() {
    std::vector<SimulatedDisk::Snapshot> snapshots;
    snapshots.reserve(kReplicaCount);
    for (const NodeId node_id : group_.node_ids)
      snapshots.push_back(GetProcess(node_id).disk().TakeSnapshot());
    return snapshots;
  }

  Task<> RestoreSnapshots(std::vector<SimulatedDisk::Snapshot> snapshots) {
    for (const NodeId node_id : group_.node_ids) GetProcess(node_id).Crash();
    for (size_t index = 0; index < kReplicaCount; ++index)
      co_await RestartNode(group_.node_ids[index], snapshots[index]);
    co_await Sleep(10s);
  }

  bool IsGroupRecoverable() { return map().IsGroupRecoverable(*map().FindGroup(group_.group_id)); }
};

TEST_F(DiskSnapshotTest, SnapshotFromBeforeAWriteFailsTheDiskCheck) {
  simulator().Run([&]() -> Task<> {
    const auto snapshots = TakeSnapshots();
    CO_ASSERT_OK(co_await AppendToAllMembers(grant_, 0, kRecordSize));
    co_await Sleep(65s);
    co_await RestoreSnapshots(snapshots);
    EXPECT_FALSE(IsGroupRecoverable());
    co_await ChangeNode(node_a_, pb::ChangeNodeRequest::ACCEPT_LOSS);
    EXPECT_TRUE(co_await cluster().WaitUntilHealthy());
  });
}

TEST_F(DiskSnapshotTest, SnapshotOfAnIdleNodePassesAndCostsNoEpoch) {
  simulator().Run([&]() -> Task<> {
    CO_ASSERT_OK(co_await AppendToAllMembers(grant_, 0, kRecordSize));
    co_await Sleep(65s);
    const auto snapshots = TakeSnapshots();
    const Epoch epoch = map().epoch();
    co_await Sleep(3min);
    EXPECT_EQ(map().epoch(), epoch);
    co_await RestoreSnapshots(snapshots);
    EXPECT_TRUE(IsGroupRecoverable());
  });
}

TEST_F(DiskSnapshotTest, PowerLossAfterARecordedMarkPassesTheDiskCheck) {
  simulator().Run([&]() -> Task<> {
    CO_ASSERT_OK(co_await AppendToAllMembers(grant_, 0, kRecordSize));
    for (int restart_count = 0; restart_count < 2; ++restart_count) {
      co_await Sleep(65s);
      for (const NodeId node_id : group_.node_ids) GetProcess(node_id).CutPower();
      for (const NodeId node_id : group_.node_ids) co_await RestartNode(node_id);
      CO_ASSERT_TRUE(co_await cluster().WaitUntilHealthy());
    }
  });
}

}  // namespace
}  // namespace epochfs
