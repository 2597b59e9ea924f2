#include "unit/stream/stream_fixture.h"

namespace epochfs {
namespace {

// The first segment's members are A, B, C and D. One write is acknowledged, and only D lacks it.
class WriteQuorumTest : public testing::TestWithParam<uint64_t>, public StreamFixture {
 protected:
  WriteQuorumTest() : StreamFixture(GetParam()) {}

  void SetUp() override {
    simulator.network().Partition(writer_instance.process(), *members[3]);
    ASSERT_OK_AND_ASSIGN(const StreamWrite write, Write(100));
    ASSERT_EQ(write.extents[0].segment_id(), writer_instance.registered_segments()[0].segment_id());
    ASSERT_EQ(CountReplicas(write.extents[0]), 3U);
  }

  void RestartEmpty(SimulatedProcess& member) {
    member.Crash();
    member.disk().Erase();
    member.Restart();
    simulator.RunFor(2s);
  }

  void ExpectRecovery(const RecoveryRequest& request) {
    ASSERT_OK_AND_ASSIGN(const auto writes, Recover(request));
    ASSERT_EQ(writes.size(), 1U);
    EXPECT_TRUE(IsReadable(writes[0]));
    EXPECT_GE(CountReplicas(writes[0].extents[0]), 3U);
  }

  const std::array<SimulatedProcess*, kReplicaCount> members = GetReplicas();
};

TEST_P(WriteQuorumTest, RecoversAfterTwoCrashes) {
  members[0]->CutPower();
  members[1]->CutPower();
  ExpectRecovery(EvictWriter());
}

TEST_P(WriteQuorumTest, RecoveryWaitsForASecondMember) {
  const RecoveryRequest request = EvictWriter();
  for (size_t index = 0; index < 3; ++index) {
    simulator.network().Partition(reader_instance.process(), *members[index]);
  }
  const auto recovery =
      reader_instance.Start(RecoverStream(reader_instance.storage(), request, &reader_instance));
  simulator.RunFor(10s);
  EXPECT_FALSE(recovery->has_value());
  simulator.network().Heal(reader_instance.process());
  ExpectRecovery(request);
}

TEST_P(WriteQuorumTest, CatchUpRestoresEachErasedCopy) {
  for (size_t index = 0; index < 3; ++index) RestartEmpty(*members[index]);
  members[1]->CutPower();
  members[2]->CutPower();
  ExpectRecovery(EvictWriter());
}

TEST_P(WriteQuorumTest, TwoFencedMembersStopTheWriter) {
  for (const SimulatedProcess* member : {members[0], members[1]}) {
    simulator.network().Partition(reader_instance.process(), *member);
    for (const SimulatedProcess* server : cluster.processes())
      simulator.network().Block(*server, *member);
  }
  ASSERT_OK_AND_ASSIGN(const auto writes, Recover(EvictWriter()));
  EXPECT_EQ(writes.size(), 1U);
  simulator.network().Heal(writer_instance.process());
  EXPECT_ERROR(Write(100), ErrorCode::kBlocklisted);
}

INSTANTIATE_TEST_SUITE_P(Seeds, WriteQuorumTest, testing::Range<uint64_t>(1, 11));

}  // namespace
}  // namespace epochfs
