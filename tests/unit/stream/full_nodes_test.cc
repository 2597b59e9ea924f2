// Streams that lack space while a node is down.
#include "map/segment_grant.h"
#include "unit/stream/stream_fixture.h"

namespace epochfs {
namespace {

// The feed pool's groups stay writable when their nodes are full.
class FeedAllocator : public SegmentAllocator {
 public:
  explicit FeedAllocator(StorageTestInstance& instance) : instance_(instance) {}

  Task<Result<std::vector<pb::SegmentGrant>>> AllocateSegments(
      uint32_t /*count*/, std::vector<NodeId> avoided_nodes) override {
    co_return std::vector{GrantSegment(*instance_.storage().map().ChooseWritableGroup(
        instance_.process(), PoolId::kFeed, avoided_nodes))};
  }

  pb::SegmentGrant GrantSegment(const ReplicaGroup& group) {
    return IssueSegmentGrant(StorageClusterFixture::GetKeyring(),
                             MakeSegmentId(ShardId{0}, ++segment_count_), group,
                             instance_.instance_id());
  }

 private:
  StorageTestInstance& instance_;
  uint64_t segment_count_ = 0;
};

TEST(FullNodesWriterTest, WriteFailsIfTheOnlyGroupWithoutARefusalHasADeadNode) {
  StreamFixture stream(/*seed=*/1, /*node_count=*/4);
  const NodeId dead_id{1};
  const NodeId full_id{2};
  FeedAllocator allocator(stream.writer_instance);
  std::vector<pb::SegmentGrant> grants;
  for (const ReplicaGroup& group : stream.cluster.map().groups(PoolId::kFeed)) {
    if (!group.HasMember(full_id)) grants.push_back(allocator.GrantSegment(group));
  }
  ASSERT_EQ(grants.size(), 1U);
  grants.push_back(allocator.GrantSegment(*stream.cluster.map().ChooseWritableGroup(
      stream.simulator.driver(), PoolId::kFeed, std::array{dead_id})));
  stream.cluster.GetProcess(dead_id).Crash();
  stream.simulator.RunFor(10s);
  stream.cluster.GetProcess(full_id).disk().SetFaults({.is_full = true});

  StreamWriter writer(stream.writer_instance.storage(), allocator, kTestStreamId, grants);
  const auto result = stream.writer_instance.Start(
      writer.Write(0, 0, Bytes::Copy("block"), pb::SPACE_CLASS_FEED_ARCHIVE));
  stream.simulator.RunFor(5s);
  stream.simulator.Shutdown();
  ASSERT_TRUE(result->has_value());
  EXPECT_ERROR(**result, ErrorCode::kNoSpace);
}

TEST(FullNodesWriterTest, ResumedStreamFinishesTheSegmentsOfTheRefusedWrite) {
  StreamFixture stream(/*seed=*/1, /*node_count=*/3);
  ASSERT_OK_AND_ASSIGN(const StreamWrite first, stream.Write(100));
  SimulatedProcess& full_node = *stream.GetReplicas()[2];
  full_node.disk().SetFaults({.is_full = true});
  EXPECT_ERROR(stream.Write(200), ErrorCode::kNoSpace);
  EXPECT_THAT(stream.writer.TakeFinishedSegments(first.sequence),
              testing::Not(testing::Contains(SegmentId{first.extents[0].segment_id()})));

  stream.writer.Resume();
  EXPECT_THAT(stream.writer.TakeFinishedSegments(first.sequence),
              testing::Contains(SegmentId{first.extents[0].segment_id()}));
  EXPECT_TRUE(stream.writer.ListSentLengths().empty());
  full_node.disk().SetFaults({});
  stream.simulator.RunFor(10s);
  ASSERT_OK_AND_ASSIGN(const StreamWrite second, stream.Write(300));
  EXPECT_EQ(second.sequence, first.sequence + 1);
  EXPECT_NE(second.extents[0].segment_id(), first.extents[0].segment_id());
  EXPECT_TRUE(stream.IsReadable(second));
}

// The last write is on two replicas. The third has refused it, and is then down without a restart.
class FullNodesRecoveryTest : public testing::Test, public StreamFixture {
 protected:
  static constexpr size_t kWriteSize = 100;

  void SetUp() override {
    ASSERT_OK(Write(kWriteSize));
    writer_instance.SetAllocationError(ErrorCode::kUnavailable);
    for (SimulatedProcess* node : GetReplicas(/*segment_index=*/1))
      simulator.network().Block(writer_instance.process(), *node);
  }

  RecoveryRequest InterruptWrite(bool is_node_full = true) {
    if (is_node_full) {
      third_->disk().SetFaults({.is_full = true});
    } else {
      simulator.network().Block(writer_instance.process(), *third_);
    }
    StartWrite(kWriteSize);
    simulator.RunFor(2s);
    third_->Pause();
    simulator.RunFor(10s);
    reader_instance.SetAllocationError(ErrorCode::kNoSpace);
    RecoveryRequest request = EvictWriter();
    request.file_size = 0;
    return request;
  }

  SimulatedProcess* third_ = GetReplicas()[2];
};

TEST_F(FullNodesRecoveryTest, AppendStaysInPlaceAndGetsItsThirdReplica) {
  ASSERT_OK_AND_ASSIGN(const auto writes, Recover(InterruptWrite()));
  ASSERT_EQ(writes.size(), 2U);
  EXPECT_TRUE(IsReadable(writes[1]));
  third_->disk().SetFaults({});
  third_->Resume();
  ASSERT_TRUE(cluster.RunUntilHealthy());
  EXPECT_EQ(CountReplicas(writes[1].extents[0]), 3U);
}

TEST_F(FullNodesRecoveryTest, AppendIsCopiedIfThereIsSpace) {
  const RecoveryRequest request = InterruptWrite();
  reader_instance.SetAllocationError(std::nullopt);
  ASSERT_OK_AND_ASSIGN(const auto writes, Recover(request));
  ASSERT_EQ(writes.size(), 2U);
  EXPECT_EQ(CountReplicas(writes[1].extents[0]), 3U);
}

TEST_F(FullNodesRecoveryTest, OverwriteNeedsACopy) {
  RecoveryRequest request = InterruptWrite();
  request.file_size = kWriteSize + 1;
  EXPECT_ERROR(Recover(request), ErrorCode::kNoSpace);
}

TEST_F(FullNodesRecoveryTest, AppendNeedsACopyIfTheAbsentNodeWouldNotCatchUp) {
  EXPECT_ERROR(Recover(InterruptWrite(/*is_node_full=*/false)), ErrorCode::kNoSpace);
}

// The other copy is the acknowledged one, and the first has only two replicas.
TEST_F(FullNodesRecoveryTest, ResentAppendNeedsACopy) {
  simulator.network().Heal();
  const RecoveryRequest request = InterruptWrite();
  ASSERT_EQ(writer.acknowledged_sequence(), 2U);
  GetReplicas(/*segment_index=*/1)[0]->Crash();
  EXPECT_ERROR(Recover(request), ErrorCode::kNoSpace);
}

}  // namespace
}  // namespace epochfs
