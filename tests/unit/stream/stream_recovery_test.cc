// Most tests here replay an event sequence that loses an acknowledged write, or exposes one with
// too few copies, if one rule of the stream protocol is removed.
#include "base/checksum.h"
#include "stream/storage_methods.h"
#include "unit/stream/stream_fixture.h"

namespace epochfs {
namespace {

void RestartWithEmptyDisk(SimulatedProcess& node) {
  node.Crash();
  node.disk().Erase();
  node.Restart();
}

class StreamRecoveryTest : public testing::Test, public StreamFixture {
 protected:
  // Starts a write that reaches `reachable_nodes`. Its other appends arrive after Heal.
  WriteResult StartPartialWrite(const std::vector<SimulatedProcess*>& reachable_nodes) {
    writer_instance.SetAllocationError(ErrorCode::kUnavailable);
    writer_instance.follower().SetSuspended(true);
    for (SimulatedProcess* node : cluster.nodes()) {
      if (std::ranges::count(reachable_nodes, node) == 0) {
        simulator.network().Block(writer_instance.process(), *node);
      }
    }
    WriteResult result = StartWrite(100);
    simulator.RunFor(20ms);
    return result;
  }

  void HideFromRecovery(const std::vector<SimulatedProcess*>& nodes) {
    for (SimulatedProcess* node : nodes)
      simulator.network().Partition(reader_instance.process(), *node);
  }

  // Recovers, heals the network, and expects the result to include every write that is ever
  // acknowledged.
  void ExpectNoAcknowledgedWriteIsLost() {
    ASSERT_OK_AND_ASSIGN(const auto writes, Recover(EvictWriter()));
    simulator.network().Heal();
    EXPECT_ERROR(Write(1), ErrorCode::kBlocklisted);
    EXPECT_GE(writes.size(), writer.acknowledged_sequence());
    EXPECT_FALSE(writes.empty());
    for (const StreamWrite& write : writes) EXPECT_TRUE(IsReadable(write));
  }

