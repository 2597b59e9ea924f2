// Catch-up, repair, scrub and moves of coded groups.
#include <gmock/gmock.h>

#include <set>

#include "storage/repair/group_catch_up.h"
#include "unit/coding/coding_fixture.h"

namespace epochfs {
namespace {

bool HasFragment(CodingFixture& fixture, const std::string& path, size_t index) {
  const ReplicaGroup group = fixture.GetCodedGroup(path);
  return fixture.GetStoredLength(group.node_ids[index], group.GetStorageId(index),
                                 fixture.FindStripe(path).stripe_id()) > 0;
}

bool IsGroupComplete(CodingFixture& fixture, GroupId group_id) {
  const ReplicaGroup& group = *fixture.map().FindGroup(group_id);
  return fixture.map().CountAvailableReplicas(group) == group.member_count();
}

void Drain(CodingFixture& fixture, NodeId node_id) {
  ASSERT_OK(fixture.ChangeNode(node_id, pb::ChangeNodeRequest::DRAIN));
  ASSERT_TRUE(fixture.RunUntil([&] { return fixture.map().CountGroupsNeedingNode(node_id) == 0; }));
}

// Returns `count` members of `group` that together hold no group of replicas.
GroupMembers ChooseMembersWithoutReplicaGroup(const ClusterMap& map, const ReplicaGroup& group,
                                              int count) {
  for (uint32_t mask = 0; mask < 1U << group.member_count(); ++mask) {
    if (std::popcount(mask) != count || (mask & 1) == 0) continue;
    GroupMembers node_ids;
    for (size_t index = 0; index < group.member_count(); ++index) {
      if ((mask >> index & 1) != 0) node_ids.push_back(group.node_ids[index]);
    }
    bool has_group = false;
    map.ForEachGroup([&](const ReplicaGroup& other) {
      has_group |= !other.is_coded() && other.CountMembersIn(node_ids) == kReplicaCount;
    });
    if (!has_group) return node_ids;
  }
  return {};
}

TEST(StripeRepairTest, NodeRejoinsWithItsOldDiskAtAnotherIndex) {
  CodingFixture fixture;
  const std::string path = fixture.AddFile();
  ASSERT_NO_FATAL_FAILURE(fixture.CodeAllFiles());
  const ReplicaGroup group = fixture.GetCodedGroup(path);
  StaleReader stale_reader(fixture);
  const pb::Extent extent = fixture.GetFirstExtent(path);
  ASSERT_OK(fixture.simulator().Run(stale_reader.storage().ReadExtent(extent)));
  SimulatedNetwork& network = fixture.simulator().network();

  SimulatedProcess& node = fixture.GetProcess(group.node_ids[0]);
  fixture.LoseNode(group.node_ids[0]);
  ASSERT_TRUE(fixture.RunUntil([&] { return IsGroupComplete(fixture, group.group_id); }));
  // The node keeps its old fragment until it has compared it with its successor's.
  network.Partition(node, fixture.GetProcess(fixture.GetCodedGroup(path).node_ids[0]));
  fixture.LoseNode(group.node_ids[1]);
  node.Restart();
  ASSERT_TRUE(fixture.RunUntil([&] { return IsGroupComplete(fixture, group.group_id); }, 10min));
  ASSERT_EQ(fixture.GetCodedGroup(path).node_ids[1], group.node_ids[0]);
  ASSERT_GT(fixture.GetStoredLength(group.node_ids[0], group.group_id,
                                    fixture.FindStripe(path).stripe_id()),
            0);
  EXPECT_TRUE(HasFragment(fixture, path, 1));
  ASSERT_OK_AND_ASSIGN(const Bytes data,
                       fixture.simulator().Run(stale_reader.storage().ReadExtent(extent)));
  EXPECT_TRUE(data.view() == fixture.files()[path]);
  network.Heal();
  fixture.ExpectFilesIntact();
  fixture.ExpectNoGarbage();
  fixture.StopNode(group.node_ids[2]);
  fixture.StopNode(group.node_ids[3]);
  fixture.ExpectFilesIntact();
}

TEST(StripeRepairTest, MemberStaysUntrustedUntilItHasItsFragment) {
  CodingFixture fixture(10);
  const std::string path = fixture.AddFile();
  ASSERT_OK(fixture.SetCoding(true));
  ASSERT_NO_FATAL_FAILURE(fixture.RunUntilTracePoint("coding.attempt_committed"));
  const ReplicaGroup group = fixture.GetCodedGroup(path);
  const std::span other_ids = std::span(group.node_ids).subspan(1, group.code.parity_count);
  for (const NodeId node_id : other_ids) fixture.GetProcess(node_id).Crash();
  fixture.RestartWithEmptyDisk(group.node_ids[0]);
  fixture.simulator().RunFor(50s);
  EXPECT_TRUE(fixture.map()
                  .FindGroup(group.group_id)
                  ->HasMemberInState(group.node_ids[0], MemberState::kIncomplete));
  for (const NodeId node_id : other_ids) fixture.GetProcess(node_id).Restart();
  ASSERT_TRUE(fixture.cluster().RunUntilHealthy());
  EXPECT_TRUE(HasFragment(fixture, path, 0));
}

TEST(StripeRepairTest, ClusterRestartsWithoutOneNode) {
  CodingFixture fixture;
  const std::string path = fixture.AddFile();
  ASSERT_NO_FATAL_FAILURE(fixture.CodeAllFiles());
  const ReplicaGroup group = fixture.GetCodedGroup(path);
  for (SimulatedProcess* node : fixture.cluster().nodes()) node->CutPower();
  for (SimulatedProcess* node : fixture.cluster().nodes()) {
    if (node != &fixture.GetProcess(group.node_ids[0])) node->Restart();
  }
  fixture.simulator().RunFor(30s);
  EXPECT_EQ(fixture.map().CountAvailableReplicas(*fixture.map().FindGroup(group.group_id)), 4);
}

TEST(StripeRepairTest, AcceptedLossMakesTheGroupWritableAndKeepsTheOtherFragments) {
  CodingFixture fixture(18);
  const std::string path = fixture.AddFile();
  ASSERT_NO_FATAL_FAILURE(fixture.CodeAllFiles());
  const ReplicaGroup group = fixture.GetCodedGroup(path);
  const GroupMembers erased_ids = ChooseMembersWithoutReplicaGroup(fixture.map(), group, 4);
  ASSERT_EQ(erased_ids.size(), 4);
  for (const NodeId node_id : erased_ids) fixture.RestartWithEmptyDisk(node_id);
  fixture.simulator().RunFor(30s);
  EXPECT_FALSE(fixture.map().IsGroupRecoverable(*fixture.map().FindGroup(group.group_id)));
  const pb::ClusterStatus status = fixture.GetStatus();
  EXPECT_EQ(std::ranges::count(status.problems(), pb::HealthProblem::GROUPS_UNAVAILABLE,
                               &pb::HealthProblem::code),
            1);

  ASSERT_OK(fixture.ChangeNode(erased_ids[0], pb::ChangeNodeRequest::ACCEPT_LOSS));
  ASSERT_TRUE(fixture.RunUntil(
      [&] { return fixture.map().IsGroupWritable(*fixture.map().FindGroup(group.group_id)); }));
  EXPECT_THAT(fixture.RunFsck().problems,
              testing::Contains(testing::HasSubstr("has too few intact fragments")));
  EXPECT_ERROR(fixture.simulator().Run(ReadFile(fixture.DrawClient(), path)), ErrorCode::kIo);
  fixture.simulator().RunFor(2min);
  for (size_t index = 0; index < group.member_count(); ++index)
    EXPECT_EQ(HasFragment(fixture, path, index),
              std::ranges::count(erased_ids, group.node_ids[index]) == 0);
  EXPECT_THAT(fixture.GetStatus().problems(), testing::IsEmpty());
}

TEST(StripeRepairTest, UnreleasedReplicasOutlastTheAcceptedLossOfTheirStripe) {
  for (const char* step : {"coding.attempt_committed", "coding.checkpoint_committed"}) {
    SCOPED_TRACE(step);
    CodingFixture fixture;
    fixture.AddFile();
    ASSERT_OK(fixture.SetCoding(true, /*delay_seconds=*/86400));
    fixture.simulator().RunFor(30s);
    std::map<SimulatedProcess*, SimulatedDisk::Snapshot> old_disks;
    for (SimulatedProcess* node : fixture.cluster().nodes())
      old_disks[node] = node->disk().TakeSnapshot();
    for (SimulatedProcess* node : fixture.cluster().nodes()) {
      node->Restart();  // Makes the copy fail the disk check.
      ASSERT_TRUE(fixture.cluster().RunUntilHealthy());
    }
    ASSERT_OK(fixture.SetCoding(true));
    ASSERT_NO_FATAL_FAILURE(fixture.RunUntilTracePoint(step));
    for (const auto& [node, old_disk] : old_disks) {
      node->Crash();
      node->disk().RestoreSnapshot(old_disk);
      node->Restart();
    }
    fixture.simulator().RunFor(30s);
    for (uint32_t node_id = 1; node_id <= old_disks.size(); ++node_id)
      std::ignore = fixture.ChangeNode(NodeId{node_id}, pb::ChangeNodeRequest::ACCEPT_LOSS);
    ASSERT_TRUE(fixture.cluster().RunUntilHealthy());
    fixture.simulator().RunFor(2min);
    fixture.ExpectFilesIntact();
  }
}

TEST(StripeRepairTest, LossOfAsManyMembersAsParityFragmentsNeedsNoAcceptance) {
  CodingFixture fixture(18);
  const std::string path = fixture.AddFile();
  ASSERT_NO_FATAL_FAILURE(fixture.CodeAllFiles());
  const ReplicaGroup group = fixture.GetCodedGroup(path);
  const GroupMembers lost_ids = ChooseMembersWithoutReplicaGroup(fixture.map(), group, 3);
  ASSERT_EQ(lost_ids.size(), 3);
  for (const NodeId node_id : lost_ids) fixture.StopNode(node_id);
  for (const NodeId node_id : lost_ids) fixture.LoseNode(node_id);
  EXPECT_ERROR(fixture.ChangeNode(lost_ids[0], pb::ChangeNodeRequest::ACCEPT_LOSS),
               ErrorCode::kInvalidArgument);
  ASSERT_TRUE(fixture.RunUntil([&] { return IsGroupComplete(fixture, group.group_id); }));
  fixture.ExpectFilesIntact();
  fixture.ExpectNoGarbage();
}

TEST(StripeRepairTest, DamagedFragmentIsDecodedForReadsAndRepairedByTheScrub) {
  CodingFixture fixture(6, {.scrub_interval = 1min});
  const std::string path = fixture.AddFile();
  ASSERT_NO_FATAL_FAILURE(fixture.CodeAllFiles());
  SimulatedProcess& node = fixture.GetProcess(fixture.GetCodedGroup(path).node_ids[0]);
  for (const bool should_read : {false, true}) {
    node.Restart();  // Empties its caches.
    ASSERT_TRUE(fixture.cluster().RunUntilHealthy());
    ASSERT_GT(node.disk().CorruptPattern(fixture.files()[path].substr(100, 32)), 0);
    if (should_read) fixture.ExpectFilesIntact();
    EXPECT_TRUE(fixture.RunUntil([&] {
      return fixture.simulator().GetTracePointCount("storage.record_repaired") ==
             (should_read ? 2 : 1);
    }));
    EXPECT_THAT(fixture.RunFsck().problems, testing::IsEmpty());
  }
  EXPECT_GT(fixture.simulator().GetTracePointCount("stream.fragment_decoded"), 0);
  EXPECT_THAT(fixture.GetStatus().problems(), testing::IsEmpty());
}

TEST(StripeRepairTest, DrainCopiesWithoutDecodingAndKeepsEnoughDomains) {
  CodingFixture fixture;
  const std::string path = fixture.AddFile();
  ASSERT_NO_FATAL_FAILURE(fixture.CodeAllFiles());
  const ReplicaGroup group = fixture.GetCodedGroup(path);
  ASSERT_NO_FATAL_FAILURE(Drain(fixture, group.node_ids[0]));
  EXPECT_EQ(fixture.simulator().GetTracePointCount("storage.fragment_decoded"), 0);
  EXPECT_ERROR(fixture.ChangeNode(group.node_ids[1], pb::ChangeNodeRequest::DRAIN),
               ErrorCode::kBusy);
  fixture.ExpectFilesIntact();
  fixture.ExpectNoGarbage();
  fixture.RemoveFile(path);
  fixture.ExpectNoGarbage();
  Drain(fixture, group.node_ids[1]);
}

TEST(StripeRepairTest, GroupWaitsForOneMissingMemberButNotForTwo) {
  CodingFixture fixture(7);
  const std::string path = fixture.AddFile();
  ASSERT_NO_FATAL_FAILURE(fixture.CodeAllFiles());
  ReplicaGroup group = fixture.GetCodedGroup(path);
  fixture.StopNode(group.node_ids[0]);
  fixture.simulator().RunFor(14min);
  EXPECT_EQ(fixture.simulator().GetTracePointCount("storage.fragment_decoded"), 0);
  ASSERT_TRUE(fixture.RunUntil([&] { return IsGroupComplete(fixture, group.group_id); }, 2min));
  EXPECT_EQ(fixture.simulator().GetTracePointCount("storage.fragment_decoded"), 1);

  fixture.GetProcess(group.node_ids[0]).Restart();
  ASSERT_TRUE(fixture.cluster().RunUntilHealthy());
  fixture.StopNode(group.node_ids[1]);
  fixture.StopNode(group.node_ids[2]);
  EXPECT_TRUE(fixture.RunUntil(
      [&] { return fixture.simulator().GetTracePointCount("storage.fragment_decoded") == 2; },
      90s));
}

TEST(StripeRepairTest, ThrottleChargesTheBytesReadUnlessTwoMembersAreMissing) {
  CodingFixture fixture;
  const std::string path = fixture.AddFile();
  ASSERT_NO_FATAL_FAILURE(fixture.CodeAllFiles());
  ReplicaGroup group = fixture.GetCodedGroup(path);
  const auto get_read_bytes = [&] {
    return GetThrottledReadBytes(fixture.map(), group, group.node_ids[0], 100);
  };
  group.member_states[0] = MemberState::kIncomplete;
  EXPECT_EQ(get_read_bytes(), 300);
  group.member_states[1] = MemberState::kIncomplete;
  EXPECT_EQ(get_read_bytes(), 0);
  group.former_node_ids[0] = NodeId{1};
  EXPECT_EQ(get_read_bytes(), 100);
}

TEST(StripeRepairTest, EmptyCodedGroupsNeitherWaitForANodeNorKeepIt) {
  CodingFixture fixture;
  ASSERT_OK(fixture.SetCoding(true));
  ASSERT_TRUE(fixture.RunUntil([&] { return !fixture.map().coded_groups().empty(); }));
  fixture.StopNode(NodeId{1});
  EXPECT_TRUE(fixture.RunUntil([&] { return fixture.GetStatus().problems().empty(); }, 2min));
  fixture.LoseNode(NodeId{2});
  EXPECT_TRUE(fixture.RunUntil([&] { return fixture.GetStatus().problems().empty(); }));
  EXPECT_OK(fixture.ChangeNode(NodeId{2}, pb::ChangeNodeRequest::REMOVE));
}

TEST(StripeRepairTest, EmptyCodedGroupNeedsNoAcceptedLoss) {
  CodingFixture fixture(19);
  ASSERT_OK(fixture.SetCoding(true));
  ASSERT_TRUE(fixture.RunUntil([&] { return !fixture.map().coded_groups().empty(); }));
  const GroupMembers stopped_ids =
      ChooseMembersWithoutReplicaGroup(fixture.map(), fixture.map().coded_groups().front(), 4);
  ASSERT_EQ(stopped_ids.size(), 4);
  for (const NodeId node_id : stopped_ids) fixture.GetProcess(node_id).Crash();
  fixture.simulator().RunFor(30s);
  EXPECT_TRUE(fixture.RunUntil([&] { return fixture.GetStatus().problems().empty(); }));
}

TEST(StripeRepairTest, OtherNodesDecodeMostGroupsOfAnErasedDisk) {
  CodingFixture fixture(18);
  for (int count = 0; count < 100; ++count) fixture.AddFile(8 * kKiB);
  ASSERT_NO_FATAL_FAILURE(fixture.CodeAllFiles());
  std::set<std::string> decoder_names;
  fixture.simulator().AddTracePointObserver([&](SimulatedProcess& process, std::string_view name) {
    if (name != "storage.fragment_decoded") return;
    decoder_names.insert(process.name());
    process.disk().SetLatency({300ms, 300ms});  // Stands for the time of a large group.
  });
  fixture.RestartWithEmptyDisk(NodeId{1});
  ASSERT_TRUE(fixture.cluster().RunUntilHealthy());
  EXPECT_GE(decoder_names.size(), 8);
  fixture.ExpectFilesIntact();
}

TEST(StripeRepairTest, ForcedRestoreFindsTheFragmentsOfMovedMembers) {
  for (const size_t moved_count : {3, 5}) {
    SCOPED_TRACE(fmt::format("moved_count={}", moved_count));
    CodingFixture fixture;
    const std::string path = fixture.AddFile();
    ASSERT_NO_FATAL_FAILURE(fixture.CodeAllFiles());
    for (int count = 0; count < 5; ++count) fixture.cluster().AddNode();
    ASSERT_TRUE(fixture.cluster().RunUntilHealthy());
    const ReplicaGroup group = fixture.GetCodedGroup(path);
    pb::BackupRecords backup = fixture.BackUpMap();
    for (size_t index = 0; index < moved_count; ++index)
      ASSERT_NO_FATAL_FAILURE(Drain(fixture, group.node_ids[index]));
    fixture.ExpectNoGarbage();
    fixture.simulator().RunFor(10s);
    fixture.LoseMap();
    ASSERT_NO_FATAL_FAILURE(fixture.RestoreMapWithForce(backup));
    fixture.simulator().RunFor(1min);
    EXPECT_GT(fixture.simulator().GetTracePointCount("storage.stray_fragments_found"), 0);
    fixture.ExpectFilesIntact();
    EXPECT_THAT(fixture.RunFsck().problems, testing::IsEmpty());
    fixture.ExpectNoGarbage();
  }
}

TEST(StripeRepairTest, ForcedRestoreRecreatesMissingCodedGroups) {
  CodingFixture fixture;
  const std::string path = fixture.AddFile();
  const pb::BackupRecords backup = fixture.BackUpMap();
  ASSERT_NO_FATAL_FAILURE(fixture.CodeAllFiles());
  const ReplicaGroup group = fixture.GetCodedGroup(path);
  fixture.LoseMap();
  ASSERT_NO_FATAL_FAILURE(fixture.RestoreMapWithForce(backup));
  ASSERT_TRUE(fixture.RunUntil([&] { return fixture.map().FindGroup(group.group_id) != nullptr; }));
  fixture.ExpectFilesIntact();
  fixture.simulator().RunFor(1min);
  EXPECT_THAT(fixture.RunFsck().problems, testing::IsEmpty());
  fixture.ExpectNoGarbage();
}

}  // namespace

}  // namespace epochfs
