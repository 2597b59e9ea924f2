// Metadata servers that send heartbeats but do not serve, under a load on every shard.
#include <fcntl.h>
#include <gmock/gmock.h>

#include <set>

#include "map/health_problem.h"
#include "map/reachability/complaint_collector.h"
#include "map/reachability/loss_reporter.h"
#include "support/client_files.h"
#include "support/namespace_fixture.h"

namespace epochfs {
namespace {

using testing::Contains;
using testing::HasSubstr;
using testing::IsEmpty;

constexpr Duration kMaxStall = 15s;
constexpr std::array kDirectories = {"/a", "/b", "/c", "/d"};

// Four shards on five servers. Each client creates files in all shards, and renames them into the
// next shard.
class LoadedCluster : public NamespaceFixture {
 public:
  explicit LoadedCluster(uint64_t seed, size_t server_count = 5, size_t client_count = 3)
      : NamespaceFixture({.shard_count = 4, .metadata_server_count = server_count}, {}, seed,
                         client_count) {
    for (size_t client_index = 0; client_index < clients().size(); ++client_index) {
      for (size_t index = 0; index < kDirectories.size(); ++index)
        load_.Spawn(RunLoad(client_index, index));
    }
    simulator().RunFor(5s + simulator().random().DrawDuration({0s, 3s}));
    initial_takeover_count_ = simulator().GetTracePointCount("shard.serving");
  }

  SimulatedNetwork& network() { return simulator().network(); }
  SimulatedProcess& GetActiveServer(uint32_t index = 0) {
    return cluster().GetActiveServer(ShardId{index});
  }
  SimulatedProcess& GetStandbyServer() { return cluster().GetStandbyServer(ShardId{0}); }
  SimulatedProcess& GetClientProcess(size_t index) {
    return cluster().GetClientProcess(*clients()[index]);
  }
  uint64_t CountTakeovers() {
    return simulator().GetTracePointCount("shard.serving") - initial_takeover_count_;
  }
  int CountRoles(const SimulatedProcess& server) {
    return std::ranges::count_if(cluster().map().shards(), [&](const pb::ShardAssignment& shard) {
      return shard.active().name() == server.name() || shard.standby().name() == server.name();
    });
  }

  // Returns "<code>: <message>" for each problem.
  std::vector<std::string> ListProblems() {
    std::vector<std::string> problems;
    const pb::ClusterStatus status = GetStatus();
    for (const pb::HealthProblem& problem : status.problems())
      problems.push_back(fmt::format("{}: {}", GetProblemCodeName(problem), problem.message()));
    return problems;
  }

  // Expects that within kMaxStall `server` loses its shards and the status names it, and that this
  // lasts without a further takeover.
  void ExpectLastingExclusion(const SimulatedProcess& server, std::string_view code) {
    const std::string problem = fmt::format("{}: metadata server {} ", code, server.name());
    simulator().RunFor(kMaxStall);
    for (uint32_t index = 0; index < kDirectories.size(); ++index)
      EXPECT_NE(GetActiveServer(index).name(), server.name());
    const uint64_t takeover_count = CountTakeovers();
    load_interval_ = 2s;
    for (int count = 0; count < 5; ++count) {
      EXPECT_THAT(ListProblems(), Contains(HasSubstr(problem)));
      simulator().RunFor(30s);
    }
    EXPECT_EQ(CountRoles(server), 0);
    EXPECT_EQ(CountTakeovers(), takeover_count);
  }

  // Expects `problem` in each status of the next `duration`.
  void ExpectLastingProblem(const std::string& problem, Duration duration) {
    for (const Duration end_time = simulator().elapsed() + duration;
         simulator().elapsed() < end_time; simulator().RunFor(500ms)) {
      ASSERT_THAT(ListProblems(), Contains(HasSubstr(problem)));
    }
  }

  // Repeats an outage of 3 s every `period`. Expects that the status names it without interruption
  // after six of them.
  void ExpectRecurringProblem(const std::string& problem, Duration period,
                              std::function<void(bool is_failed)> set_failed) {
    TaskScope outages;
    outages.Spawn([&]() -> Task<> {
      for (int count = 0; count < 9; ++count) {
        set_failed(true);
        co_await simulator().driver().Sleep(3s);
        set_failed(false);
        co_await simulator().driver().Sleep(period - 3s);
      }
    });
    simulator().RunFor(6 * period);
    ExpectLastingProblem(problem, 3 * period);
    simulator().Run(outages.Join());
    ExpectBoundedStalls();
    simulator().RunFor(10s);
    ExpectRecovery();
  }