  SimulatedProcess* first_ = GetReplicas()[0];
  SimulatedProcess* second_ = GetReplicas()[1];
  SimulatedProcess* third_ = GetReplicas()[2];
};

TEST_F(StreamRecoveryTest, ReturnsWritesAfterCommittedSequenceWithoutRewrite) {
  for (const size_t size : {10UL, 20UL, 3 * kMiB}) ASSERT_OK(Write(size));
  RecoveryRequest request = EvictWriter();
  request.committed_sequence = 1;
  ASSERT_OK_AND_ASSIGN(const auto writes, Recover(request));
  ASSERT_EQ(writes.size(), 2U);
  EXPECT_EQ(writes[0].sequence, 2U);
  EXPECT_EQ(writes[1].end_offset(), content.size());
  for (const StreamWrite& write : writes) EXPECT_TRUE(IsReadable(write));
  EXPECT_THAT(reader_instance.registered_segments(), testing::IsEmpty());
}

TEST_F(StreamRecoveryTest, TwoReplicasDoNotAcknowledge) {
  ASSERT_OK(Write(100));
  EXPECT_FALSE(StartPartialWrite({first_, second_})->has_value());
  HideFromRecovery({first_, second_});
  ExpectNoAcknowledgedWriteIsLost();
}

TEST_F(StreamRecoveryTest, ReplicaWithoutBlocklistEpochDoesNotAnswer) {
  ASSERT_OK(Write(100));
  const WriteResult pending = StartPartialWrite({first_, second_});
  HideFromRecovery({first_, second_});
  for (SimulatedProcess* server : cluster.processes())
    simulator.network().Partition(*server, *third_);
  const auto recovery = reader_instance.Start(
      RecoverStream(reader_instance.storage(), EvictWriter(), &reader_instance));
  simulator.RunFor(20ms);
  simulator.network().Unblock(writer_instance.process(), *third_);
  ASSERT_OK(FinishWrite(pending));
  simulator.network().Heal(*third_);
  ASSERT_OK_AND_ASSIGN(const auto writes, reader_instance.Finish(recovery));
  EXPECT_EQ(writes.size(), 2U);
}

TEST_F(StreamRecoveryTest, SurvivesReplicaThatRestartsEmptyAfterItsSync) {
  ASSERT_OK(Write(100));
  const WriteResult pending = StartPartialWrite({first_});
  writer_instance.process().Pause();
  RestartWithEmptyDisk(*first_);
  simulator.RunFor(5s);
  ASSERT_TRUE(cluster.RunUntilHealthy());
  simulator.network().Heal();
  simulator.RunFor(20ms);
  writer_instance.process().Resume();
  ASSERT_OK_AND_ASSIGN(const StreamWrite write, FinishWrite(pending));
  EXPECT_EQ(CountReplicas(write.extents[0]), 3U);
  HideFromRecovery({second_, third_});
  ExpectNoAcknowledgedWriteIsLost();
}

TEST_F(StreamRecoveryTest, FencedReplicaRejectsWriterAfterRestart) {
  ASSERT_OK(Write(100));
  const WriteResult pending = StartPartialWrite({first_, second_});
  writer_instance.process().Pause();
  ASSERT_OK_AND_ASSIGN(const auto writes, Recover(EvictWriter()));
  EXPECT_EQ(writes.size(), 1U);
  // The third replica catches up to the longest copy, which makes a retry a duplicate.
  for (SimulatedProcess* replica : GetReplicas()) replica->Restart();
  simulator.RunFor(5s);
  simulator.network().Heal();
  writer_instance.process().Resume();
  EXPECT_ERROR(FinishWrite(pending), ErrorCode::kBlocklisted);
}

TEST_F(StreamRecoveryTest, IgnoresReplicaRestoredFromSnapshotUntilItCatchesUp) {
  ASSERT_OK(Write(100));
  const SimulatedDisk::Snapshot snapshot = first_->disk().TakeSnapshot();
  ASSERT_OK(Write(100));
  first_->Crash();
  first_->disk().RestoreSnapshot(snapshot);
  first_->Restart();
  HideFromRecovery({second_, third_});
  ExpectNoAcknowledgedWriteIsLost();
}

TEST_F(StreamRecoveryTest, WaitsWhileOnlyErasedReplicasAreUp) {
  ASSERT_OK(Write(100));
  third_->Crash();
  RestartWithEmptyDisk(*first_);
  RestartWithEmptyDisk(*second_);
  const auto recovery = reader_instance.Start(
      RecoverStream(reader_instance.storage(), EvictWriter(), &reader_instance));
  simulator.RunFor(20s);
  EXPECT_FALSE(recovery->has_value());
  third_->Restart();
  ASSERT_OK_AND_ASSIGN(const auto writes, reader_instance.Finish(recovery));
  ASSERT_EQ(writes.size(), 1U);
  EXPECT_TRUE(IsReadable(writes[0]));
}

TEST_F(StreamRecoveryTest, SurvivesPowerLossOfEveryNode) {
  ASSERT_OK(Write(100));
  for (SimulatedProcess* node : cluster.nodes()) node->CutPower();
  for (SimulatedProcess* node : cluster.nodes()) node->Restart();
  ExpectNoAcknowledgedWriteIsLost();
}

TEST_F(StreamRecoveryTest, QueriesCurrentMembersAfterReplacement) {
  ASSERT_OK(Write(100));
  first_->Crash();
  ASSERT_TRUE(simulator.RunUntil([&] { return GetReplicas()[0] != first_; }, 1h));
  RestartWithEmptyDisk(*first_);
  ExpectNoAcknowledgedWriteIsLost();
}

TEST_F(StreamRecoveryTest, FencesSpares) {
  ASSERT_OK(Write(100));
  const WriteResult pending = StartPartialWrite({});
  ASSERT_OK_AND_ASSIGN(const auto writes, Recover(EvictWriter()));
  EXPECT_EQ(writes.size(), 1U);
  for (SimulatedProcess* replica : GetReplicas(/*segment_index=*/1))
    simulator.network().Heal(*replica);
  EXPECT_ERROR(FinishWrite(pending), ErrorCode::kBlocklisted);
  EXPECT_EQ(simulator.GetTracePointCount("stream.segment_abandoned"), 1U);
}

TEST_F(StreamRecoveryTest, RewritesTailThatOnlyTwoReplicasReport) {
  ASSERT_OK_AND_ASSIGN(const StreamWrite acknowledged, Write(100));
  StartPartialWrite({first_, second_});
  third_->Crash();
  ASSERT_OK_AND_ASSIGN(const auto writes, Recover(EvictWriter()));
  ASSERT_EQ(writes.size(), 2U);
  EXPECT_EQ(writes[0].extents[0].segment_id(), acknowledged.extents[0].segment_id());
  EXPECT_EQ(CountReplicas(writes[1].extents[0]), 3U);
  EXPECT_TRUE(IsReadable(writes[1]));
}

TEST_F(StreamRecoveryTest, ChoosesAcknowledgedCopyOfResentWrite) {
  ASSERT_OK(Write(100));
  third_->Pause();
  ASSERT_OK_AND_ASSIGN(const StreamWrite resent, Write(100));
  ASSERT_OK(Write(100));
  ASSERT_OK_AND_ASSIGN(const auto writes, Recover(EvictWriter()));
  ASSERT_EQ(writes.size(), 3U);
  EXPECT_EQ(writes[1].extents[0].segment_id(), resent.extents[0].segment_id());
}

TEST_F(StreamRecoveryTest, FalseAcknowledgementFailsOnlyTheRecoveryOfATrustedWriter) {
  ASSERT_OK(Write(100));
  ASSERT_OK(Write(100));
  const Bytes payload = Bytes::Copy("x");
  pb::AppendRequest append;
  *append.mutable_grant() = writer_instance.registered_segments().front();
  append.set_segment_offset(200);
  append.set_checksum(ComputeCrc32c(payload.view()));
  append.mutable_header()->set_stream_id(ToInteger(kTestStreamId));
  append.mutable_header()->set_sequence(1000);
  append.mutable_header()->set_acknowledged_sequence(999);
  for (const NodeId node_id :
       cluster.map().FindGroup(GroupId{append.grant().group_id()})->node_ids) {
    append.set_node_id(ToInteger(node_id));
    ASSERT_OK(writer_instance.Run(
        writer_instance.storage().CallNode(kAppend, node_id, append, {.payload = {payload}})));
  }
  HideFromRecovery({first_});
  RecoveryRequest request = EvictWriter();
  EXPECT_ERROR(Recover(request), ErrorCode::kCorrupt);

  request.is_writer_trusted = false;
  ASSERT_OK_AND_ASSIGN(const auto writes, Recover(request));
  ASSERT_EQ(writes.size(), 2U);
  for (const StreamWrite& write : writes) {
    EXPECT_TRUE(IsReadable(write));
    EXPECT_NE(write.extents.front().segment_id(), append.grant().segment_id());
  }
}

TEST_F(StreamRecoveryTest, DiscardsWriteWithMissingParts) {
  ASSERT_OK(Write(100));
  // Without acknowledgements, the writer sends only the parts that fit its window.
  for (SimulatedProcess* node : cluster.nodes())
    simulator.network().Block(*node, writer_instance.process());
  StartWrite(12 * kMiB);
  simulator.RunFor(100ms);
  ASSERT_OK_AND_ASSIGN(const auto writes, Recover(EvictWriter()));
  EXPECT_EQ(writes.size(), 1U);
}

}  // namespace
}  // namespace epochfs
