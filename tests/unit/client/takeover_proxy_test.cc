#include <fcntl.h>

#include "support/client_files.h"
#include "support/namespace_fixture.h"

namespace epochfs {
namespace {

constexpr size_t kClientCount = 16;

// Every client has cached /a/file, and has a session on each of four shards.
class TakeoverProxyTest : public testing::TestWithParam<uint64_t> {
 protected:
  TakeoverProxyTest() {
    EXPECT_OK(simulator_.Run(WriteFile(writer_, "/a/file", "old")));
    for (Client* client : fixture_.clients()) {
      for (const char* path : {"/b", "/c", "/d"})
        EXPECT_OK(simulator_.Run(ListNames(*client, path)));
      EXPECT_EQ(simulator_.Run(ReadFile(*client, "/a/file")), "old");
      instance_ids_.push_back(client->instance_id());
    }
    simulator_.RunFor(3s);
  }

  // Returns once the map names the successor.
  const SimulatedProcess& FailShardOver() {
    const SimulatedProcess& server = cluster_.GetActiveServer(shard_id_);
    network_.Isolate(server);
    EXPECT_TRUE(
        simulator_.RunUntil([&] { return &cluster_.GetActiveServer(shard_id_) != &server; }));
    return cluster_.GetActiveServer(shard_id_);
  }

  uint64_t CountRemovals() { return simulator_.GetTracePointCount("session.removed_by_proxy"); }

  void ExpectCoherenceWithoutEviction() {
    ASSERT_OK(simulator_.Run(WriteFile(writer_, "/a/file", "new")));
    simulator_.RunFor(20s);
    for (Client* client : fixture_.clients())
      EXPECT_EQ(simulator_.Run(ReadFile(*client, "/a/file")), "new");
    for (const InstanceId instance_id : instance_ids_)
      EXPECT_FALSE(cluster_.map().IsBlocklisted(instance_id));
  }

