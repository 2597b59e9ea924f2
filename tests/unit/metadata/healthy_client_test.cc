// Faults of the servers and congestion delay a release, but evict no client.
#include "protocol/limits.h"
#include "protocol/quota_methods.h"
#include "support/namespace_fixture.h"
#include "unit/metadata/single_shard_fixture.h"

namespace epochfs {
namespace {

class HealthyClientTest : public SingleShardFixture {
 protected:
  void ExpectNoEviction() {
    simulator.RunFor(30s);
    EXPECT_FALSE(IsBlocklisted(holder_id));
  }

  // The holder's requests arrive, but their responses do not.
  void BlockResponses() {
    simulator.network().Block(cluster.GetActiveServer(ShardId{0}),
                              cluster.GetClientProcess(holder));
  }

  // Returns the nodes that store `file`.
  auto GetReplicas(FileHandle file) {
    return cluster.GetMembers(GroupId{RunTask(holder.ListExtents(file))->at(0).group_id()});
  }

  Client& holder = cluster.AddClient();
  Client& other = cluster.AddClient();
  const InstanceId holder_id = holder.instance_id();
};

TEST_F(HealthyClientTest, DelayedRevocationEndsOnlyTheCacheGrants) {
  ASSERT_OK(RunTask(WriteFile(other, "/a", "first")));
  ASSERT_OK(RunTask(WriteFile(other, "/unlinked", "open")));
  simulator.RunFor(5s);
  ASSERT_OK_AND_ASSIGN(const FileHandle file, RunTask(OpenFileHandle(holder, "/a", O_RDONLY)));
  ASSERT_OK_AND_ASSIGN(const FileHandle unlinked_file,
                       RunTask(OpenFileHandle(holder, "/unlinked", O_RDONLY)));
  ASSERT_EQ(RunTask(ReadFile(holder, file)), "first");
  BlockResponses();
  ASSERT_OK(simulator.Run(WriteFile(other, "/a", "later"), 15s));
  const auto read = StartTask(ReadFile(holder, file));
  ASSERT_OK(simulator.Run(UnlinkPath(other, "/unlinked"), 1s));
  simulator.RunFor(15s);

  simulator.network().Heal();
  EXPECT_EQ(WaitForResult(read), "later");
  EXPECT_EQ(RunTask(ReadFile(holder, unlinked_file)), "open");
  ExpectNoEviction();
}

TEST_F(HealthyClientTest, DelayedRevocationOfAStreamEvictsNobody) {
  ASSERT_OK(WriteWithoutClosing(holder, "a", "first"));
  BlockResponses();
  const auto read = StartTask(ReadFile(other, "/a"));
  simulator.RunFor(25s);
  simulator.network().Heal();
  EXPECT_EQ(WaitForResult(read), "first");
  ExpectNoEviction();
}

TEST_F(HealthyClientTest, WaitingRequestDoesNotExhaustTheRequestWindow) {
  ASSERT_OK(WriteWithoutClosing(holder, "a", "content"));
  ASSERT_OK(WriteWithoutClosing(other, "b", "content"));
  const InodeId inode_id{RunTask(StatPath(other, "/b"))->inode()};
  // The truncation waits for the other client's stream.
  simulator.network().Block(cluster.GetActiveServer(ShardId{0}), cluster.GetClientProcess(other));
  pb::AttributeChanges changes;
  changes.set_size(0);
  const auto truncation = StartTask(holder.SetAttributes(GetSuperuser(), inode_id, changes));
  simulator.RunFor(100ms);
  TaskScope requests;
  uint64_t request_count = 0;
  for (int index = 0; index < 512; ++index) {
    requests.Spawn([&]() -> Task<> {
      while (request_count++ < kRequestWindowSize) {
        const std::string name = std::to_string(request_count);
        EXPECT_ERROR(co_await holder.Unlink(GetSuperuser(), kRootInodeId, name),
                     ErrorCode::kNotFound);
      }
    });
  }
  RunTask(requests.Join());
  EXPECT_EQ(RunTask(ReadFile(cluster.AddClient(), "/a")), "content");
  EXPECT_FALSE(truncation->has_value());

  // The result of the old request must still be replayed.
  simulator.network().Heal();
  BlockResponses();
  simulator.RunFor(3s);
  FailOver();
  simulator.network().Heal();
  EXPECT_OK(WaitForResult(truncation));
  EXPECT_GT(simulator.GetTracePointCount("request.replayed"), 0);
  ExpectNoEviction();
}

TEST_F(HealthyClientTest, ClientThatNeverGetsAResponseIsEvictedAfterTheLongerTimeout) {
  RawSession& writer = AddRawSession();
  ASSERT_OK(CreateWithStream(writer, "a"));
  const auto read = StartTask(ReadFile(other, "/a"));
  for (int second = 0; second < 80 && !read->has_value(); ++second) {
    std::ignore = writer.Call(methods::kReleaseGrants, pb::EmptyRequest());
    simulator.RunFor(1s);
  }
  EXPECT_TRUE(read->has_value());
  EXPECT_TRUE(IsBlocklisted(writer.instance_id()));
}

TEST_F(HealthyClientTest, PageReadDuringAnOutageOfItsGroupEvictsNobody) {
  ASSERT_OK(RunTask(WriteFile(other, "/a", "first")));
  ASSERT_OK_AND_ASSIGN(const FileHandle file, RunTask(OpenFileHandle(holder, "/a", O_RDWR)));
  const auto replicas = GetReplicas(file);
  for (int index = 0; index < 3; ++index) cluster.AddNode({});
  simulator.RunFor(30s);
  // Like a kernel, the handler waits for the read of a page.
  holder.SetPageReleaseHandler(
      [&](InodeId) -> Task<> { EXPECT_EQ(co_await ReadFile(holder, file), "first"); });
  for (SimulatedProcess* node : replicas) node->Crash();
  simulator.RunFor(10s);
  ASSERT_OK(RunTask(holder.AcquirePageGrant(file)));
  const auto read = StartTask(ReadFile(other, "/a"));
  simulator.RunFor(90s);
  for (SimulatedProcess* node : replicas) node->Restart();
  EXPECT_EQ(WaitForResult(read), "first");
  ExpectNoEviction();
}

TEST_F(HealthyClientTest, StorageOutageThatTheMapDoesNotShowEvictsNobody) {
  // The journal moves to other nodes, so the shard's own clock keeps running.
  const std::vector<SimulatedProcess*> data_nodes = cluster.nodes();
  for (int index = 0; index < 5; ++index)
    cluster.AddNode({.quota_bytes = 64 * kMiB, .device_class = "ssd"});
  simulator.RunFor(30s);
  FailOver();
  ASSERT_OK_AND_ASSIGN(const FileHandle file, WriteWithoutClosing(holder, "a", "first"));
  cluster.etcd().SetAvailable(false);
  for (SimulatedProcess* node : data_nodes) node->Crash();
  const auto write = StartTask(holder.Write(file, 0, Bytes::Copy("later")));
  const auto read = StartTask(ReadFile(other, "/a"));
  simulator.RunFor(90s);
  cluster.etcd().SetAvailable(true);
  simulator.RunFor(20s);
  for (SimulatedProcess* node : data_nodes) node->Restart();
  EXPECT_OK(WaitForResult(write));
  EXPECT_EQ(WaitForResult(read), "later");
  ExpectNoEviction();
}

TEST(HealthyWriterTest, WaitForAQuotaDuringAnOutageOfOtherShardsEvictsNobody) {
  NamespaceFixture fixture(/*shard_count=*/3);
  Simulator& simulator = fixture.simulator();
  SimulatedCluster& cluster = fixture.cluster();
  pb::SetQuotaRequest quota;
  quota.set_quota_id(ToInteger(kRootInodeId));
  quota.set_byte_limit(4 * kMiB);
  ConnectionPool pool(simulator.driver(), MapServiceFixture::GetKeyring(Role::kAdmin));
  const RpcClient rpc(pool);
  ASSERT_OK(
      simulator.Run(CallShard(rpc, cluster.follower(), kQuotaAuthorityShard, kSetQuota, quota)));
  simulator.RunFor(10s);
  Client& writer = cluster.AddClient();
  ASSERT_OK_AND_ASSIGN(const FileHandle file,
                       simulator.Run(OpenFileHandle(writer, "/file", O_RDWR | O_CREAT)));
  // With every server cut off from the others, none is at fault, so there is no failover.
  for (const SimulatedProcess* first : cluster.metadata_servers()) {
    for (const SimulatedProcess* second : cluster.metadata_servers()) {
      if (first != second) simulator.network().Block(*first, *second);
    }
  }
  simulator.Run([&]() -> Task<> {
    TaskScope calls;
    calls.Spawn([&]() -> Task<> {
      EXPECT_OK(co_await writer.Write(file, 0, Bytes::Copy(std::string(3 * kMiB, 'x'))));
    });
    co_await simulator.driver().Sleep(1s);
    calls.Spawn([&]() -> Task<> { EXPECT_OK(co_await StatPath(fixture.DrawClient(), "/file")); });
    co_await simulator.driver().Sleep(90s);
    EXPECT_FALSE(calls.empty());
    simulator.network().Heal();
    co_await calls.Join();
  });
  EXPECT_EQ(simulator.GetTracePointCount("client.evicted"), 0U);
}

}  // namespace
}  // namespace epochfs
