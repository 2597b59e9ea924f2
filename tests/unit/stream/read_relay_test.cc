// Many clients read one file at the same time.
#include <gmock/gmock.h>

#include "support/assertions.h"
#include "support/client_files.h"
#include "support/simulated_cluster.h"
#include "support/test_seeds.h"

namespace epochfs {
namespace {

constexpr uint32_t kNodeCount = 12;
constexpr size_t kFileSize = 64 * kKiB;
constexpr ReadRelayOptions kEagerRelay{.min_reader_count = 3, .direct_bytes_per_second = 1};

class RelayFixture {
 public:
  RelayFixture(size_t reader_count, const StorageNodeOptions& node_options, uint64_t seed = 1,
               FeatureLevel feature_level = FeatureLevel::kLevel2)
      : simulator_(seed),
        cluster_(simulator_, {.storage_node_count = kNodeCount,
                              .storage = node_options,
                              .map = {.feature_level = feature_level}}),
        writer_(cluster_.AddClient()) {
    for (size_t index = 0; index < reader_count; ++index) readers_.push_back(&cluster_.AddClient());
  }

  void WriteNewContent() {
    content_ = simulator_.driver().GetSecureRandomBytes(kFileSize);
    ASSERT_OK(simulator_.Run(WriteFile(writer_, "/file", content_)));
  }

  // Returns the largest share of all readers' bytes that one node has sent.
  double ReadOnAllClients() {
    std::vector<uint64_t> previous_counts;
    for (const SimulatedProcess* node : cluster_.nodes())
      previous_counts.push_back(simulator_.network().GetSentByteCount(*node));
    const auto read_file = [&](Client& reader) -> Task<> {
      CO_ASSERT_OK_AND_ASSIGN(const std::string data, co_await ReadFile(reader, "/file"));
      EXPECT_TRUE(data == content_);
    };
    TaskScope reads;
    for (Client* reader : readers_) reads.Spawn(read_file(*reader));
    simulator_.Run(reads.Join());
    uint64_t max_bytes = 0;
    for (size_t index = 0; index < kNodeCount; ++index) {
      const uint64_t count = simulator_.network().GetSentByteCount(*cluster_.nodes()[index]);
      max_bytes = std::max(max_bytes, count - previous_counts[index]);
    }
    return static_cast<double>(max_bytes) / static_cast<double>(readers_.size() * kFileSize);
  }

  uint64_t GetRelayedCount() { return simulator_.GetTracePointCount("stream.read_relayed"); }
  uint64_t GetBypassCount() { return simulator_.GetTracePointCount("stream.relay_bypassed"); }
  Simulator& simulator() { return simulator_; }
  SimulatedCluster& cluster() { return cluster_; }