  // Ends the load. Expects that no call took kMaxStall, and that no client was evicted.
  void ExpectBoundedStalls() {
    should_stop_ = true;
    simulator().Run(load_.Join(), kMaxStall);
    EXPECT_LT(ToSeconds(max_stall_), ToSeconds(kMaxStall));
    testing::Test::RecordProperty("max_stall_ms", max_stall_ / 1ms);
    EXPECT_THAT(GetStatus().recent_evictions(), IsEmpty());
  }

  void ExpectRecovery() {
    simulator().RunFor(15s);
    EXPECT_THAT(ListProblems(), IsEmpty());
    ExpectConsistency();
  }

 private:
  pb::ClusterStatus GetStatus() {
    return simulator().Run(cluster().client().Call(kGetClusterStatus, {})).value();
  }

  Task<> MeasureCall(Task<Status> call) {
    const Duration start_time = simulator().elapsed();
    EXPECT_OK(co_await call);
    max_stall_ = std::max(max_stall_, simulator().elapsed() - start_time);
  }

  Task<> RunLoad(size_t client_index, size_t index) {
    Client& client = *clients()[client_index];
    const std::string name = fmt::format("{}-{}", client_index, index);
    const std::string path = fmt::format("{}/new-{}", kDirectories[index], name);
    const std::string new_path =
        fmt::format("{}/{}", kDirectories[(index + 1) % kDirectories.size()], name);
    while (!should_stop_) {
      co_await MeasureCall(WriteFile(client, path, "content"));
      co_await MeasureCall(RenamePath(client, path, new_path));
      co_await simulator().driver().Sleep(load_interval_);
    }
  }

