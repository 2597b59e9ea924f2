#include "unit/stream/stream_fixture.h"

namespace epochfs {
namespace {

// The first segment and the spare share no node.
class HedgingTest : public testing::Test, public StreamFixture {
 protected:
  HedgingTest() {
    EXPECT_OK(Write(100));
    writer.EnableHedging();
  }

  uint64_t GetSegmentId(size_t index) {
    return writer_instance.registered_segments()[index].segment_id();
  }

  // The first segment acknowledges the write, and its copy in the spare reaches only one replica.
  Result<StreamWrite> WriteWithIncompleteHedge() {
    writer_instance.SetAllocationError(ErrorCode::kUnavailable);  // Prevents a third copy.
    for (const size_t index : {1, 2}) {
      simulator.network().Block(writer_instance.process(), *GetReplicas(1)[index]);
    }
    GetReplicas(0)[0]->Pause();
    const WriteResult pending = StartWrite(100);
    simulator.RunFor(50ms);
    EXPECT_EQ(writer.hedge_count(), 1);
    EXPECT_FALSE(pending->has_value());  // Three replicas in two segments do not acknowledge it.
    GetReplicas(0)[0]->Resume();
    return FinishWrite(pending);
  }
};

TEST_F(HedgingTest, SmallWriteDoesNotWaitForAPausedReplica) {
  GetReplicas()[0]->Pause();
  const Duration start_time = simulator.elapsed();
  for (int count = 0; count < 4; ++count) {
    ASSERT_OK_AND_ASSIGN(const StreamWrite write, Write(8 * kKiB));
    EXPECT_EQ(write.extents[0].segment_id(), GetSegmentId(1));
    EXPECT_EQ(CountReplicas(write.extents[0]), kReplicaCount);
  }
  EXPECT_LT(simulator.elapsed() - start_time, 60ms);
  EXPECT_EQ(writer.hedge_count(), 1);
}

TEST_F(HedgingTest, StreamStaysInTheSegmentThatFinishesFirst) {
  ASSERT_OK_AND_ASSIGN(const StreamWrite hedged_write, WriteWithIncompleteHedge());
  ASSERT_OK_AND_ASSIGN(const StreamWrite next_write, Write(100));
  EXPECT_EQ(hedged_write.extents[0].segment_id(), GetSegmentId(0));
  EXPECT_EQ(next_write.extents[0].segment_id(), GetSegmentId(0));
  EXPECT_THAT(writer.GetUnusedSegments(),
              testing::Not(testing::Contains(SegmentId{GetSegmentId(1)})));
}

TEST_F(HedgingTest, RecoveryRewritesARecordIfItCannotTellWhichCopyCounted) {
  ASSERT_OK(WriteWithIncompleteHedge());
  ASSERT_OK(Write(100));
  for (SimulatedProcess* node : {GetReplicas(0)[0], GetReplicas(1)[1], GetReplicas(1)[2]}) {
    simulator.network().Partition(reader_instance.process(), *node);
  }
  ASSERT_OK_AND_ASSIGN(const auto writes, Recover(EvictWriter()));
  simulator.network().Heal(reader_instance.process());
  ASSERT_EQ(writes.size(), 3);
  EXPECT_THAT(writes[1].extents[0].segment_id(),
              testing::Not(testing::AnyOf(GetSegmentId(0), GetSegmentId(1))));
  EXPECT_EQ(CountReplicas(writes[1].extents[0]), kReplicaCount);
  EXPECT_TRUE(IsReadable(writes[1]));
}

TEST_F(HedgingTest, RepeatedStallsAlternateBetweenTwoSegments) {
  for (size_t round = 0; round < 10; ++round) {
    GetReplicas(round % 2)[0]->Pause();
    ASSERT_OK_AND_ASSIGN(const StreamWrite write, Write(100));
    GetReplicas(round % 2)[0]->Resume();
    simulator.RunFor(50ms);
    EXPECT_EQ(write.extents[0].segment_id(), GetSegmentId((round + 1) % 2));
    EXPECT_TRUE(IsReadable(write));
  }
}

TEST_F(HedgingTest, RefusedHedgeDoesNotFailTheWrite) {
  writer_instance.SetAllocationError(ErrorCode::kNoSpace);
  GetReplicas(1)[0]->disk().SetFaults({.is_full = true});
  GetReplicas(0)[0]->Pause();
  const WriteResult pending = StartWrite(100);
  simulator.RunFor(100ms);
  GetReplicas(0)[0]->Resume();
  EXPECT_OK(FinishWrite(pending));
  EXPECT_OK(Write(100));
  EXPECT_EQ(writer.hedge_count(), 1);
}

TEST_F(HedgingTest, DoesNotHedgeALargeRecordOrWithoutAFastReplica) {
  GetReplicas()[0]->Pause();
  WriteResult pending = StartWrite(kMiB);
  simulator.RunFor(100ms);
  GetReplicas()[0]->Resume();
  ASSERT_OK(FinishWrite(pending));
  for (SimulatedProcess* node : cluster.nodes()) node->disk().SetLatency({40ms, 50ms});
  for (int count = 0; count < 10; ++count) ASSERT_OK(Write(100));
  EXPECT_EQ(writer.hedge_count(), 0);
}

TEST(HedgePolicyTest, DelayIgnoresStallsOfATenthOfTheRequests) {
  HedgePolicy policy;
  for (int index = 0; index < 1000; ++index) policy.RecordSuccess(index % 10 == 0 ? 1s : 20ms, 1);
  EXPECT_GT(policy.GetDelay(), 36ms);
  EXPECT_LT(policy.GetDelay(), 44ms);
}

TEST(HedgePolicyTest, BudgetIsATenthOfTheBytesAfterABurst) {
  HedgePolicy policy;
  int hedge_count = 0;
  for (int index = 0; index < 10'000; ++index) {
    policy.RecordSuccess(1ms, 64 * kKiB);
    if (policy.TryStartHedge(64 * kKiB)) ++hedge_count;
  }
  EXPECT_NEAR(hedge_count, 1016, 2);
}

}  // namespace
}  // namespace epochfs
