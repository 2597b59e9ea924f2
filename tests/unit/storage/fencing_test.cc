// Each test replays an event sequence that loses an acknowledged write, or applies a blocklisted
// one, if a node omits one rule of the stream protocol.
#include "unit/storage/group_test_fixture.h"

namespace epochfs {
namespace {

using FencingTest = GroupTestFixture;

TEST_F(FencingTest, AdmittedAppendsDrainBeforeTheEpochIsAdopted) {
  simulator().Run([&]() -> Task<> {
    // Creates the container's file, so that the slow append has only its commit and its mark.
    CO_ASSERT_OK(co_await Append(node_a_, GrantSegment(group_.group_id), 0, kRecordSize));
    GetProcess(node_a_).disk().SetLatency({1s, 1s});
    TaskScope append;
    append.Spawn([&]() -> Task<> { EXPECT_OK(co_await Append(node_a_, grant_, 0, kRecordSize)); });
    co_await Sleep(10ms);
    co_await BlocklistWriter();
    EXPECT_EQ(co_await FenceSegment(node_a_, grant_), kRecordSize);
    co_await append.Join();
  });
  EXPECT_GT(simulator().GetTracePointCount("storage.appends_draining"), 0U);
}

TEST_F(FencingTest, QueryWaitsForItsEpoch) {
  simulator().Run([&]() -> Task<> {
    WithholdMaps(node_c_);
    co_await BlocklistWriter();
    TaskScope query;
    query.Spawn(
        [&]() -> Task<> { EXPECT_EQ(co_await FenceSegment(node_c_, grant_), kRecordSize); });
    co_await Sleep(100ms);
    EXPECT_OK(co_await Append(node_c_, grant_, 0, kRecordSize));
    simulator().network().Heal();
    co_await query.Join();
    for (const NodeId node_id : group_.node_ids) {
      EXPECT_ERROR(co_await Append(node_id, grant_, kRecordSize, 1), ErrorCode::kBlocklisted);
    }
  });
}

TEST_F(FencingTest, NodeStartClosesTheSegmentsOfItsGroups) {
  simulator().Run([&]() -> Task<> {
    CO_ASSERT_OK(co_await Append(node_a_, grant_, 0, kRecordSize));
    co_await RestartWithEmptyDisk(node_a_);
    CO_ASSERT_TRUE(co_await cluster().WaitUntilHealthy());
    for (const NodeId node_id : group_.node_ids) {
      EXPECT_ERROR(co_await Append(node_id, grant_, 0, kRecordSize), ErrorCode::kVersionMismatch);
    }
  });
}

TEST_F(FencingTest, RestartedNodeOnlyServesReadsUntilItHasTheCurrentMap) {
  simulator().Run([&]() -> Task<> {
    CO_ASSERT_OK(co_await AppendToAllMembers(grant_, 0, kRecordSize));
    WithholdMaps(node_c_);
    GetProcess(node_c_).Restart();
    co_await Sleep(1s);
    EXPECT_ERROR(co_await Append(node_c_, grant_, kRecordSize, 1), ErrorCode::kUnavailable);
    EXPECT_ERROR(co_await FenceSegment(node_c_, grant_), ErrorCode::kUnavailable);
    EXPECT_OK(co_await ReadAndCompare(node_c_, grant_, kRecordSize));
    EXPECT_ERROR(co_await ReadAndCompare(node_c_, grant_, kRecordSize + 1), ErrorCode::kUntrusted);
  });
}

TEST_F(FencingTest, RestartRemovesTrustEvenIfTheDiskCheckPasses) {
  simulator().Run([&]() -> Task<> {
    const SimulatedDisk::Snapshot snapshot = GetProcess(node_a_).disk().TakeSnapshot();
    CO_ASSERT_OK(co_await AppendToAllMembers(grant_, 0, kRecordSize));
    simulator().network().Partition(GetProcess(node_a_), GetProcess(node_b_));
    simulator().network().Partition(GetProcess(node_a_), GetProcess(node_c_));
    co_await RestartNode(node_a_, snapshot);
    co_await Sleep(10s);
    EXPECT_ERROR(co_await FenceSegment(node_a_, grant_), ErrorCode::kUntrusted);
    simulator().network().Heal();
    CO_ASSERT_TRUE(co_await cluster().WaitUntilHealthy());
    EXPECT_EQ(co_await FenceSegment(node_a_, grant_), kRecordSize);
  });
  EXPECT_EQ(simulator().GetTracePointCount("storage.disk_check_failed"), 0U);
}

TEST_F(FencingTest, TwoEmptyMembersWaitForTheThird) {
  simulator().Run([&]() -> Task<> {
    CO_ASSERT_OK(co_await AppendToAllMembers(grant_, 0, kRecordSize));
    GetProcess(node_b_).Crash();
    GetProcess(node_c_).Crash();
    co_await RestartWithEmptyDisk(node_a_);
    co_await RestartWithEmptyDisk(node_b_);
    co_await RestartNode(node_a_);  // The second start passes the disk check.
    co_await Sleep(20s);
    EXPECT_ERROR(co_await FenceSegment(node_a_, grant_), ErrorCode::kUntrusted);
    co_await RestartNode(node_c_);
    CO_ASSERT_TRUE(co_await cluster().WaitUntilHealthy());
    EXPECT_EQ(co_await FenceSegment(node_a_, grant_), kRecordSize);
    EXPECT_OK(co_await ReadAndCompare(node_b_, grant_, kRecordSize));
  });
}

TEST_F(FencingTest, NoMemberIsTrustedIfEveryDiskIsFromAnEarlierBoot) {
  simulator().Run([&]() -> Task<> {
    std::map<NodeId, SimulatedDisk::Snapshot> snapshots;
    for (const NodeId node_id : group_.node_ids) {
      snapshots[node_id] = GetProcess(node_id).disk().TakeSnapshot();
      co_await RestartNode(node_id);
    }
    CO_ASSERT_TRUE(co_await cluster().WaitUntilHealthy());
    for (const NodeId node_id : group_.node_ids) {
      SimulatedProcess& process = GetProcess(node_id);
      process.Crash();
      process.disk().RestoreSnapshot(snapshots[node_id]);
      // The boot count advances, but the map service does not hear of the failed check.
      process.Restart();
      process.CrashAtTracePoint("storage.disk_check_failed");
    }
    co_await Sleep(1s);
    for (const NodeId node_id : group_.node_ids) co_await RestartNode(node_id);
    co_await Sleep(20s);
    EXPECT_ERROR(co_await FenceSegment(node_a_, grant_), ErrorCode::kUntrusted);
  });
  EXPECT_EQ(simulator().GetTracePointCount("storage.disk_check_failed"), 6U);
}

TEST_F(FencingTest, RestartedMembersTakeTheLongestCopy) {
  simulator().Run([&]() -> Task<> {
    CO_ASSERT_OK(co_await AppendToAllMembers(grant_, 0, kRecordSize));
    CO_ASSERT_OK(co_await Append(node_b_, grant_, kRecordSize, kRecordSize));
    for (const NodeId node_id : group_.node_ids) GetProcess(node_id).CutPower();
    for (const NodeId node_id : group_.node_ids) co_await RestartNode(node_id);
    CO_ASSERT_TRUE(co_await cluster().WaitUntilHealthy());
    for (const NodeId node_id : group_.node_ids) {
      EXPECT_EQ(co_await FenceSegment(node_id, grant_), 2 * kRecordSize);
    }
  });
}

TEST_F(FencingTest, LastMemberIsTrustedOnceTheOthersAreDeclaredLost) {
  simulator().Run([&]() -> Task<> {
    CO_ASSERT_OK(co_await AppendToAllMembers(grant_, 0, kRecordSize));
    GetProcess(node_a_).Crash();
    GetProcess(node_b_).Crash();
    co_await RestartNode(node_c_);
    for (const NodeId node_id : {node_a_, node_b_}) {
      co_await Sleep(20s);
      EXPECT_ERROR(co_await FenceSegment(node_c_, grant_), ErrorCode::kUntrusted);
      co_await ChangeNode(node_id, pb::ChangeNodeRequest::DECLARE_LOST);
    }
    co_await Sleep(5s);
    EXPECT_EQ(co_await FenceSegment(node_c_, grant_), kRecordSize);
  });
}

TEST_F(FencingTest, CopiedRecordIsNotAcknowledgedAsADuplicate) {
  simulator().Run([&]() -> Task<> {
    CO_ASSERT_OK(co_await Append(node_a_, grant_, 0, kRecordSize));
    CO_ASSERT_OK(co_await Append(node_b_, grant_, 0, kRecordSize));
    co_await BlocklistWriter();
    EXPECT_EQ(co_await FenceSegment(node_c_, grant_), 0U);
    co_await RestartNode(node_c_);
    CO_ASSERT_TRUE(co_await cluster().WaitUntilHealthy());
    EXPECT_OK(co_await ReadAndCompare(node_c_, grant_, kRecordSize));
    EXPECT_ERROR(co_await Append(node_c_, grant_, 0, kRecordSize), ErrorCode::kBlocklisted);
  });
}

TEST_F(FencingTest, ReplacedMemberDeletesItsCopyAndReportsNoLength) {
  simulator().Run([&]() -> Task<> {
    CO_ASSERT_OK(co_await AppendToAllMembers(grant_, 0, kRecordSize));
    cluster().AddNode(StorageClusterOptions().node);
    CO_ASSERT_TRUE(co_await cluster().WaitUntilHealthy());
    co_await ChangeNode(node_a_, pb::ChangeNodeRequest::DRAIN);
    co_await Sleep(1min);
    EXPECT_ERROR(co_await ReadAndCompare(node_a_, grant_, kRecordSize), ErrorCode::kUntrusted);
    EXPECT_ERROR(co_await FenceSegment(node_a_, grant_), ErrorCode::kUntrusted);
    const GroupMembers members = map().FindGroup(group_.group_id)->node_ids;
    for (const NodeId node_id : members) {
      EXPECT_EQ(co_await FenceSegment(node_id, grant_), kRecordSize);
      EXPECT_OK(co_await ReadAndCompare(node_id, grant_, kRecordSize));
    }
  });
}

}  // namespace
}  // namespace epochfs