  Duration load_interval_ = 300ms;
  Duration max_stall_{};
  uint64_t initial_takeover_count_ = 0;
  bool should_stop_ = false;
  TaskScope load_;
};

class ServingTest : public testing::TestWithParam<uint64_t> {};

TEST_P(ServingTest, ShardLeavesAHungDisk) {
  LoadedCluster cluster(GetParam());
  SimulatedProcess& server = cluster.GetActiveServer();
  server.disk().SetHung(true);
  cluster.ExpectLastingExclusion(server, "disk_hung");
  cluster.ExpectBoundedStalls();
  server.disk().SetHung(false);
  cluster.ExpectRecovery();
}

TEST_P(ServingTest, ShardLeavesAStandbyWhoseDiskHangsDuringItsTakeover) {
  LoadedCluster cluster(GetParam());
  SimulatedProcess& standby = cluster.GetStandbyServer();
  standby.disk().SetHung(true);
  cluster.GetActiveServer().Crash();
  cluster.ExpectLastingExclusion(standby, "disk_hung");
  cluster.ExpectBoundedStalls();
}

TEST_P(ServingTest, ShardLeavesAServerThatClientsCannotReach) {
  LoadedCluster cluster(GetParam());
  SimulatedProcess& server = cluster.GetActiveServer();
  // The third client still reaches it.
  cluster.network().Block(cluster.GetClientProcess(0), server);
  cluster.network().Block(server, cluster.GetClientProcess(1));
  cluster.ExpectLastingExclusion(server, "server_unreachable");
  cluster.ExpectBoundedStalls();
  cluster.network().Heal();
  cluster.ExpectRecovery();
}

TEST_P(ServingTest, IdleClientsThatCannotReachAServerAreNotEvicted) {
  LoadedCluster cluster(GetParam());
  cluster.ExpectBoundedStalls();
  cluster.simulator().RunFor(10s);
  SimulatedProcess& server = cluster.GetActiveServer(GetParam() % kDirectories.size());
  for (const size_t index : {0, 1, 2})
    cluster.network().Partition(cluster.GetClientProcess(index), server);
  cluster.simulator().RunFor(30s);
  cluster.ExpectBoundedStalls();
}

TEST_P(ServingTest, OneOfTwoServersThatCannotReachEachOtherLosesItsShards) {
  for (const size_t server_count : {2, 5}) {
    LoadedCluster cluster(GetParam(), server_count);
    SimulatedProcess& first = cluster.GetActiveServer();
    uint32_t index = 1;
    while (&cluster.GetActiveServer(index) == &first) ++index;
    SimulatedProcess& second = cluster.GetActiveServer(index);
    cluster.network().Block(first, second);
    cluster.simulator().RunFor(kMaxStall);
    const uint64_t takeover_count = cluster.CountTakeovers();
    EXPECT_EQ(cluster.simulator().GetTracePointCount("map.shard_failover"),
              server_count == 2 ? 2 : 1);
    cluster.simulator().RunFor(1min);
    EXPECT_THAT(cluster.ListProblems(),
                Contains(testing::AllOf(HasSubstr("server_unreachable"), HasSubstr(first.name()),
                                        HasSubstr(second.name()))));
    EXPECT_EQ(cluster.CountTakeovers(), takeover_count);
    cluster.ExpectBoundedStalls();
    cluster.network().Heal();
    cluster.ExpectRecovery();
  }
}

TEST_P(ServingTest, ShardLeavesAServerThatLosesPackets) {
  LoadedCluster cluster(GetParam());
  SimulatedProcess& server = cluster.GetActiveServer();
  cluster.network().SetLinkFaults(server, {.loss_probability = 0.2});
  cluster.simulator().RunFor(kMaxStall);
  EXPECT_NE(&cluster.GetActiveServer(), &server);
  const uint64_t takeover_count = cluster.CountTakeovers();
  for (int count = 0; count < 5; ++count) {
    // Its heartbeats may time out too.
    EXPECT_THAT(cluster.ListProblems(),
                Contains(testing::AnyOf(
                    HasSubstr("packet_loss: metadata server " + server.name()),
                    HasSubstr("metadata_server_down: metadata server " + server.name()))));
    cluster.simulator().RunFor(30s);
  }
  EXPECT_EQ(cluster.CountTakeovers(), takeover_count);
  cluster.ExpectBoundedStalls();
  cluster.network().ClearLinkFaults(server);
  cluster.ExpectRecovery();
}

TEST_P(ServingTest, ShardStaysAwayFromAServerThatLosesHalfOfItsPackets) {
  LoadedCluster cluster(GetParam(), /*server_count=*/4);
  cluster.network().SetLinkFaults(cluster.GetActiveServer(), {.loss_probability = 0.5});
  cluster.simulator().RunFor(30s);
  const uint64_t takeover_count = cluster.CountTakeovers();
  cluster.ExpectBoundedStalls();
  cluster.simulator().RunFor(5min);
  EXPECT_EQ(cluster.CountTakeovers(), takeover_count);
}

TEST_P(ServingTest, ShardSkipsAStandbyThatCannotReachStorageEither) {
  LoadedCluster cluster(GetParam());
  SimulatedProcess& standby = cluster.GetStandbyServer();
  for (const SimulatedProcess* node : cluster.cluster().nodes()) {
    cluster.network().Block(*node, cluster.GetActiveServer());
    cluster.network().Block(*node, standby);
  }
  cluster.ExpectLastingExclusion(standby, "server_unreachable");
  cluster.ExpectBoundedStalls();
}

// The two reachable nodes answer pings, but form no replica group.
TEST_P(ServingTest, ShardStaysAwayFromAServerThatReachesTwoStorageNodes) {
  LoadedCluster cluster(GetParam(), /*server_count=*/4);
  SimulatedProcess& server = cluster.GetActiveServer();
  const auto nodes = cluster.cluster().nodes();
  for (size_t index = 2; index < nodes.size(); ++index)
    cluster.network().Block(server, *nodes[index]);
  cluster.ExpectLastingExclusion(server, "server_unreachable");
  cluster.ExpectBoundedStalls();
}

TEST_P(ServingTest, ShardLeavesAServerThatReachesNoMemberOfOneGroup) {
  NamespaceFixture fixture({.shard_count = 1, .storage_node_count = 15}, {}, GetParam(),
                           /*client_count=*/1);
  Simulator& simulator = fixture.simulator();
  SimulatedProcess& server = fixture.cluster().GetActiveServer(ShardId{0});
  Client& writer = fixture.cluster().AddClient();
  const InstanceId writer_id = writer.instance_id();
  simulator.AddAuditObserver([&, writer_id](const SimulatedProcess& node, const AuditEvent& event) {
    if (event.type == AuditEventType::kAppendApplied && event.instance_id == writer_id)
      simulator.network().Partition(server, node);
  });
  ASSERT_OK_AND_ASSIGN(const FileHandle file,
                       simulator.Run(OpenFileHandle(writer, "/file", O_WRONLY | O_CREAT)));
  ASSERT_OK(simulator.Run(writer.Write(file, 0, Bytes::FromString("content"))));
  fixture.cluster().CrashClient(writer);
  EXPECT_EQ(simulator.Run(ReadFile(fixture.DrawClient(), "/file"), 30s), "content");
  const uint64_t takeover_count = simulator.GetTracePointCount("shard.serving");
  simulator.RunFor(1min);
  EXPECT_NE(fixture.cluster().GetActiveServer(ShardId{0}).name(), server.name());
  EXPECT_EQ(simulator.GetTracePointCount("shard.serving"), takeover_count);
}

TEST_P(ServingTest, TwoUnreachableStorageNodesMoveNoShard) {
  LoadedCluster cluster(GetParam());
  for (size_t index = 0; index < 2; ++index)
    cluster.network().Block(cluster.GetActiveServer(), *cluster.cluster().nodes()[index]);
  cluster.simulator().RunFor(30s);
  EXPECT_EQ(cluster.CountTakeovers(), 0);
  cluster.ExpectBoundedStalls();
}

TEST_P(ServingTest, OneClientMovesNoShard) {
  LoadedCluster cluster(GetParam());
  cluster.ExpectBoundedStalls();
  const SimulatedProcess& server =
      cluster.cluster().GetActiveServer(GetShard(cluster.GetInodeId("/a")));
  cluster.network().Partition(cluster.GetClientProcess(0), server);
  TaskScope calls;
  calls.Spawn([&]() -> Task<> {
    std::ignore = co_await WriteFile(*cluster.clients()[0], "/a/file", "content");
  });
  cluster.simulator().RunFor(1min);
  EXPECT_THAT(cluster.ListProblems(),
              Contains(HasSubstr(server.name() + " does not answer clients on " +
                                 cluster.GetClientProcess(0).name())));
  EXPECT_EQ(cluster.CountTakeovers(), 0);
}

TEST_P(ServingTest, OneClientReachesASilentServerThroughAnother) {
  LoadedCluster cluster(GetParam());
  SimulatedProcess& server = cluster.GetActiveServer();
  SimulatedProcess& client = cluster.GetClientProcess(0);
  GetParam() % 2 == 0 ? cluster.network().Block(client, server)
                      : cluster.network().Block(server, client);
  cluster.simulator().RunFor(1min);
  EXPECT_THAT(cluster.ListProblems(),
              Contains(HasSubstr(server.name() + " does not answer clients on " + client.name())));
  EXPECT_EQ(cluster.simulator().GetTracePointCount("client.calls_relayed"), 1);
  EXPECT_EQ(cluster.CountTakeovers(), 0);
  cluster.network().Heal();
  cluster.simulator().RunFor(5s);
  cluster.ExpectBoundedStalls();
  cluster.ExpectRecovery();
}

TEST_P(ServingTest, ClientReplacesARelayThatFails) {
  LoadedCluster cluster(GetParam());
  SimulatedProcess& server = cluster.GetActiveServer();
  cluster.network().Partition(cluster.GetClientProcess(0), server);
  cluster.simulator().RunFor(10s);
  for (SimulatedProcess* relay : cluster.cluster().metadata_servers()) {
    if (relay == &server) continue;
    relay->CutPower();
    cluster.simulator().RunFor(20s);
    relay->Restart();
    cluster.simulator().RunFor(10s);
  }
  EXPECT_GE(cluster.simulator().GetTracePointCount("client.calls_relayed"), 2);
  cluster.ExpectBoundedStalls();
}

// The client has no call to a server without a shard, so it does not know that one is silent.
TEST_P(ServingTest, SilentServersDoNotDelayTheChoiceOfARelay) {
  LoadedCluster cluster(GetParam(), /*server_count=*/12, /*client_count=*/1);
  for (int count = 1; count <= 3; ++count) {
    std::set<const SimulatedProcess*> reachable_servers;
    for (uint32_t index = 1; index < kDirectories.size(); ++index)
      reachable_servers.insert(&cluster.GetActiveServer(index));
    for (const SimulatedProcess* server : cluster.cluster().metadata_servers()) {
      if (!reachable_servers.contains(server))
        cluster.network().Partition(cluster.GetClientProcess(0), *server);
    }
    cluster.simulator().RunFor(7s);
    EXPECT_EQ(cluster.simulator().GetTracePointCount("client.calls_relayed"), count);
    cluster.network().Heal();
    cluster.simulator().RunFor(10s);
  }
  cluster.ExpectBoundedStalls();
}

TEST_P(ServingTest, ShardLeavesAServerThatLosesPacketsOnlyToStorageNodes) {
  LoadedCluster cluster(GetParam());
  SimulatedProcess& server = cluster.GetActiveServer();
  for (const SimulatedProcess* node : cluster.cluster().nodes())
    cluster.network().SetPathFaults(server, *node, {.loss_probability = 0.2});
  cluster.ExpectLastingExclusion(server, "packet_loss");
  cluster.ExpectBoundedStalls();
  cluster.network().ClearPathFaults();
  cluster.ExpectRecovery();
}

TEST_P(ServingTest, ShardLeavesAServerThatLosesPacketsOnlyToClients) {
  LoadedCluster cluster(GetParam(), /*server_count=*/5, /*client_count=*/8);
  SimulatedProcess& server = cluster.GetActiveServer();
  for (size_t index = 0; index < cluster.clients().size(); ++index)
    cluster.network().SetPathFaults(server, cluster.GetClientProcess(index),
                                    {.loss_probability = 0.2});
  cluster.simulator().RunFor(kMaxStall);  // No call stalls, so the evidence may take longer.
  cluster.ExpectLastingExclusion(server, "packet_loss");
  cluster.ExpectBoundedStalls();
  cluster.network().ClearPathFaults();
  cluster.ExpectRecovery();
}

TEST_P(ServingTest, PacketLossOfOneClientOrTwoStorageNodesMovesNoShard) {
  LoadedCluster cluster(GetParam());
  SimulatedProcess& server = cluster.GetActiveServer();
  cluster.network().SetPathFaults(server, cluster.GetClientProcess(0), {.loss_probability = 0.3});
  for (size_t index = 0; index < 2; ++index)
    cluster.network().SetPathFaults(server, *cluster.cluster().nodes()[index],
                                    {.loss_probability = 0.3});
  cluster.simulator().RunFor(1min);
  EXPECT_THAT(cluster.ListProblems(),
              Contains(HasSubstr("to or from clients on " + cluster.GetClientProcess(0).name())));
  EXPECT_EQ(cluster.CountTakeovers(), 0);
}

TEST_P(ServingTest, ClientsThatAreCutOffFromAllServersMoveNoShard) {
  LoadedCluster cluster(GetParam());
  for (const size_t index : {0, 1, 2}) cluster.network().Isolate(cluster.GetClientProcess(index));
  cluster.simulator().RunFor(6s);
  cluster.network().Heal();
  cluster.simulator().RunFor(20s);
  EXPECT_EQ(cluster.CountTakeovers(), 0);
  cluster.ExpectBoundedStalls();
}

TEST_P(ServingTest, PacketLossOfClientsMovesNoShard) {
  LoadedCluster cluster(GetParam(), /*server_count=*/5, /*client_count=*/8);
  for (size_t index = 0; index < cluster.clients().size(); ++index)
    cluster.network().SetLinkFaults(cluster.GetClientProcess(index), {.loss_probability = 0.2});
  cluster.simulator().RunFor(1min);
  EXPECT_EQ(cluster.CountTakeovers(), 0);
}

TEST_P(ServingTest, OverloadOfSomeServersCausesNoFailover) {
  LoadedCluster cluster(GetParam(), /*server_count=*/4);
  cluster.GetActiveServer(0).SetSchedulingDelay(100ms);
  cluster.GetActiveServer(1).SetSchedulingDelay(50ms);
  cluster.simulator().RunFor(1min);
  EXPECT_THAT(cluster.ListProblems(), testing::Not(Contains(HasSubstr("packet_loss"))));
  EXPECT_EQ(cluster.CountTakeovers(), 0);
}

TEST_P(ServingTest, CongestionOfAllLinksCausesNoFailover) {
  LoadedCluster cluster(GetParam());
  for (const SimulatedProcess* server : cluster.cluster().metadata_servers())
    cluster.network().SetLinkFaults(*server, {.max_extra_latency = 100ms});
  cluster.simulator().RunFor(1min);
  EXPECT_THAT(cluster.ListProblems(), Contains(HasSubstr("packet_loss")));
  EXPECT_EQ(cluster.CountTakeovers(), 0);
}

TEST_P(ServingTest, ShardLeavesAServerWhoseCheckpointStalls) {
  NamespaceFixture fixture({.shard_count = 1, .storage = {.quota_bytes = 64 * kMiB}}, {},
                           GetParam(),
                           /*client_count=*/1);
  fixture.ExpectSuccess({MakeFile("/file"), SetXattr("/file", "user.value", "")});
  SimulatedProcess& server = fixture.cluster().GetActiveServer(ShardId{0});
  // Too short for the disk's own limit, but a snapshot has several operations.
  server.disk().SetLatency({3900ms, 3900ms});
  const Duration start_time = fixture.simulator().elapsed();
  for (int count = 0; count < 2000; ++count)
    fixture.ExpectSuccess({SetXattr("/file", "user.value", fmt::format("{:10000}", count))});
  EXPECT_NE(&fixture.cluster().GetActiveServer(ShardId{0}), &server);
  EXPECT_LT(fixture.simulator().elapsed() - start_time, 2 * kMaxStall);
}

// The probes sample 6 of the 24 storage nodes, and accept two silent ones.
TEST_P(ServingTest, ShardLeavesASuccessorThatCannotReadItsJournal) {
  NamespaceFixture fixture({.shard_count = 1, .metadata_server_count = 4, .storage_node_count = 24},
                           {}, GetParam(), /*client_count=*/1);
  Simulator& simulator = fixture.simulator();
  std::optional<GroupId> journal_group_id;
  simulator.AddAuditObserver([&](const SimulatedProcess&, const AuditEvent& event) {
    if (event.type == AuditEventType::kAppendApplied && !journal_group_id)
      journal_group_id = event.group_id;
  });
  fixture.cluster().GetStandbyServer(ShardId{0}).Crash();
  fixture.ExpectSuccess({MakeFile("/before")});
  SimulatedProcess* first_successor = nullptr;
  simulator.AddTracePointObserver([&](SimulatedProcess& process, std::string_view name) {
    if (name != "shard.takeover_committed" || first_successor != nullptr) return;
    first_successor = &process;
    for (const NodeId node_id : fixture.cluster().map().FindGroup(*journal_group_id)->node_ids)
      simulator.network().Partition(process, fixture.cluster().GetProcess(node_id));
  });
  fixture.cluster().GetActiveServer(ShardId{0}).Crash();
  const Duration start_time = simulator.elapsed();
  fixture.ExpectSuccess({MakeFile("/after")});
  EXPECT_NE(&fixture.cluster().GetActiveServer(ShardId{0}), first_successor);
  EXPECT_LT(ToSeconds(simulator.elapsed() - start_time), ToSeconds(kMaxStall));
}

TEST_P(ServingTest, StatusNamesAStorageNodeThatOnlyClientsCannotReach) {
  LoadedCluster cluster(GetParam());
  SimulatedProcess& node = *cluster.cluster().nodes()[0];
  for (const size_t index : {0, 1, 2})
    cluster.network().Block(cluster.GetClientProcess(index), node);
  cluster.simulator().RunFor(kMaxStall);
  cluster.ExpectLastingProblem(
      fmt::format("server_unreachable: storage node {} does not answer clients on", node.name()),
      20s);
  EXPECT_TRUE(cluster.cluster().map().FindNodeByName(node.name())->is_up());
  EXPECT_EQ(cluster.CountTakeovers(), 0);
  cluster.ExpectBoundedStalls();
  cluster.network().Heal();
  cluster.ExpectRecovery();
}

TEST_P(ServingTest, StatusNamesTheSlowDiskOfAMetadataServer) {
  for (const Duration latency : {100ms, 3000ms}) {
    LoadedCluster cluster(GetParam());
    SimulatedProcess& server = cluster.GetActiveServer();
    server.disk().SetLatency({latency, latency});
    cluster.simulator().RunFor(25s);
    cluster.ExpectLastingProblem("disk_slow: metadata server " + server.name(), 15s);
    cluster.ExpectBoundedStalls();
    server.disk().SetLatency({1ms, 1ms});
    cluster.simulator().RunFor(5s);
    cluster.ExpectRecovery();
  }
}

TEST_P(ServingTest, StatusNamesRecurringOutagesTowardsClients) {
  for (const Duration period : {4s, 10s}) {
    LoadedCluster cluster(GetParam());
    SimulatedProcess& server = cluster.GetActiveServer();
    cluster.ExpectRecurringProblem(
        server.name() + " does not answer clients on", period, [&](bool is_failed) {
          if (!is_failed) return cluster.network().Heal();
          for (const size_t index : {0, 1, 2})
            cluster.network().Block(cluster.GetClientProcess(index), server);
        });
  }
}

TEST_P(ServingTest, StatusNamesRecurringOutagesBetweenServers) {
  LoadedCluster cluster(GetParam());
  SimulatedProcess& server = cluster.GetActiveServer();
  cluster.ExpectRecurringProblem(server.name() + " is cut off from", 6s, [&](bool is_failed) {
    if (!is_failed) return cluster.network().Heal();
    for (const SimulatedProcess* peer : cluster.cluster().metadata_servers()) {
      if (peer != &server) cluster.network().Block(*peer, server);
    }
  });
}

TEST_P(ServingTest, StatusNamesRecurringPausesOfAStorageNode) {
  LoadedCluster cluster(GetParam());
  SimulatedProcess& node = *cluster.cluster().nodes()[0];
  cluster.ExpectRecurringProblem(node.name() + " misses heartbeats", 6s,
                                 [&](bool is_failed) { is_failed ? node.Pause() : node.Resume(); });
}

TEST_P(ServingTest, ShardLeavesAServerThatIsCutOffFromOnlyTheMapLeader) {
  LoadedCluster cluster(GetParam());
  SimulatedProcess& server = cluster.GetActiveServer();
  const SimulatedProcess* const leader = cluster.cluster().leader();
  cluster.network().Partition(server, *leader);
  cluster.simulator().RunFor(5s);
  cluster.ExpectLastingProblem(server.name() + " is cut off from the map leader", 5s);
  EXPECT_NE(&cluster.GetActiveServer(), &server);
  cluster.ExpectLastingExclusion(server, "server_unreachable");
  EXPECT_EQ(cluster.cluster().leader(), leader);
  cluster.ExpectBoundedStalls();
  cluster.network().Heal();
  cluster.ExpectRecovery();
}

// The file system clients all have one host, whose reports would count without a second one.
TEST_P(ServingTest, ConsumersOfOneHostReachASilentServerThroughAnotherAndMoveNoShard) {
  LoadedCluster cluster(GetParam(), /*server_count=*/5, /*client_count=*/1);
  Simulator& simulator = cluster.simulator();
  SimulatedProcess& server = cluster.GetActiveServer();
  SimulatedProcess& host = simulator.AddProcess("consumer-host");
  cluster.network().Partition(host, server);
  const auto run_consumer = [&]() -> Task<> {
    ConnectionPool pool(host, MapServiceFixture::GetKeyring(Role::kConsumer));
    const auto feed = co_await FeedClient::Connect(pool, cluster.cluster().addresses());
    CO_ASSERT_OK(feed);
    for (int count = 0; count < 20; ++count) {
      const Duration start_time = simulator.elapsed();
      CO_ASSERT_OK(co_await (*feed)->GetStatus());
      EXPECT_LT(ToSeconds(simulator.elapsed() - start_time), 6);
      co_await host.Sleep(1s);
    }
  };
  TaskScope consumers;
  for (int count = 0; count < 2; ++count) consumers.Spawn(run_consumer());
  simulator.RunFor(kMaxStall);
  EXPECT_THAT(cluster.ListProblems(),
              Contains(HasSubstr(server.name() + " does not answer clients on consumer-host")));
  simulator.Run(consumers.Join());
  EXPECT_EQ(cluster.CountTakeovers(), 0);
}

TEST_P(ServingTest, CommandWithALongCallReachesASilentServerThroughAnother) {
  NamespaceFixture fixture(/*shard_count=*/2, GetParam());
  Simulator& simulator = fixture.simulator();
  SimulatedProcess& host = simulator.AddProcess("command-host");
  simulator.network().Partition(host, fixture.cluster().GetActiveServer(ShardId{0}));
  simulator.Run([&]() -> Task<> {
    ConnectionPool pool(host, MapServiceFixture::GetKeyring(Role::kAdmin));
    const RpcClient rpc(pool);
    MapFollower follower(rpc, {.source_addresses = fixture.cluster().addresses()});
    SilenceReporter reporter(rpc, follower);
    const pb::GetFeedStatusRequest request;
    EXPECT_OK(co_await CallShard(rpc, follower, ShardId{0}, kGetFeedStatus, request,
                                 {.timeout = 6s, .hold_duration = 1min}));
  });
}

INSTANTIATE_TEST_SUITE_P(Seeds, ServingTest,
                         testing::ValuesIn(GetTestSeeds(/*default_seed_count=*/1)));

TEST(NewMapLeaderTest, ReturnsNoRoleToAServerThatClientsCannotReach) {
  for (const uint64_t seed : GetTestSeeds(/*default_seed_count=*/3)) {
    LoadedCluster cluster(seed, /*server_count=*/4);
    SimulatedProcess& server = cluster.GetActiveServer();
    for (const size_t index : {0, 1})
      cluster.network().Partition(cluster.GetClientProcess(index), server);
    cluster.simulator().RunFor(kMaxStall);
    const uint64_t takeover_count = cluster.CountTakeovers();
    // The servers that hold the clients' reports reach the new leader last.
    for (const SimulatedProcess* other : cluster.cluster().metadata_servers()) {
      if (other != &server) cluster.network().SetLinkFaults(*other, {.max_extra_latency = 40ms});
    }
    for (int count = 0; count < 4; ++count) {
      cluster.cluster().leader()->Restart();
      EXPECT_FALSE(
          cluster.simulator().RunUntil([&] { return cluster.CountRoles(server) > 0; }, 8s));
    }
    EXPECT_EQ(cluster.CountTakeovers(), takeover_count);
  }
}

struct ProbeTraffic {
  double probe_count = 0;
  double byte_count = 0;
};

// Returns what each of 300 clients sends in 40 s, while all their calls to one server are late.
ProbeTraffic MeasureProbeTraffic(Duration scheduling_delay, bool should_measure_loss) {
  constexpr size_t kClientCount = 300;
  NamespaceFixture fixture({.shard_count = 1}, {}, /*seed=*/1, /*client_count=*/1);
  Simulator& simulator = fixture.simulator();
  // The map does not change, so the server stays active at any delay.
  MapFollower& follower = fixture.clients()[0]->map_follower();
  follower.SetSuspended(true);
  const auto run_client = [&](SimulatedProcess& process, InstanceId instance_id) -> Task<> {
    ConnectionPool pool(process, MapServiceFixture::GetKeyring(Role::kClient));
    const RpcClient rpc(pool,
                        MapServiceFixture::GetKeyring().IssueIdentity(Role::kClient, instance_id));
    SilenceReporter silence_reporter(rpc, follower);
    LossReporter loss_reporter(rpc, follower.map(), silence_reporter);
    for (int count = 0; count < 80; ++count) {
      const TimePoint start_time = process.GetTime();
      co_await process.Sleep(500ms);
      silence_reporter.CheckShard(ShardId{0});
      if (should_measure_loss) loss_reporter.RecordCall(ShardId{0}, start_time);
    }
  };
  fixture.cluster().GetActiveServer(ShardId{0}).SetSchedulingDelay(scheduling_delay);
  std::vector<SimulatedProcess*> processes;
  TaskScope clients;
  for (size_t index = 0; index < kClientCount; ++index) {
    processes.push_back(&simulator.AddProcess(fmt::format("host-{}", index)));
    clients.Spawn(run_client(*processes.back(), InstanceId{100'000 + index}));
  }
  simulator.Run(clients.Join());
  EXPECT_EQ(simulator.GetTracePointCount("client.calls_relayed"), 0);
  double byte_count = 0;
  for (const SimulatedProcess* process : processes)
    byte_count += static_cast<double>(simulator.network().GetSentByteCount(*process));
  return {.probe_count =
              static_cast<double>(simulator.GetTracePointCount("map.client_probe_received")) /
              kClientCount,
          .byte_count = byte_count / kClientCount};
}

TEST(SlowServerTest, ProbeTrafficIsBounded) {
  for (const Duration scheduling_delay : {0ms, 300ms, 1200ms}) {
    const ProbeTraffic traffic =
        MeasureProbeTraffic(scheduling_delay, /*should_measure_loss=*/true);
    RecordProperty(
        fmt::format("delay_{}_ms", scheduling_delay / 1ms),
        fmt::format("probes={:.1f} bytes={:.0f}", traffic.probe_count, traffic.byte_count));
    EXPECT_GT(traffic.probe_count, 1);
    EXPECT_LT(traffic.probe_count, 20);
    EXPECT_LT(traffic.byte_count, 30'000);
  }
}

TEST(SlowServerTest, SlowerServerGetsFewerSilenceProbes) {
  const double fast_count = MeasureProbeTraffic(0ms, /*should_measure_loss=*/false).probe_count;
  const double slow_count = MeasureProbeTraffic(1200ms, /*should_measure_loss=*/false).probe_count;
  RecordProperty("probe_counts", fmt::format("fast={:.1f} slow={:.1f}", fast_count, slow_count));
  EXPECT_LT(slow_count, fast_count);
}

// Returns what the complaints of `client_count` clients add to a heartbeat.
size_t MeasureComplaintReportSize(size_t client_count) {
  Simulator simulator;
  SimulatedCluster cluster(simulator);
  RpcServer server(simulator.driver(), MapServiceFixture::GetKeyring());
  ComplaintCollector collector(simulator.driver(), cluster.map(), server);
  const Address address = server.Listen(simulator.driver().GetAddress(1)).value();
  pb::ReportSilentServerRequest request;
  request.set_server_name("metadata-1");
  const Keyring keyring = MapServiceFixture::GetKeyring(Role::kClient);
  std::deque<ConnectionPool> pools;
  for (size_t index = 0; index < client_count; ++index) {
    const RpcClient rpc(
        pools.emplace_back(simulator.AddProcess(fmt::format("host-{:04}", index)), keyring),
        MapServiceFixture::GetKeyring().IssueIdentity(Role::kClient, InstanceId{100'000 + index}));
    EXPECT_OK(simulator.Run(rpc.Call(kReportSilentServer, address, request)));
  }
  pb::ReachabilityReport report;
  collector.FillReport(report);
  EXPECT_EQ(report.complaints_size(), 2);
  return report.ByteSizeLong();
}

TEST(ComplaintCollectorTest, ReportSizeIsIndependentOfTheClientCount) {
  EXPECT_EQ(MeasureComplaintReportSize(/*client_count=*/500),
            MeasureComplaintReportSize(/*client_count=*/2));
}

}  // namespace
}  // namespace epochfs
