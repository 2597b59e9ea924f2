// Failures while a member of a group is being replaced.
#include "unit/storage/group_test_fixture.h"

namespace epochfs {
namespace {

class MemberReplacementTest : public GroupTestFixture {
 protected:
  explicit MemberReplacementTest(FeatureLevel level = kHighestFeatureLevel)
      : GroupTestFixture({.node_count = 6, .map_server = {.feature_level = level}}) {}

  const ReplicaGroup& GetGroup() const { return *map().FindGroup(group_.group_id); }

  // Drains C. Its successor cannot copy the group until the network heals.
  Task<> StartMove() {
    for (const auto& [node_id, node] : map().nodes()) {
      if (group_.HasMember(node_id)) continue;
      simulator().network().Partition(GetProcess(node_id), GetProcess(node_a_));
      simulator().network().Partition(GetProcess(node_id), GetProcess(node_b_));
    }
    co_await ChangeNode(node_c_, pb::ChangeNodeRequest::DRAIN);
    CO_ASSERT_TRUE(
        co_await simulator().WaitUntil([&] { return GetGroup().HasFormerMember(node_c_); }, 10s));
  }

  Task<> CrashOtherMembers() {
    GetProcess(node_a_).Crash();
    GetProcess(node_b_).Crash();
    co_await Sleep(10s);
  }
};

TEST_F(MemberReplacementTest, FormerMemberServesAndRepairsAfterBothOthersFail) {
  simulator().Run([&]() -> Task<> {
    CO_ASSERT_OK(co_await AppendToAllMembers(grant_, 0, kRecordSize));
    co_await StartMove();
    cluster().leader()->Restart();  // The next leader must know that C is trusted.
    co_await CrashOtherMembers();
    co_await Sleep(5s);
    CO_ASSERT_OK_AND_ASSIGN(const uint64_t length, co_await FenceSegment(node_c_, grant_));
    EXPECT_EQ(length, kRecordSize);

    CO_ASSERT_TRUE(co_await simulator().WaitUntil(
        [&] { return GetGroup().AreAllMembersTrusted() && !GetGroup().HasMember(node_c_); }, 3min));
    for (const NodeId node_id : GroupMembers(GetGroup().node_ids))
      EXPECT_OK(co_await ReadAndCompare(node_id, grant_, kRecordSize));
  });
}

TEST_F(MemberReplacementTest, FormerMemberServesBesideAnErasedAndADeadMember) {
  simulator().Run([&]() -> Task<> {
    CO_ASSERT_OK(co_await AppendToAllMembers(grant_, 0, kRecordSize));
    co_await StartMove();
    GetProcess(node_a_).Crash();
    co_await RestartWithEmptyDisk(node_b_);
    simulator().network().Heal();
    co_await Sleep(10s);
    CO_ASSERT_OK_AND_ASSIGN(const uint64_t length, co_await FenceSegment(node_b_, grant_));
    EXPECT_EQ(length, kRecordSize);
  });
}

// A snapshot of a running node passes the disk check.
TEST_F(MemberReplacementTest, FormerMemberThatRestartedFromASnapshotIsNotTrusted) {
  simulator().Run([&]() -> Task<> {
    const SimulatedDisk::Snapshot snapshot = GetProcess(node_c_).disk().TakeSnapshot();
    CO_ASSERT_OK(co_await AppendToAllMembers(grant_, 0, kRecordSize));
    co_await StartMove();
    co_await RestartNode(node_c_, snapshot);
    co_await CrashOtherMembers();
    CO_ASSERT_TRUE(GetGroup().HasMember(node_c_));
    EXPECT_ERROR(co_await FenceSegment(node_c_, grant_), ErrorCode::kUntrusted);
  });
}

TEST_F(MemberReplacementTest, MemberThatWasReplacedBeforeItCaughtUpIsNotTrusted) {
  simulator().Run([&]() -> Task<> {
    const SimulatedDisk::Snapshot snapshot = GetProcess(node_c_).disk().TakeSnapshot();
    CO_ASSERT_OK(co_await AppendToAllMembers(grant_, 0, kRecordSize));
    for (const NodeId node_id : {node_a_, node_b_})
      simulator().network().Partition(GetProcess(node_c_), GetProcess(node_id));
    co_await RestartNode(node_c_, snapshot);
    co_await StartMove();
    co_await CrashOtherMembers();
    CO_ASSERT_TRUE(GetGroup().HasMember(node_c_));
    EXPECT_ERROR(co_await FenceSegment(node_c_, grant_), ErrorCode::kUntrusted);
  });
}

class MemberReplacementAtLevel1Test : public MemberReplacementTest {
 protected:
  MemberReplacementAtLevel1Test() : MemberReplacementTest(FeatureLevel::kLevel1) {}
};

TEST_F(MemberReplacementAtLevel1Test, FormerMemberIsNotTrusted) {
  simulator().Run(StartMove());
  EXPECT_TRUE(GetGroup().former_trust_flags.none());
}

}  // namespace
}  // namespace epochfs
