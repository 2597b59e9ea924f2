#include "unit/stream/stream_fixture.h"

namespace epochfs {
namespace {

class StreamWriterTest : public testing::Test, public StreamFixture {};

TEST_F(StreamWriterTest, SmallFileUsesOneSegmentAndNoAllocation) {
  for (uint64_t sequence = 1; sequence <= 8; ++sequence) {
    ASSERT_OK_AND_ASSIGN(const StreamWrite write, Write(8 * kKiB));
    EXPECT_EQ(write.sequence, sequence);
    EXPECT_EQ(CountReplicas(write.extents[0]), 3U);
    EXPECT_TRUE(IsReadable(write));
  }
  const auto& segments = writer_instance.registered_segments();
  ASSERT_EQ(segments.size(), 2U);
  EXPECT_THAT(writer.GetUnusedSegments(),
              testing::ElementsAre(SegmentId{segments[1].segment_id()}));
}

TEST_F(StreamWriterTest, StripesLargeWriteAndReportsFinishedSegments) {
  ASSERT_OK_AND_ASSIGN(const StreamWrite write, Write(40 * kMiB));
  ASSERT_EQ(write.extents.size(), 3U);
  EXPECT_TRUE(IsReadable(write));
  EXPECT_THAT(writer.TakeFinishedSegments(0), testing::IsEmpty());
  EXPECT_THAT(writer.TakeFinishedSegments(1),
              testing::UnorderedElementsAre(SegmentId{write.extents[0].segment_id()},
                                            SegmentId{write.extents[1].segment_id()}));
}

TEST_F(StreamWriterTest, ResendsAfterCrashWithoutNewMap) {
  ASSERT_OK(Write(100));
  writer_instance.follower().SetSuspended(true);
  GetReplicas()[0]->Crash();
  const Duration start_time = simulator.elapsed();
  ASSERT_OK_AND_ASSIGN(const StreamWrite write, Write(100));
  EXPECT_LT(simulator.elapsed() - start_time, 50ms);
  EXPECT_EQ(CountReplicas(write.extents[0]), 3U);
}

TEST_F(StreamWriterTest, ResendsWhenSegmentAndSpareEachHavePausedReplica) {
  ASSERT_OK(Write(100));
  writer_instance.follower().SetSuspended(true);
  GetReplicas(0)[0]->Pause();
  GetReplicas(1)[0]->Pause();
  const Duration start_time = simulator.elapsed();
  ASSERT_OK_AND_ASSIGN(const StreamWrite write, Write(100));
  EXPECT_LT(simulator.elapsed() - start_time, 1s);
  EXPECT_EQ(CountReplicas(write.extents[0]), 3U);
}

TEST_F(StreamWriterTest, SkipsGrantWithSuspectNode) {
  const auto& segments = writer_instance.registered_segments();
  writer_instance.storage().MarkSuspect(
      cluster.map().FindGroup(GroupId{segments[0].group_id()})->node_ids[0]);
  ASSERT_OK(Write(100));
  EXPECT_THAT(writer.GetUnusedSegments(),
              testing::ElementsAre(SegmentId{segments[0].segment_id()}));
}

TEST_F(StreamWriterTest, ContinuesAfterEveryGroupVersionChanges) {
  ASSERT_OK(Write(100));
  for (SimulatedProcess* node : cluster.nodes()) node->Restart();
  ASSERT_OK_AND_ASSIGN(const StreamWrite write, Write(100));
  EXPECT_TRUE(IsReadable(write));
}

TEST_F(StreamWriterTest, FenceCheckNeedsEveryReplicaAtTheSegmentsVersion) {
  EXPECT_ERROR(simulator.Run(writer.CheckUnfenced(1s)), ErrorCode::kUnavailable);
  ASSERT_OK(Write(100));
  for (SimulatedProcess* replica : GetReplicas()) {
    replica->Pause();
    EXPECT_FALSE(simulator.Run(writer.CheckUnfenced(100ms)));
    replica->Resume();
    EXPECT_OK(simulator.Run(writer.CheckUnfenced(1s)));
  }
  GetReplicas()[0]->Restart();
  ASSERT_TRUE(cluster.RunUntilHealthy());
  EXPECT_ERROR(simulator.Run(writer.CheckUnfenced(1s)), ErrorCode::kVersionMismatch);
}

TEST_F(StreamWriterTest, FenceCheckFailsAfterARecovery) {
  ASSERT_OK(Write(100));
  ASSERT_OK(Recover(EvictWriter()));
  EXPECT_ERROR(simulator.Run(writer.CheckUnfenced(1s)), ErrorCode::kBlocklisted);
}

TEST_F(StreamWriterTest, AbortFailsPendingAndLaterWrites) {
  const WriteResult pending = StartWrite(100);
  writer.Abort({ErrorCode::kIo, "evicted"});
  EXPECT_ERROR(FinishWrite(pending), ErrorCode::kIo);
  EXPECT_ERROR(Write(100), ErrorCode::kIo);
}

TEST(StreamWriterFaultTest, KeepsLastUsableSegmentThroughOutage) {
  StreamFixture stream(/*seed=*/1, /*node_count=*/3);
  ASSERT_OK_AND_ASSIGN(const StreamWrite first, stream.Write(100));
  stream.writer_instance.SetAllocationError(ErrorCode::kUnavailable);
  stream.simulator.network().Partition(stream.writer_instance.process(), *stream.GetReplicas()[0]);
  const auto pending = stream.StartWrite(100);
  stream.simulator.RunFor(30s);
  EXPECT_FALSE(pending->has_value());
  stream.simulator.network().ResetConnections(stream.writer_instance.process());
  stream.simulator.network().Heal();
  ASSERT_OK_AND_ASSIGN(const StreamWrite second, stream.FinishWrite(pending));
  EXPECT_EQ(second.extents[0].segment_id(), first.extents[0].segment_id());
  EXPECT_GT(stream.simulator.GetTracePointCount("stream.resent_to_same_segment"), 0U);
}

TEST(StreamWriterFaultTest, UniformlySlowDisksCauseFewResends) {
  StreamFixture stream;
  ASSERT_OK(stream.Write(100));
  for (SimulatedProcess* node : stream.cluster.nodes()) node->disk().SetLatency({400ms, 500ms});
  for (int count = 0; count < 100; ++count) ASSERT_OK(stream.Write(100));
  EXPECT_LE(stream.simulator.GetTracePointCount("stream.segment_abandoned"), 5U);
}

TEST(StreamWriterFaultTest, TimeoutsDuplicateOnlyOneWindowOfALargeWrite) {
  StreamFixture stream;
  ASSERT_OK(stream.Write(100));
  for (SimulatedProcess* node : stream.cluster.nodes()) node->disk().SetLatency({400ms, 500ms});
  ASSERT_OK(stream.Write(40 * kMiB));
  EXPECT_EQ(stream.simulator.GetTracePointCount("stream.segment_abandoned"), 1U);
}

TEST(StreamWriterFaultTest, NodeDropsCancelledRecordsThatWaitForItsQueue) {
  StreamFixture stream(/*seed=*/1, /*node_count=*/3);
  for (SimulatedProcess* node : stream.cluster.nodes()) node->disk().SetLatency({40ms, 50ms});
  const auto queued_write = stream.StartWrite(8 * kMiB);
  stream.simulator.RunFor(20ms);
  StorageTestInstance& instance = stream.reader_instance;
  StreamWriter writer(instance.storage(), instance, kTestStreamId, instance.RegisterSegments(1));
  instance.Start(
      writer.Write(0, 0, Bytes::FromString(std::string(kMiB, 'x')), pb::SPACE_CLASS_FILE_DATA));
  stream.simulator.RunFor(10ms);
  writer.Abort({ErrorCode::kIo, "cancelled"});
  ASSERT_OK(stream.FinishWrite(queued_write));
  EXPECT_EQ(stream.simulator.GetTracePointCount("storage.cancelled_append_dropped"), kReplicaCount);
}

class SlowReplicaTest : public testing::Test, public StreamFixture {
 protected:
  explicit SlowReplicaTest(size_t node_count = 12)
      : StreamFixture(/*seed=*/1, node_count, {},
                      {.slow_replica_policy = {.max_segment_count = 4,
                                               .min_window_duration = 500ms,
                                               .min_sample_count = 16,
                                               .margin = 1ms}}) {}

