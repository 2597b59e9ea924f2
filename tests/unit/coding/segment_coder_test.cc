// The steps that replace the replicas of a segment with a stripe.
#include <gmock/gmock.h>

#include "base/checksum.h"
#include "map/map_methods.h"
#include "map/segment_grant.h"
#include "map/server/placement/coded_group_creation.h"
#include "stream/storage_methods.h"
#include "support/coding_steps.h"
#include "unit/coding/coding_fixture.h"

namespace epochfs {
namespace {

void DeleteFromNode(CodingFixture& fixture, NodeId node_id, const pb::Extent& extent) {
  pb::DeleteSegmentsRequest request;
  request.add_segments()->set_segment_id(extent.segment_id());
  request.mutable_segments(0)->set_group_id(extent.group_id());
  ASSERT_OK(fixture.CallNode(kDeleteSegments, node_id, request));
}

// Makes `content` the whole replica of the extent's segment on one node, which stays trusted.
void ReplaceReplica(CodingFixture& fixture, const pb::Extent& extent, size_t index,
                    std::string_view content) {
  const ReplicaGroup group = *fixture.map().FindGroup(GroupId{extent.group_id()});
  DeleteFromNode(fixture, group.node_ids[index], extent);
  pb::AppendRequest request;
  *request.mutable_grant() = IssueSegmentGrant(MapServiceFixture::GetKeyring(),
                                               SegmentId{extent.segment_id()}, group, InstanceId{});
  request.set_node_id(ToInteger(group.node_ids[index]));
  request.set_checksum(ComputeCrc32c(content));
  ASSERT_OK(fixture.CallNode(kAppend, group.node_ids[index], request,
                             {.payload = {Bytes::Copy(content)}}));
}

void TruncateFile(CodingFixture& fixture, const std::string& path, uint64_t size) {
  pb::AttributeChanges changes;
  changes.set_size(size);
  fixture.files()[path].resize(size);
  const InodeId inode_id = fixture.GetInodeId(path);
  ASSERT_OK(fixture.simulator().Run(
      fixture.DrawClient().SetAttributes(GetSuperuser(), inode_id, changes)));
}

void SetDataQuota(CodingFixture& fixture, uint64_t quota_bytes) {
  pb::SetPoolQuotaRequest request;
  request.set_quota_bytes(quota_bytes);
  ASSERT_OK(fixture.simulator().Run(fixture.cluster().client().Call(kSetPoolQuota, request)));
  fixture.simulator().RunFor(500ms);
}

// Erases two members of the file's stripe, and reads all files.
void ExpectRedundancy(CodingFixture& fixture, const std::string& path) {
  ASSERT_TRUE(fixture.cluster().RunUntilHealthy());
  const ReplicaGroup group = fixture.GetCodedGroup(path);
  for (size_t index = 0; index < 2; ++index) fixture.RestartWithEmptyDisk(group.node_ids[index]);
  fixture.ExpectFilesIntact();
  ASSERT_TRUE(fixture.cluster().RunUntilHealthy());
  EXPECT_THAT(fixture.RunFsck().problems, testing::IsEmpty());
}

TEST(SegmentCoderTest, CodingNeedsFeatureLevel2AndValidSettings) {
  EXPECT_ERROR(CodingFixture().SetCoding(true, UINT64_MAX), ErrorCode::kInvalidArgument);
  EXPECT_ERROR(CodingFixture().SetCoding(true, 0, 0), ErrorCode::kInvalidArgument);
  Simulator simulator;
  MapServiceFixture service(simulator, {.feature_level = FeatureLevel::kLevel1});
  EXPECT_ERROR(simulator.Run(service.client().Call(kSetPoolCoding, {}, 1min)),
               ErrorCode::kUnsupported);
}

TEST(SegmentCoderTest, EachCodeStoresFilesOfAnySizeAndDeletesThem) {
  for (const auto& [node_count, code] :
       {std::pair<size_t, StripeCode>{6, {3, 2}}, {7, {4, 2}}, {10, {6, 3}}, {16, {12, 3}}}) {
    SCOPED_TRACE(fmt::format("node_count={}", node_count));
    CodingFixture fixture(node_count);
    const std::string path = fixture.AddFile(4 * kKiB);
    fixture.AddFile((code.data_count * kMaxRecordSize) + 1);  // Its last records have one byte.
    if (node_count == 6) fixture.AddFile(18 * kMiB);          // It has two segments.
    fixture.simulator().RunFor(5s);
    const uint64_t used_bytes = fixture.GetStatus().pool_used_bytes(0);
    ASSERT_NO_FATAL_FAILURE(fixture.CodeAllFiles());
    EXPECT_EQ(fixture.GetCodedGroup(path).code, code);
    // Only the padding of the last data fragments is added.
    EXPECT_LT(fixture.GetStatus().pool_used_bytes(0) - used_bytes, 4 * code.data_count);
    ExpectRedundancy(fixture, path);
    while (!fixture.files().empty())
      fixture.RemoveFile(std::string(fixture.files().begin()->first));
    fixture.ExpectNoGarbage();
    ASSERT_OK(fixture.SetCoding(false));
    EXPECT_TRUE(fixture.RunUntil([&] { return fixture.map().coded_groups().empty(); }));
  }
}

TEST(SegmentCoderTest, CodeFitsWithoutTheNodesThatWereReplaced) {
  CodingFixture fixture(10);
  const std::string first_path = fixture.AddFile();
  for (const NodeId node_id : {NodeId{1}, NodeId{2}}) fixture.StopNode(node_id);
  EXPECT_EQ(ChooseStripeCode(fixture.map()), (StripeCode{6, 3}));
  ASSERT_TRUE(fixture.RunUntil([&] { return fixture.GetStatus().problems().empty(); }));
  ASSERT_OK(fixture.SetCoding(true));
  ASSERT_TRUE(fixture.RunUntil([&] { return fixture.FindStripe(first_path).stripe_id() != 0; }));
  EXPECT_EQ(fixture.GetCodedGroup(first_path).code, (StripeCode{4, 2}));

  for (const NodeId node_id : {NodeId{1}, NodeId{2}}) fixture.GetProcess(node_id).Restart();
  fixture.simulator().RunFor(1min);
  const std::string second_path = fixture.AddFile();
  ASSERT_TRUE(fixture.RunUntil([&] { return fixture.FindStripe(second_path).stripe_id() != 0; }));
  EXPECT_EQ(fixture.GetCodedGroup(second_path).code, (StripeCode{6, 3}));
  fixture.ExpectFilesIntact();
}

TEST(SegmentCoderTest, NewStripesLeaveASpareDomainAfterADrain) {
  CodingFixture fixture(10);
  const std::string old_path = fixture.AddFile();
  ASSERT_NO_FATAL_FAILURE(fixture.CodeAllFiles());
  ASSERT_OK(fixture.ChangeNode(NodeId{1}, pb::ChangeNodeRequest::DRAIN));
  ASSERT_TRUE(
      fixture.RunUntil([&] { return fixture.map().CountGroupsNeedingNode(NodeId{1}) == 0; }));
  for (int count = 0; count < 20; ++count) {
    const std::string path = fixture.AddFile(8 * kKiB);
    ASSERT_TRUE(fixture.RunUntil([&] { return fixture.FindStripe(path).stripe_id() != 0; }));
    EXPECT_EQ(fixture.GetCodedGroup(path).code, (StripeCode{4, 2})) << "path=" << path;
  }
  EXPECT_EQ(fixture.GetCodedGroup(old_path).code, (StripeCode{6, 3}));
  fixture.ExpectFilesIntact();
}

TEST(SegmentCoderTest, PolicySelectsSegmentsByAgeAndSize) {
  CodingFixture fixture;
  ASSERT_OK(fixture.SetCoding(true, /*delay_seconds=*/100, /*min_size_bytes=*/64 * kKiB));
  fixture.simulator().RunFor(10s);
  const std::string small_path = fixture.AddFile((64 * kKiB) - 1);
  const std::string large_path = fixture.AddFile(64 * kKiB);
  fixture.simulator().RunFor(95s);
  EXPECT_EQ(fixture.FindStripe(large_path).stripe_id(), 0);
  fixture.simulator().RunFor(10s);
  EXPECT_NE(fixture.FindStripe(large_path).stripe_id(), 0);
  EXPECT_EQ(fixture.FindStripe(small_path).stripe_id(), 0);
  fixture.CodeAllFiles();  // A lower minimum starts another scan.
}

TEST(SegmentCoderTest, DisabledPolicyDropsTheQueueAndTheNextOneScansAgain) {
  CodingFixture fixture;
  ASSERT_OK(fixture.SetCoding(true, /*delay_seconds=*/86400));
  fixture.simulator().RunFor(10s);
  fixture.AddFile();
  fixture.RemoveFile(fixture.AddFile());
  ASSERT_OK(fixture.SetCoding(false));
  EXPECT_TRUE(fixture.RunUntil(
      [&] { return fixture.simulator().GetTracePointCount("coding.tasks_dropped") == 1; }));
  fixture.CodeAllFiles();
  fixture.ExpectFilesIntact();
}

TEST(SegmentCoderTest, CompactionReadsAndDeletesStripes) {
  CodingFixture fixture;
  const std::string path = fixture.AddFile(8 * kMiB);
  ASSERT_NO_FATAL_FAILURE(fixture.CodeAllFiles());
  const uint64_t stripe_id = fixture.FindStripe(path).stripe_id();
  TruncateFile(fixture, path, kMiB);
  fixture.ExpectNoGarbage();
  EXPECT_NE(fixture.FindStripe(path).stripe_id(), stripe_id);
  fixture.ExpectFilesIntact();
}

TEST(SegmentCoderTest, EachParticipantCrashesAfterEachStep) {
  for (const char* step : kCodingSteps) {
    for (const std::string_view role : {"shard", "source", "member"}) {
      SCOPED_TRACE(fmt::format("step={} role={}", step, role));
      CodingFixture fixture;
      const std::string path = fixture.AddFile();
      const GroupMembers holders =
          fixture.map().FindGroup(GroupId{fixture.GetFirstExtent(path).group_id()})->node_ids;
      std::vector<SimulatedProcess*> crashed;
      if (role == "shard") crashed.push_back(&fixture.cluster().GetActiveServer(ShardId{0}));
      for (const auto& [node_id, node] : fixture.map().nodes()) {
        if (role == (std::ranges::count(holders, node_id) > 0 ? "source" : "member"))
          crashed.push_back(&fixture.GetProcess(node_id));
      }
      fixture.AtTracePoint(step, [&](SimulatedProcess&) {
        std::ranges::for_each(crashed, &SimulatedProcess::CutPower);
      });
      ASSERT_OK(fixture.SetCoding(true));
      ASSERT_NO_FATAL_FAILURE(fixture.RunUntilTracePoint(step));
      fixture.simulator().RunFor(1s);
      std::ranges::for_each(crashed, &SimulatedProcess::Restart);
      ASSERT_NO_FATAL_FAILURE(fixture.CodeAllFiles());
      ExpectRedundancy(fixture, path);
    }
  }
}

TEST(SegmentCoderTest, FileIsDeletedAfterEachStep) {
  for (const char* step : kCodingSteps) {
    SCOPED_TRACE(step);
    CodingFixture fixture;
    const std::string path = fixture.AddFile();
    // Slow nodes let the deletion overtake the next step.
    fixture.simulator().AddTracePointObserver(
        [&](SimulatedProcess& process, std::string_view name) {
          if (name == step && process.name().starts_with("storage"))
            process.SetSchedulingDelay(200ms);
        });
    ASSERT_OK(fixture.SetCoding(true));
    ASSERT_NO_FATAL_FAILURE(fixture.RunUntilTracePoint(step));
    fixture.RemoveFile(path);
    for (SimulatedProcess* node : fixture.cluster().nodes()) node->SetSchedulingDelay(0s);
    fixture.simulator().RunFor(30s);
    fixture.ExpectNoGarbage();
    ASSERT_OK(fixture.SetCoding(false));
    EXPECT_TRUE(fixture.RunUntil([&] { return fixture.map().coded_groups().empty(); }));
  }
}

// The first encoder continues after the second has committed.
TEST(SegmentCoderTest, LateRequestsOfAnAbortedAttemptDoNotAffectTheNext) {
  CodingFixture fixture;
  const std::string path = fixture.AddFile();
  SimulatedProcess* encoder = nullptr;
  fixture.AtTracePoint("coding.source_confirmed", [&](SimulatedProcess& process) {
    encoder = &process;
    process.Pause();
  });
  ASSERT_OK(fixture.SetCoding(true));
  ASSERT_NO_FATAL_FAILURE(fixture.RunUntilTracePoint("coding.source_confirmed"));
  ASSERT_TRUE(fixture.RunUntil([&] { return fixture.FindStripe(path).stripe_id() != 0; }, 15min));
  EXPECT_GT(fixture.simulator().GetTracePointCount("coding.attempt_aborted"), 0);
  const uint64_t stripe_id = fixture.FindStripe(path).stripe_id();
  encoder->Resume();
  ASSERT_NO_FATAL_FAILURE(fixture.CodeAllFiles());
  EXPECT_EQ(fixture.FindStripe(path).stripe_id(), stripe_id);
  ExpectRedundancy(fixture, path);
}

TEST(SegmentCoderTest, RollbackToTheCheckpointKeepsAReleasedSegmentReadable) {
  CodingFixture fixture;
  fixture.AddFile();
  ASSERT_NO_FATAL_FAILURE(fixture.CodeAllFiles());
  ASSERT_OK_AND_ASSIGN(const pb::ShardImage image,
                       fixture.simulator().Run(fixture.cluster().GetShardImage(ShardId{0})));
  const pb::BackupRecords backup = fixture.BackUpMap();
  for (SimulatedProcess* server : fixture.cluster().metadata_servers()) {
    server->Crash();
    server->disk().Erase();
  }
  for (const pb::Extent& extent : image.extents()) {
    for (const NodeId node_id :
         GroupMembers(fixture.map().FindGroup(GroupId{extent.group_id()})->node_ids))
      DeleteFromNode(fixture, node_id, extent);
  }
  fixture.simulator().RunFor(5s);
  fixture.LoseMap();
  const uint64_t release_count = fixture.simulator().GetTracePointCount("coding.replicas_released");
  ASSERT_NO_FATAL_FAILURE(fixture.RestoreMapWithForce(backup));
  fixture.ExpectFilesIntact();
  // The rollback has undone the release, but not the commit.
  EXPECT_TRUE(fixture.RunUntil([&] {
    return fixture.simulator().GetTracePointCount("coding.replicas_released") > release_count;
  }));
  fixture.ExpectFilesIntact();
}

TEST(SegmentCoderTest, ReplicasStayWhileTheStripeToleratesFewerThanTwoLosses) {
  CodingFixture fixture;
  const std::string path = fixture.AddFile();
  ASSERT_OK(fixture.SetCoding(true));
  ASSERT_NO_FATAL_FAILURE(fixture.RunUntilTracePoint("coding.attempt_committed"));
  const NodeId node_id = fixture.GetCodedGroup(path).node_ids[0];
  fixture.RestartWithEmptyDisk(node_id);
  fixture.AtTracePoint("storage.start_committed", &SimulatedProcess::Pause);
  fixture.simulator().RunFor(40s);
  EXPECT_EQ(fixture.simulator().GetTracePointCount("coding.replicas_released"), 0);
  fixture.GetProcess(node_id).Resume();
  fixture.CodeAllFiles();
}

// As after a refused write, the segment's committed_length counts a record that no node has.
TEST(SegmentCoderTest, RefusedLastWriteIsNotEncoded) {
  CodingFixture fixture;
  const std::string path = fixture.AddFile(kMaxRecordSize + kKiB);
  TruncateFile(fixture, path, kMaxRecordSize);
  for (size_t index = 0; index < kReplicaCount; ++index)
    ReplaceReplica(fixture, fixture.GetFirstExtent(path), index, fixture.files()[path]);
  ASSERT_NO_FATAL_FAILURE(fixture.CodeAllFiles());
  fixture.ExpectFilesIntact();
}

TEST(SegmentCoderTest, LongestReplicaIsEncoded) {
  for (size_t long_index = 0; long_index < kReplicaCount; ++long_index) {
    CodingFixture fixture;
    const std::string path = fixture.AddFile(kMaxRecordSize + kKiB);
    for (size_t index = 0; index < kReplicaCount; ++index) {
      if (index != long_index)
        ReplaceReplica(fixture, fixture.GetFirstExtent(path), index,
                       fixture.files()[path].substr(0, kMaxRecordSize));
    }
    ASSERT_NO_FATAL_FAILURE(fixture.CodeAllFiles());
    fixture.ExpectFilesIntact();
  }
}

TEST(SegmentCoderTest, ReplicasWithDifferentContentAreNotEncoded) {
  for (size_t index = 0; index < kReplicaCount; ++index) {
    CodingFixture fixture;
    const std::string path = fixture.AddFile();
    ReplaceReplica(fixture, fixture.GetFirstExtent(path), index,
                   fixture.DrawContent(CodingFixture::kFileSize));
    ASSERT_OK(fixture.SetCoding(true));
    fixture.simulator().RunFor(1min);
    EXPECT_GE(fixture.simulator().GetTracePointCount("coding.attempt_aborted"), 3);
    EXPECT_EQ(fixture.FindStripe(path).stripe_id(), 0);
    fixture.ExpectNoGarbage();
  }
}

void FillPool(CodingFixture& fixture, const std::function<bool()>& is_filled) {
  for (int index = 0; !is_filled(); ++index) {
    const std::string path = fmt::format("/filler-{}", index);
    const std::string content = fixture.DrawContent(kMiB);
    if (fixture.simulator().Run(WriteFile(fixture.DrawClient(), path, content))) {
      fixture.files()[path] = content;
    } else {
      fixture.RemoveFile(path);
    }
  }
}

TEST(SegmentCoderTest, ReplicasOfAFullNodeAreCodedElsewhere) {
  CodingFixture fixture(6, {.quota_bytes = 256 * kMiB});
  const std::string name = fixture.cluster().AddNode({.quota_bytes = 16 * kMiB}).name();
  ASSERT_TRUE(fixture.cluster().RunUntilHealthy());
  FillPool(fixture, [&] { return fixture.map().FindNodeByName(name)->is_full(); });
  ASSERT_OK(fixture.SetCoding(true));
  EXPECT_TRUE(fixture.RunUntil([&] { return !fixture.map().FindNodeByName(name)->is_full(); }));
  EXPECT_GT(fixture.GetStatus().coded_bytes(), 0);
  fixture.ExpectFilesIntact();
}

TEST(SegmentCoderTest, FullPoolKeepsNoAbortedFragmentAndCodingResumes) {
  CodingFixture fixture(6, {.quota_bytes = 32 * kMiB});
  ASSERT_OK(fixture.SetCoding(true, /*delay_seconds=*/86400));
  ASSERT_TRUE(fixture.RunUntil([&] { return !fixture.map().coded_groups().empty(); }));
  FillPool(fixture, [&] { return fixture.map().pool(PoolId::kData).is_full(); });
  EXPECT_TRUE(
      fixture.RunUntil([&] { return fixture.map().pool(PoolId::kData).coding().is_urgent(); }));
  fixture.simulator().RunFor(11min);
  // The nodes stay nearly full, which keeps the delay short.
  for (size_t count = fixture.files().size() / 6; count > 0; --count)
    fixture.RemoveFile(std::string(fixture.files().begin()->first));
  EXPECT_TRUE(fixture.RunUntil([&] { return fixture.GetStatus().coded_bytes() > 0; }));
  ASSERT_NO_FATAL_FAILURE(fixture.CodeAllFiles());
  fixture.ExpectFilesIntact();
}

TEST(SegmentCoderTest, FullPoolRefusesFragmentsLikeOtherFileData) {
  CodingFixture fixture;
  const std::string path = fixture.AddFile();
  fixture.AtTracePoint("coding.source_confirmed", &SimulatedProcess::Pause);
  ASSERT_OK(fixture.SetCoding(true));
  ASSERT_NO_FATAL_FAILURE(fixture.RunUntilTracePoint("coding.source_confirmed"));
  SetDataQuota(fixture, 1);
  std::ranges::for_each(fixture.cluster().nodes(), &SimulatedProcess::Resume);
  fixture.simulator().RunFor(30s);
  EXPECT_EQ(fixture.FindStripe(path).stripe_id(), 0);
  fixture.ExpectNoGarbage();
  SetDataQuota(fixture, 0);
  fixture.CodeAllFiles();
}

TEST(SegmentCoderTest, CodingNeverFillsThePoolsQuota) {
  CodingFixture fixture;
  for (int count = 0; count < 48; ++count) fixture.AddFile(kMiB);
  SetDataQuota(fixture, 84 * kMiB);
  ASSERT_NO_FATAL_FAILURE(fixture.CodeAllFiles());
  EXPECT_EQ(fixture.map().pool(PoolId::kData).last_full_epoch(), 0);
}

}  // namespace

}  // namespace epochfs
