// The load that clients put on a shard whose responses are delayed by seconds.
#include "base/metrics.h"
#include "client/paths.h"
#include "support/namespace_fixture.h"

namespace epochfs {
namespace {

constexpr const char* kPath = "/a/job/output";

class OverloadTest : public testing::Test {
 protected:
  OverloadTest() { fixture_.ExpectSuccess({MakeDirectory("/a/job"), MakeFile(kPath)}); }

  static double GetQueryCount() { return GetMetricTotals()["epochfs_metadata_queries_total"]; }

  Task<> WalkPath() { EXPECT_OK(co_await ResolvePath(client_, {}, kPath)); }

  // Starts 10 path walks a second, whether or not the earlier ones have ended.
  Task<> WalkPaths(Duration duration) {
    TaskScope walks;
    for (Duration elapsed{}; elapsed < duration; elapsed += 100ms) {
      walks.Spawn(WalkPath());
      co_await simulator_.driver().Sleep(100ms);
    }
    co_await walks.Join();
  }

  // Delivers the shard's responses only every `interval`, as a TCP sender that backs off does.
  Task<> DelayResponses(Duration interval, int count) {
    const SimulatedProcess& server = fixture_.cluster().GetActiveServer(ShardId{0});
    const SimulatedProcess& host = fixture_.cluster().GetClientProcess(client_);
    for (int index = 0; index < count; ++index) {
      simulator_.network().Block(server, host);
      co_await simulator_.driver().Sleep(interval);
      simulator_.network().Unblock(server, host);
    }
  }

  NamespaceFixture fixture_{/*shard_count=*/1};
  Simulator& simulator_ = fixture_.simulator();
  Client& client_ = fixture_.cluster().AddClient();
};

TEST_F(OverloadTest, LapsedLeaseCausesNoQueriesAndNoEviction) {
  simulator_.Run(WalkPaths(5s));
  simulator_.Run([&]() -> Task<> {
    TaskScope load;
    load.Spawn(WalkPaths(350s));
    // From 7 s on, probes time out, and this fault lets no handshake finish.
    for (const Duration interval : {4s, 5s, 6s, 7s, 8s, 9s}) {
      const double initial_query_count = GetQueryCount();
      co_await DelayResponses(interval, /*count=*/8);
      EXPECT_EQ(GetQueryCount() - initial_query_count, 0) << "interval=" << interval / 1s;
    }
    const double initial_query_count = GetQueryCount();
    co_await DelayResponses(14s, /*count=*/1);  // Exceeds the lease and the eviction timeout.
    co_await load.Join();
    EXPECT_EQ(GetQueryCount() - initial_query_count, 0);
  });
  EXPECT_EQ(simulator_.GetTracePointCount("client.evicted"), 0);
}

// Unlike delayed responses, this silence requires new connections before the eviction timeout.
TEST(DeadConnectionTest, ClientReconnectsToEveryShardBeforeItsEviction) {
  for (const uint64_t seed : GetTestSeeds(20)) {
    NamespaceFixture fixture(/*shard_count=*/3, seed);
    Simulator& simulator = fixture.simulator();
    Client& client = fixture.cluster().AddClient();
    for (const char* path : {"/a/file", "/b/file", "/c/file"})
      ASSERT_OK(simulator.Run(ExecuteOperation(client, {}, MakeFile(path))));
    simulator.RunFor(simulator.random().DrawDuration({0s, 20s}));
    const SimulatedProcess& host = fixture.cluster().GetClientProcess(client);
    for (const SimulatedProcess* server : fixture.cluster().metadata_servers())
      simulator.network().BlockEstablishedConnections(host, *server);
    simulator.RunFor(30s);
    EXPECT_GE(simulator.GetTracePointCount("rpc.probe_timed_out"), 3);
    EXPECT_EQ(simulator.GetTracePointCount("session.lease_expired"), 0);
  }
}

// In most seeds the session is passive, so only a refused renewal reveals the revocation.
TEST(DeadConnectionTest, ClientReceivesARevocationBeforeItsEviction) {
  for (const uint64_t seed : GetTestSeeds(20)) {
    NamespaceFixture fixture(/*shard_count=*/3, seed);
    Simulator& simulator = fixture.simulator();
    SimulatedCluster& cluster = fixture.cluster();
    Client& client = cluster.AddClient();
    for (const char* path : {"/a/file", "/b/file", "/c/file", "/a/revoked"}) {
      ASSERT_OK(simulator.Run(ExecuteOperation(client, {}, MakeFile(path))));
      simulator.RunFor(simulator.random().DrawDuration({0s, 5s}));
    }
    simulator.network().BlockEstablishedConnections(
        cluster.GetClientProcess(client),
        cluster.GetActiveServer(GetShard(fixture.GetInodeId("/a"))));
    fixture.ExpectSuccess({UnlinkPath("/a/revoked")});
    simulator.RunFor(30s);
    EXPECT_EQ(simulator.GetTracePointCount("client.evicted"), 0);
  }
}

TEST_F(OverloadTest, DelayedPollRenewsTheLease) {
  simulator_.Run(WalkPaths(5s));
  const double initial_query_count = GetQueryCount();
  simulator_.network().SetLinkFaults(fixture_.cluster().GetClientProcess(client_),
                                     {.max_extra_latency = 3500ms});
  simulator_.Run(WalkPaths(120s));
  EXPECT_EQ(GetQueryCount() - initial_query_count, 0);
  EXPECT_EQ(simulator_.GetTracePointCount("client.evicted"), 0);
}

TEST_F(OverloadTest, LookupThatWaitsForTheLeaseSeesAChangeDuringTheLapse) {
  simulator_.Run([&]() -> Task<> {
    co_await WalkPath();
    TaskScope fault;
    fault.Spawn(DelayResponses(35s, /*count=*/1));
    CO_ASSERT_OK(co_await ExecuteOperation(fixture_.DrawClient(), {}, UnlinkPath(kPath)));
    EXPECT_FALSE(co_await ResolvePath(client_, {}, kPath));
    co_await fault.Join();
  });
}

TEST_F(OverloadTest, ConcurrentColdWalksShareTheirLookups) {
  simulator_.RunFor(5s);
  const double initial_query_count = GetQueryCount();
  simulator_.Run([&]() -> Task<> {
    TaskScope walks;
    for (int index = 0; index < 50; ++index) walks.Spawn(WalkPath());
    co_await walks.Join();
  });
  EXPECT_LE(GetQueryCount() - initial_query_count, 4);
}

}  // namespace
}  // namespace epochfs
