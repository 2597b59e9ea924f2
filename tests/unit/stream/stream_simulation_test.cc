// Pipelined writes and an eviction under random faults.
#include "unit/stream/stream_fixture.h"

namespace epochfs {
namespace {

class StreamSimulation : public StreamFixture {
 public:
  explicit StreamSimulation(uint64_t seed)
      : StreamFixture(seed, /*node_count=*/6, {}, {.segment_size = 64 * kKiB}) {}

  void WriteUnderFaults() {
    RandomSource& random = simulator.random();
    for (int step = 0; step < 100; ++step) {
      simulator.RunFor(random.DrawDuration({0ms, random.DrawBoolean(0.1) ? 1000ms : 1ms}));
      if (random.DrawBoolean(0.15)) InjectFault(random.DrawInteger(cluster.nodes().size()));
      if (random.DrawBoolean(0.08)) HealFaults();
      results_.push_back(
          StartWrite(1 + random.DrawInteger(random.DrawBoolean(0.02) ? 3 * kMiB : 8 * kKiB)));
    }
  }

  // Recovery starts while faults and writes are still in progress.
  void RecoverAndVerify() {
    const RecoveryRequest request = EvictWriter();
    const auto recovery =
        reader_instance.Start(RecoverStream(reader_instance.storage(), request, &reader_instance));
    simulator.RunFor(simulator.random().DrawDuration({0ms, 200ms}));
    InjectFault(simulator.random().DrawInteger(cluster.nodes().size()));
    simulator.RunFor(2s);
    HealFaults();
    auto writes = reader_instance.Finish(recovery);
    // The last fault may have erased the only copy of an unacknowledged tail.
    if (HasErrorCode(writes, ErrorCode::kNotFound)) writes = Recover(request);
    ASSERT_OK(writes);
    EXPECT_ERROR(Write(1), ErrorCode::kBlocklisted);
    EXPECT_GE(writes->size(), writer.acknowledged_sequence());
    simulator.RunFor(5s);
    ASSERT_TRUE(cluster.RunUntilHealthy());
    for (const StreamWrite& write : *writes) VerifyDurable(write);
    for (size_t index = 0; index < writer.acknowledged_sequence(); ++index) {
      ASSERT_OK_AND_ASSIGN(const StreamWrite write, FinishWrite(results_[index]));
      VerifyDurable(write);
    }
  }

 private:
  void VerifyDurable(const StreamWrite& write) {
    EXPECT_TRUE(IsReadable(write));
    for (const pb::Extent& extent : write.extents) EXPECT_EQ(CountReplicas(extent), 3U);
  }

  void InjectFault(size_t node_index) {
    SimulatedProcess& node = *cluster.nodes()[node_index];
    if (!node.is_running()) return;
    const std::array<std::function<void()>, 6> faults = {
        [&] { node.Pause(); },
        [&] { node.CutPower(); },
        [&] { simulator.network().ResetConnections(node); },
        [&] { simulator.network().Block(writer_instance.process(), node); },
        [&] { simulator.network().Block(node, writer_instance.process()); },
        [&] {
          node.Crash();
          if (node_index < 2) node.disk().Erase();
        }};
    faults[simulator.random().DrawInteger(faults.size())]();
  }

  void HealFaults() {
    simulator.network().Heal();
    for (SimulatedProcess* node : cluster.nodes()) {
      if (node->is_paused()) node->Resume();
      if (!node->is_running()) node->Restart();
    }
  }

  std::vector<WriteResult> results_;
};

TEST(StreamSimulationTest, RecoversEveryAcknowledgedWriteUnderRandomFaults) {
  uint64_t rewrite_count = 0;
  uint64_t abandoned_segment_count = 0;
  for (const uint64_t seed : GetTestSeeds(/*default_seed_count=*/30)) {
    StreamSimulation simulation(seed);
    simulation.WriteUnderFaults();
    simulation.RecoverAndVerify();
    rewrite_count += simulation.simulator.GetTracePointCount("stream.tail_rewritten");
    abandoned_segment_count += simulation.simulator.GetTracePointCount("stream.segment_abandoned");
  }
  EXPECT_GT(rewrite_count, 0U);
  EXPECT_GT(abandoned_segment_count, 0U);
}

TEST(StreamSimulationTest, RecoversEveryAcknowledgedWriteOfAHedgingWriter) {
  uint64_t hedge_count = 0;
  for (const uint64_t seed : GetTestSeeds(/*default_seed_count=*/30)) {
    StreamSimulation simulation(seed);
    simulation.writer.EnableHedging();
    simulation.WriteUnderFaults();
    simulation.RecoverAndVerify();
    hedge_count += simulation.writer.hedge_count();
  }
  EXPECT_GT(hedge_count, 0U);
}

}  // namespace
}  // namespace epochfs
