#include "unit/stream/stream_fixture.h"

namespace epochfs {
namespace {

class StorageClientTest : public testing::Test, public StreamFixture {
 protected:
  StorageClient& storage() { return reader_instance.storage(); }
};

TEST_F(StorageClientTest, ReadsHolesAsZeros) {
  std::vector<pb::Extent> extents;
  for (int index = 0; index < 4; ++index) {
    ASSERT_OK_AND_ASSIGN(const StreamWrite write, Write(10));
    if (index % 2 == 0) extents.push_back(write.extents[0]);
  }
  ASSERT_OK_AND_ASSIGN(const Bytes data, reader_instance.Run(storage().ReadRange(extents, 5, 35)));
  const std::string hole(10, '\0');
  EXPECT_EQ(data.view(), content.substr(5, 5) + hole + content.substr(20, 10) + hole);
}

TEST_F(StorageClientTest, HedgesPausedReplicas) {
  ASSERT_OK_AND_ASSIGN(const StreamWrite write, Write(100));
  GetReplicas()[0]->Pause();
  GetReplicas()[1]->Pause();
  // Otherwise the first read could choose the running replica, and all others its connection.
  storage().MarkSlowForReads(
      cluster.map().FindGroup(GroupId{write.extents[0].group_id()})->node_ids[2]);
  const Duration start_time = simulator.elapsed();
  for (int count = 0; count < 30; ++count) EXPECT_TRUE(IsReadable(write));
  EXPECT_LT(simulator.elapsed() - start_time, 200ms);
  EXPECT_EQ(simulator.GetTracePointCount("stream.read_hedged"), 2U);
}

TEST_F(StorageClientTest, ReportsDeletedSegmentWhileOneReplicaIsDown) {
  ASSERT_OK_AND_ASSIGN(const StreamWrite write, Write(100));
  const pb::Extent& extent = write.extents[0];
  ASSERT_OK(reader_instance.Run(
      storage().DeleteSegments({{SegmentId{extent.segment_id()}, GroupId{extent.group_id()}}})));
  GetReplicas()[0]->Pause();
  EXPECT_ERROR(reader_instance.Run(storage().ReadExtent(extent)), ErrorCode::kNotFound);
}

TEST_F(StorageClientTest, WaitsWhileOnlyErasedReplicasAreReachable) {
  ASSERT_OK_AND_ASSIGN(const StreamWrite write, Write(100));
  const auto replicas = GetReplicas();
  for (SimulatedProcess* replica : replicas) replica->Crash();
  for (SimulatedProcess* replica : {replicas[0], replicas[1]}) {
    replica->disk().Erase();
    replica->Restart();
  }
  const auto read = reader_instance.Start(storage().ReadExtent(write.extents[0]));
  simulator.RunFor(20s);
  EXPECT_FALSE(read->has_value());
  replicas[2]->Restart();
  ASSERT_OK_AND_ASSIGN(const Bytes data, reader_instance.Finish(read));
  EXPECT_EQ(data.view(), content);
}

}  // namespace
}  // namespace epochfs