  // Returns the mean latency.
  Duration WriteRecords(int record_count) {
    const Duration start_time = simulator.elapsed();
    for (int count = 0; count < record_count; ++count) {
      const Result<StreamWrite> write = Write(100);
      EXPECT_TRUE(write && CountReplicas(write->extents[0]) == kReplicaCount);
    }
    return (simulator.elapsed() - start_time) / record_count;
  }
  uint64_t CountSlowSegments() {
    return simulator.GetTracePointCount("stream.slow_segment_sealed");
  }
};

TEST_F(SlowReplicaTest, WriterLeavesOneSlowNode) {
  ASSERT_OK(Write(100));
  GetReplicas()[0]->disk().SetLatency({20ms, 30ms});
  EXPECT_GT(WriteRecords(10), 20ms);
  WriteRecords(200);
  EXPECT_LT(WriteRecords(100), 10ms);
  EXPECT_GT(CountSlowSegments(), 0);
  EXPECT_EQ(simulator.GetTracePointCount("stream.segment_abandoned"), 0);
}

TEST_F(SlowReplicaTest, WriterStaysIfAllNodesAreSlow) {
  ASSERT_OK(Write(100));
  for (SimulatedProcess* node : cluster.nodes()) node->disk().SetLatency({20ms, 30ms});
  WriteRecords(300);
  EXPECT_EQ(CountSlowSegments(), 0);
}

// The replicas are equally slow, so only the reports of other writers can show it.
TEST_F(SlowReplicaTest, WriterLeavesAGroupThatOthersReportAsSlow) {
  ASSERT_OK_AND_ASSIGN(const StreamWrite first_write, Write(100));
  StorageClient& storage = writer_instance.storage();
  const ReplicaGroup slow_group = *storage.FindGroup(GroupId{first_write.extents[0].group_id()});
  for (int second = 0; second < 20; ++second) {
    NodeDelaySamples samples;
    for (const auto& [node_id, node] : storage.map().nodes())
      samples.AddSample(node_id, std::ranges::count(slow_group.node_ids, node_id) > 0 ? 3ms : 1ms);
    NodeDelayReport report;
    samples.MoveToReport(report);
    storage.AddDelayReport(report);
    ASSERT_OK(Write(100));
    simulator.RunFor(1s);
  }
  ASSERT_OK_AND_ASSIGN(const StreamWrite write, Write(100));
  EXPECT_EQ(
      storage.FindGroup(GroupId{write.extents[0].group_id()})->CountMembersIn(slow_group.node_ids),
      0U);
  EXPECT_EQ(CountSlowSegments(), 1);
}

// Every group has the slow node.
class UnavoidableSlowReplicaTest : public SlowReplicaTest {
 protected:
  UnavoidableSlowReplicaTest() : SlowReplicaTest(/*node_count=*/3) {
    cluster.nodes()[0]->disk().SetLatency({20ms, 30ms});
  }
};

TEST_F(UnavoidableSlowReplicaTest, WriterLeavesALimitedNumberOfSegments) {
  WriteRecords(300);
  EXPECT_EQ(CountSlowSegments(), 4);
  writer.SealSegment();
  WriteRecords(300);
  EXPECT_EQ(CountSlowSegments(), 8);
}

TEST(StreamWriterFaultTest, FullNodesFailOneWriteAndAllLaterOnes) {
  StreamFixture stream(/*seed=*/1, /*node_count=*/5, {.quota_bytes = 16 * kMiB});
  std::vector<StreamFixture::WriteResult> results(200);
  std::ranges::generate(results, [&] { return stream.StartWrite(256 * kKiB); });
  EXPECT_ERROR(stream.FinishWrite(results.back()), ErrorCode::kNoSpace);
  const uint64_t acknowledged_count = stream.writer.acknowledged_sequence();
  EXPECT_GT(acknowledged_count, 10U);
  for (size_t index = 0; index < acknowledged_count; ++index) {
    ASSERT_OK_AND_ASSIGN(const StreamWrite write, stream.FinishWrite(results[index]));
    EXPECT_TRUE(stream.IsReadable(write));
  }
  for (size_t index = acknowledged_count; index < results.size(); ++index) {
    EXPECT_ERROR(stream.FinishWrite(results[index]), ErrorCode::kNoSpace);
  }
  // The failure ends the stream, so a cancelled sequence number is neither skipped nor reused.
  EXPECT_ERROR(stream.Write(1), ErrorCode::kNoSpace);
  EXPECT_EQ(stream.writer.last_sequence(), results.size());
}

TEST(StreamWriterFaultTest, RefusalOfAHedgedCopyFailsNoLaterWrite) {
  StreamFixture stream(/*seed=*/1, /*node_count=*/6, {}, {.segment_size = kMiB});
  ASSERT_OK(stream.Write(100));
  stream.writer.EnableHedging();
  // The hedge's segment refuses the record, and the first segment then acknowledges it.
  for (SimulatedProcess* node : stream.GetReplicas(1)) node->disk().SetFaults({.is_full = true});
  stream.writer_instance.SetAllocationError(ErrorCode::kUnavailable);
  stream.GetReplicas(0)[0]->Pause();
  const StreamFixture::WriteResult pending = stream.StartWrite(100);
  stream.simulator.RunFor(100ms);
  stream.GetReplicas(0)[0]->Resume();
  ASSERT_OK(stream.FinishWrite(pending));
  // The request for another segment is answered only now.
  stream.writer_instance.SetAllocationError(ErrorCode::kNoSpace);
  stream.simulator.RunFor(5s);

  for (SimulatedProcess* node : stream.GetReplicas(1)) node->disk().SetFaults({});
  stream.writer_instance.SetAllocationError(std::nullopt);
  stream.simulator.RunFor(1min);
  stream.writer.SealSegment();
  EXPECT_OK(stream.Write(100));
}

TEST(StreamWriterFaultTest, OneFullNodeFailsNoWrite) {
  StreamFixture stream(/*seed=*/1, /*node_count=*/5, {}, {.segment_size = kMiB});
  stream.GetReplicas()[0]->disk().SetFaults({.is_full = true});
  for (int count = 0; count < 40; ++count) ASSERT_OK(stream.Write(kMiB));
  EXPECT_GT(stream.simulator.GetTracePointCount("stream.segment_abandoned"), 0U);
}

}  // namespace
}  // namespace epochfs