  NamespaceFixture fixture_{
      {.shard_count = 4, .metadata_server_count = 4}, {}, GetParam(), kClientCount};
  Simulator& simulator_ = fixture_.simulator();
  SimulatedCluster& cluster_ = fixture_.cluster();
  SimulatedNetwork& network_ = simulator_.network();
  Client& writer_ = *fixture_.clients()[0];
  const ShardId shard_id_ = GetShard(fixture_.GetInodeId("/a"));
  std::vector<InstanceId> instance_ids_;
};

TEST_P(TakeoverProxyTest, IdleClientsDoNotReopenTheirSessions) {
  FailShardOver();
  simulator_.RunFor(2s);
  EXPECT_EQ(CountRemovals(), kClientCount);
  ExpectCoherenceWithoutEviction();
}

TEST_P(TakeoverProxyTest, WaitingCallsReachNoSuccessorThatDoesNotServe) {
  SimulatedProcess& successor = cluster_.GetStandbyServer(shard_id_);
  // Each round trip of the recovery then takes up to 0.1 s.
  for (const SimulatedProcess* node : cluster_.nodes())
    network_.SetPathFaults(successor, *node, {.max_extra_latency = 100ms});
  TaskScope calls;
  ASSERT_EQ(&FailShardOver(), &successor);
  simulator_.RunFor(20ms);
  const auto count_writes = [&] {
    uint64_t write_count = 0;
    for (const Client* client : fixture_.clients())
      write_count += network_.GetWriteCount(cluster_.GetClientProcess(*client), successor);
    return write_count;
  };
  const uint64_t write_count = count_writes();
  for (Client* client : fixture_.clients()) {
    calls.Spawn([client]() -> Task<> {
      EXPECT_OK(co_await WriteFile(*client, fmt::format("/a/{}", client->instance_id()), ""));
    });
  }
  const uint64_t takeover_count = simulator_.GetTracePointCount("shard.serving");
  ASSERT_TRUE(simulator_.RunUntil(
      [&] { return simulator_.GetTracePointCount("shard.serving") > takeover_count; }));
  // It is also a map relay, and has the home sessions of some clients.
  EXPECT_LT(count_writes() - write_count, kClientCount);
  network_.ClearPathFaults();
  simulator_.Run(calls.Join());
  ExpectCoherenceWithoutEviction();
}

TEST_P(TakeoverProxyTest, ClientWithAnOpenFileKeepsItsSession) {
  Client& reader = *fixture_.clients()[1];
  ASSERT_OK_AND_ASSIGN(const FileHandle file,
                       simulator_.Run(OpenFileHandle(reader, "/a/file", O_RDONLY)));
  simulator_.RunFor(3s);
  FailShardOver();
  simulator_.RunFor(5s);
  EXPECT_EQ(CountRemovals(), kClientCount - 1);
  ASSERT_OK(simulator_.Run(UnlinkPath(writer_, "/a/file")));
  simulator_.RunFor(1min);
  EXPECT_EQ(simulator_.Run(ReadFile(reader, file)), "old");
}

TEST_P(TakeoverProxyTest, ClientsContactASuccessorThatNoProxyReaches) {
  const SimulatedProcess& successor = FailShardOver();
  for (const SimulatedProcess* server : cluster_.metadata_servers()) {
    if (server != &successor) network_.Block(*server, successor);
  }
  simulator_.RunFor(5s);
  network_.Heal();
  ExpectCoherenceWithoutEviction();
}

TEST_P(TakeoverProxyTest, CallsAndFurtherFaultsRaceWithTheRemovals) {
  for (int round = 0; round < 4; ++round) {
    const SimulatedProcess& successor = FailShardOver();
    network_.SetLinkFaults(successor, {.max_extra_latency = 50ms});
    TaskScope calls;
    for (Client* client : fixture_.clients()) {
      calls.Spawn([this, client]() -> Task<> {
        co_await simulator_.driver().Sleep(simulator_.random().DrawDuration({0s, 2s}));
        EXPECT_OK(co_await ReadFile(*client, "/a/file"));
      });
    }
    simulator_.RunFor(simulator_.random().DrawDuration({0s, 1500ms}));
    fixture_.InjectRandomFault();
    simulator_.Run(calls.Join());
    network_.ClearLinkFaults(successor);
    network_.Heal();
    const std::string content = std::to_string(round);
    ASSERT_OK(simulator_.Run(WriteFile(writer_, "/a/file", content)));
    for (Client* client : fixture_.clients())
      EXPECT_EQ(simulator_.Run(ReadFile(*client, "/a/file")), content);
    simulator_.RunFor(5s);
  }
  ExpectCoherenceWithoutEviction();
}

// The successor counts on from the silence that its predecessor has stored.
TEST(TakeoverRelayTest, IdleClientProbesASuccessorThatOnlyItsProxyReaches) {
  NamespaceFixture fixture({.shard_count = 2, .metadata_server_count = 4}, {}, /*seed=*/1,
                           /*client_count=*/1);
  Simulator& simulator = fixture.simulator();
  SimulatedCluster& cluster = fixture.cluster();
  const ShardId shard_id = GetShard(fixture.GetInodeId("/a"));
  Client& client = *fixture.clients()[0];
  ASSERT_OK(simulator.Run(WriteFile(client, "/a/file", "content")));
  for (const char* path : {"/a/file", "/b/file"})
    ASSERT_OK(simulator.Run(OpenFileHandle(client, path, O_RDONLY | O_CREAT)));
  simulator.RunFor(5s);
  const uint64_t takeover_count = simulator.GetTracePointCount("shard.serving");
  cluster.GetActiveServer(shard_id).Crash();
  simulator.network().Partition(cluster.GetClientProcess(client),
                                cluster.GetStandbyServer(shard_id));
  ASSERT_TRUE(simulator.RunUntil(
      [&] { return simulator.GetTracePointCount("shard.serving") > takeover_count; }));
  EXPECT_TRUE(simulator.RunUntil(
      [&] { return simulator.GetTracePointCount("client.calls_relayed") > 0; }, 4s));
}

INSTANTIATE_TEST_SUITE_P(Seeds, TakeoverProxyTest,
                         testing::ValuesIn(GetTestSeeds(/*default_seed_count=*/2)));

}  // namespace
}  // namespace epochfs
