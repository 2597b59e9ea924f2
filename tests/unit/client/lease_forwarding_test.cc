// A client with a session on every shard, of which one forwards the renewals of the others.
#include "base/metrics.h"
#include "client/paths.h"
#include "support/namespace_fixture.h"

namespace epochfs {
namespace {

constexpr uint32_t kShardCount = 4;

// The parameter is the directory whose shard gets the fault, so one case has the home session.
class LeaseForwardingTest : public testing::TestWithParam<std::string> {
 protected:
  LeaseForwardingTest() {
    for (const std::string& path : paths_) fixture_.ExpectSuccess({MakeFile(path)});
    WalkPaths(10s);
  }

  static double GetQueryCount() { return GetMetricTotals()["epochfs_metadata_queries_total"]; }

  void WalkPaths(Duration duration) {
    for (Duration elapsed{}; elapsed < duration; elapsed += 500ms) {
      for (const std::string& path : paths_)
        EXPECT_OK(simulator_.Run(ResolvePath(client_, {}, path)));
      simulator_.RunFor(500ms);
    }
  }

  const std::vector<std::string> paths_ = {"/a/file", "/b/file", "/c/file", "/d/file"};
  const std::string path_ = GetParam() + "/file";
  NamespaceFixture fixture_{kShardCount};
  Simulator& simulator_ = fixture_.simulator();
  Client& client_ = fixture_.cluster().AddClient();
  SimulatedProcess& host_ = fixture_.cluster().GetClientProcess(client_);
  SimulatedProcess& server_ =
      fixture_.cluster().GetActiveServer(GetShard(fixture_.GetInodeId(GetParam())));
};

INSTANTIATE_TEST_SUITE_P(EachShard, LeaseForwardingTest, testing::Values("/a", "/b", "/c", "/d"));

TEST_P(LeaseForwardingTest, PollsOfOneSessionKeepEveryCacheUsableAlsoAfterAFailover) {
  server_.Crash();
  WalkPaths(20s);
  const uint64_t initial_write_count = simulator_.network().GetWriteCount(host_);
  const double initial_query_count = GetQueryCount();
  WalkPaths(300s);
  EXPECT_EQ(GetQueryCount(), initial_query_count);
  // Each session that is not passive sends 120 polls.
  EXPECT_LT(simulator_.network().GetWriteCount(host_) - initial_write_count, 160);
  EXPECT_EQ(simulator_.GetTracePointCount("client.evicted"), 0);
}

TEST_P(LeaseForwardingTest, ClientThatCannotReachOneShardLosesItsLeaseThere) {
  simulator_.network().Partition(host_, server_);
  const Duration start_time = simulator_.elapsed();
  fixture_.ExpectSuccess({UnlinkPath(path_)});
  EXPECT_LT(simulator_.elapsed() - start_time, 15s);
  simulator_.network().Heal();
  EXPECT_FALSE(simulator_.Run(ResolvePath(client_, {}, path_)));
}

TEST_P(LeaseForwardingTest, IsolatedClientStopsUsingItsCacheBeforeAChange) {
  simulator_.network().Isolate(host_);
  const Duration start_time = simulator_.elapsed();
  fixture_.ExpectSuccess({UnlinkPath(path_)});
  EXPECT_LT(simulator_.elapsed() - start_time, 15s);
  simulator_.network().Heal();
  EXPECT_FALSE(simulator_.Run(ResolvePath(client_, {}, path_)));
}

TEST_P(LeaseForwardingTest, PartitionBetweenShardsEndsNoLease) {
  fixture_.cluster().etcd().SetAvailable(false);  // Otherwise a failover would end the partition.
  for (const SimulatedProcess* peer : fixture_.cluster().metadata_servers()) {
    if (peer != &server_) simulator_.network().Partition(server_, *peer);
  }
  const double initial_query_count = GetQueryCount();
  WalkPaths(60s);
  EXPECT_EQ(GetQueryCount(), initial_query_count);
  EXPECT_EQ(simulator_.GetTracePointCount("session.lease_expired"), 0);
}

TEST_P(LeaseForwardingTest, ClientSurvivesAPauseOfNineSeconds) {
  for (Duration offset{}; offset < 2500ms; offset += 500ms) {
    WalkPaths(10s + offset);
    host_.Pause();
    simulator_.RunFor(9s);
    host_.Resume();
  }
  WalkPaths(10s);
  EXPECT_EQ(simulator_.GetTracePointCount("session.lease_expired"), 0);
}

}  // namespace
}  // namespace epochfs