 private:
  Simulator simulator_;
  SimulatedCluster cluster_;
  Client& writer_;
  std::vector<Client*> readers_;
  std::string content_;
};

TEST(ReadRelayTest, ThreeReplicasServeAllReadersIfDisabledOrAtLevel1) {
  for (const auto& [is_enabled, feature_level] :
       {std::pair(false, FeatureLevel::kLevel2), std::pair(true, FeatureLevel::kLevel1)}) {
    ReadRelayOptions options = kEagerRelay;
    options.is_enabled = is_enabled;
    RelayFixture fixture(/*reader_count=*/120, {.read_relay = options}, /*seed=*/1, feature_level);
    fixture.WriteNewContent();
    EXPECT_GE(fixture.ReadOnAllClients(), 1.0 / 3);
    EXPECT_EQ(fixture.GetRelayedCount() + fixture.GetBypassCount(), 0);
  }
}

TEST(ReadRelayTest, SpreadsAHotFileOverOtherNodes) {
  RelayFixture fixture(/*reader_count=*/120, {.read_relay = kEagerRelay});
  fixture.WriteNewContent();
  EXPECT_LT(fixture.ReadOnAllClients(), 0.25);
  EXPECT_GT(fixture.GetRelayedCount(), 100);
}

TEST(ReadRelayTest, RedirectsNeitherFewReadersNorALowRate) {
  for (const auto& [reader_count, bytes_per_second] :
       {std::pair(7, uint64_t{1}), std::pair(120, ReadRelayOptions().direct_bytes_per_second)}) {
    RelayFixture fixture(reader_count,
                         {.read_relay = {.direct_bytes_per_second = bytes_per_second}});
    fixture.WriteNewContent();
    fixture.ReadOnAllClients();
    EXPECT_EQ(fixture.GetRelayedCount() + fixture.GetBypassCount(), 0);
  }
}

TEST(ReadRelayTest, ReadersBypassARelayWithoutBufferSpace) {
  RelayFixture fixture(/*reader_count=*/24,
                       {.memory_budget_bytes = 8 * kFileSize, .read_relay = kEagerRelay});
  fixture.WriteNewContent();
  fixture.ReadOnAllClients();
  EXPECT_EQ(fixture.GetRelayedCount(), 0);
  EXPECT_GT(fixture.GetBypassCount(), 0);
}

// The relay answers pings, and its own segments' reads hold its whole read buffer.
TEST(ReadRelayTest, HungDiskOfTheOnlyRelayDelaysNoRead) {
  Simulator simulator;
  SimulatedCluster cluster(
      simulator, {.storage_node_count = kReplicaCount + 1,
                  .storage = {.memory_budget_bytes = 32 * kFileSize, .read_relay = kEagerRelay}});
  const std::string content = simulator.driver().GetSecureRandomBytes(kFileSize);
  constexpr int kFileCount = 80;
  Client& writer = cluster.AddClient();
  for (int index = 0; index < kFileCount; ++index)
    ASSERT_OK(simulator.Run(WriteFile(writer, fmt::format("/file{}", index), content)));
  std::vector<Client*> readers(24);
  for (Client*& reader : readers) reader = &cluster.AddClient();
  const auto read_file = [&](Client& reader, int index) -> Task<> {
    CO_ASSERT_OK_AND_ASSIGN(const std::string data,
                            co_await ReadFile(reader, fmt::format("/file{}", index)));
    EXPECT_TRUE(data == content);
  };

  cluster.nodes().front()->disk().SetHung(true);
  TaskScope reads;
  for (int index = 0; index < kFileCount; ++index) {
    for (Client* reader : readers) reads.Spawn(read_file(*reader, index));
    simulator.RunFor(10ms);
  }
  simulator.RunFor(4s);
  EXPECT_TRUE(reads.empty());
  EXPECT_GT(simulator.GetTracePointCount("stream.read_relayed"), 0);
  cluster.nodes().front()->disk().SetHung(false);
  simulator.Run(reads.Join());
}

TEST(ReadRelayTest, ReadsOfARewrittenFileAreCurrentWhileNodesFail) {
  uint64_t relayed_count = 0;
  uint64_t bypass_count = 0;
  for (const uint64_t seed : GetTestSeeds(3)) {
    RelayFixture fixture(/*reader_count=*/24, {.read_relay = kEagerRelay}, seed);
    Simulator& simulator = fixture.simulator();
    for (int round = 0; round < 8; ++round) {
      fixture.WriteNewContent();
      const size_t index = simulator.random().DrawInteger(kNodeCount);
      SimulatedProcess& crashed = *fixture.cluster().nodes()[index];
      SimulatedProcess& paused = *fixture.cluster().nodes()[(index + 1) % kNodeCount];
      crashed.Crash();
      paused.Pause();
      const Duration start_time = simulator.elapsed();
      fixture.ReadOnAllClients();
      EXPECT_LT(simulator.elapsed() - start_time, 1s);
      crashed.Restart();
      paused.Resume();
      ASSERT_TRUE(fixture.cluster().RunUntilHealthy());
    }
    relayed_count += fixture.GetRelayedCount();
    bypass_count += fixture.GetBypassCount();
  }
  EXPECT_GT(relayed_count, 0);
  EXPECT_GT(bypass_count, 0);
}

}  // namespace
}  // namespace epochfs
