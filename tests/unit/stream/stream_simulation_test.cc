// Pipelined writes, a tailer and an eviction under random faults.
#include "stream/stream_tailer.h"
#include "unit/stream/stream_fixture.h"

namespace epochfs {
namespace {

class StreamSimulation : public StreamFixture {
 public:
  explicit StreamSimulation(uint64_t seed)
      : StreamFixture(seed, /*node_count=*/6, {}, {.segment_size = 64 * kKiB}) {
    reader_instance.process().Spawn(TailStream());
  }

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

  uint64_t tailed_count() const { return tailed_count_; }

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

  Task<> TailStream() {
    StreamTailer tailer(reader_instance.storage(), /*after_sequence=*/0);
    while (true) {
      for (const TailedWrite& write : co_await tailer.Poll(writer_instance.registered_segments())) {
        EXPECT_EQ(write.sequence, ++tailed_count_);
        EXPECT_LE(write.sequence, writer.acknowledged_sequence());
        EXPECT_TRUE(write.data.view() == content.substr(write.offset, write.data.size()));
      }
      co_await reader_instance.process().Sleep(100ms);
    }
  }

  std::vector<WriteResult> results_;
  uint64_t tailed_count_ = 0;
};

TEST(StreamSimulationTest, RecoversEveryAcknowledgedWriteUnderRandomFaults) {
  uint64_t rewrite_count = 0;
  uint64_t abandoned_segment_count = 0;
  uint64_t tailed_count = 0;
  for (const uint64_t seed : GetTestSeeds(/*default_seed_count=*/30)) {
    StreamSimulation simulation(seed);
    simulation.WriteUnderFaults();
    simulation.RecoverAndVerify();
    rewrite_count += simulation.simulator.GetTracePointCount("stream.tail_rewritten");
    abandoned_segment_count += simulation.simulator.GetTracePointCount("stream.segment_abandoned");
    tailed_count += simulation.tailed_count();
  }
  EXPECT_GT(rewrite_count, 0U);
  EXPECT_GT(abandoned_segment_count, 0U);
  EXPECT_GT(tailed_count, 0U);
}

TEST(StreamTailerTest, ReturnsEveryWriteButTheLastAcrossSegments) {
  StreamFixture stream(/*seed=*/1, /*node_count=*/6, {}, {.segment_size = 1000});
  for (int count = 0; count < 50; ++count) ASSERT_OK(stream.Write(300));
  StreamTailer tailer(stream.reader_instance.storage(), /*after_sequence=*/10);
  std::string tailed_content;
  for (int poll_count = 0; poll_count < 50; ++poll_count) {
    for (const TailedWrite& write :
         stream.reader_instance.Run(tailer.Poll(stream.writer_instance.registered_segments()))) {
      tailed_content += write.data.view();
    }
  }
  EXPECT_TRUE(tailed_content == stream.content.substr(3000, 11700));
}

}  // namespace
}  // namespace epochfs
