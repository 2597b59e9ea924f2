// RENAME_EXCHANGE. random_operations_test.cc compares it with a model.
#include "support/client_files.h"
#include "support/quota_admin.h"
#include "support/snapshot_admin.h"

namespace epochfs {
namespace {

PathOperation ExchangePaths(std::string path, std::string other_path) {
  return RenamePath(std::move(path), std::move(other_path), RENAME_EXCHANGE);
}

TEST(ExchangeTest, NeedsTheRightsToRemoveBothNamesAndToMoveBothDirectories) {
  NamespaceFixture fixture(/*shard_count=*/4);
  Credentials user;
  user.set_uid(1000);
  fixture.ExpectSuccess({MakeDirectory("/a/sticky", 01777), MakeFile("/a/sticky/foreign"),
                         MakeDirectory("/a/read_only", 0755), MakeFile("/a/read_only/file"),
                         MakeDirectory("/b/read_only", 0755)});
  fixture.ExpectSuccess({MakeFile("/a/sticky/own"), MakeFile("/b/own")}, user);
  for (const auto& [path, expected_errno] : {std::pair{"/a/sticky/foreign", EPERM},
                                             {"/a/read_only/file", EACCES},
                                             {"/a/read_only", EACCES},
                                             {"/b/read_only", 0},
                                             {"/a/sticky/own", 0}}) {
    EXPECT_EQ(fixture.Execute(ExchangePaths(path, "/b/own"), user), expected_errno) << path;
    EXPECT_EQ(fixture.Execute(ExchangePaths("/b/own", path), user), expected_errno) << path;
  }
  fixture.ExpectConsistency();
}

TEST(ExchangeTest, StaysWithinOneQuota) {
  NamespaceFixture fixture(/*shard_count=*/4);
  fixture.ExpectSuccess({MakeFile("/a/file"), MakeDirectory("/a/nested"), MakeFile("/b/file"),
                         MakeDirectory("/a/directory"), MakeFile("/a/directory/file")});
  SetQuota(fixture, "/a", kNoQuotaLimit, /*file_limit=*/4);
  SetQuota(fixture, "/a/nested", kNoQuotaLimit, /*file_limit=*/1);
  EXPECT_EQ(fixture.Execute(ExchangePaths("/a/file", "/b/file")), EXDEV);
  EXPECT_EQ(fixture.Execute(ExchangePaths("/b/file", "/a/nested")), EXDEV);
  fixture.ExpectSuccess({ExchangePaths("/a/directory/file", "/a/nested"), MakeFile("/c/file")});
  fixture.ExpectSuccess({ExchangePaths("/a", "/c")});
  EXPECT_EQ(fixture.Execute(MakeFile("/c/new")), EDQUOT);
  fixture.ExpectSuccess({MakeFile("/a/new")});
}

TEST(ExchangeTest, FailsWithEinvalBeforeTheUpgrade) {
  NamespaceFixture fixture({.map = {.feature_level = FeatureLevel::kLevel1}}, {}, /*seed=*/1,
                           /*client_count=*/1);
  const InodeId inode_id = fixture.GetInodeId("/a");
  EXPECT_EQ(fixture.Execute(ExchangePaths("/a", "/b")), EINVAL);
  UpgradeCluster(fixture);
  fixture.simulator().RunFor(1s);
  fixture.ExpectSuccess({ExchangePaths("/a", "/b")});
  EXPECT_EQ(fixture.GetInodeId("/b"), inode_id);
}

TEST(ExchangeTest, ReplayedResponseHasNoGrantOfThePreviousServer) {
  NamespaceFixture fixture(/*shard_count=*/1);
  Simulator& simulator = fixture.simulator();
  Client& exchanger = *fixture.clients()[0];
  fixture.ExpectSuccess({MakeFile("/a/first"), MakeFile("/a/second")});
  simulator.RunFor(10s);
  SimulatedProcess& server = fixture.cluster().GetActiveServer(ShardId{0});
  simulator.AddTracePointObserver([&](SimulatedProcess& process, std::string_view name) {
    if (name == "shard.batch_acknowledged" && &process == &server) process.Crash();
  });
  ASSERT_OK(simulator.Run(ExecuteOperation(exchanger, {}, ExchangePaths("/a/first", "/a/second"))));
  EXPECT_EQ(simulator.GetTracePointCount("request.replayed"), 1U);
  ASSERT_OK(simulator.Run(
      ExecuteOperation(*fixture.clients()[1], {}, RenamePath("/a/first", "/a/third"))));
  EXPECT_TRUE(
      HasErrorCode(simulator.Run(ResolveNode(exchanger, {}, "/a/first")), ErrorCode::kNotFound));
}

Task<> ExpectBothNames(Client& client, std::string root, bool is_atomic) {
  CO_ASSERT_OK_AND_ASSIGN(const auto first, co_await ResolveNode(client, {}, root + "/a/name"));
  CO_ASSERT_OK_AND_ASSIGN(const auto second, co_await ResolveNode(client, {}, root + "/b/name"));
  if (is_atomic) EXPECT_NE(first.node.inode, second.node.inode);
  CO_ASSERT_OK_AND_ASSIGN(const auto names, co_await ListNames(client, "/b"));
  EXPECT_EQ(names, std::vector<std::string>{"name"});
}

TEST(ExchangeTest, BothNamesExistForEveryObserverDespiteFaults) {
  for (const uint64_t seed : GetTestSeeds(3)) {
    NamespaceFixture fixture(/*shard_count=*/4, seed, /*client_count=*/3);
    Simulator& simulator = fixture.simulator();
    SnapshotAdmin admin(fixture.cluster());
    fixture.ExpectSuccess({MakeFile("/c/name"), RenamePath("/c/name", "/a/name"),
                           MakeDirectory("/b/name"), MakeFile("/b/name/child")});
    const InodeId file_id = fixture.GetInodeId("/a/name");
    Event stopped;
    int exchange_count = 0;
    const auto exchange_names = [&](PathOperation operation) -> Task<> {
      for (; !stopped.is_set(); ++exchange_count) {
        CO_ASSERT_OK(co_await ExecuteOperation(fixture.DrawClient(), {}, operation));
        co_await simulator.driver().Sleep(simulator.random().DrawDuration({0ms, 100ms}));
      }
    };
    TaskScope workers;
    workers.Spawn(exchange_names(ExchangePaths("/a/name", "/b/name")));
    workers.Spawn(exchange_names(ExchangePaths("/b/name", "/a/name")));
    workers.Spawn([&]() -> Task<> {
      while (!stopped.is_set()) {
        co_await ExpectBothNames(fixture.DrawClient(), "", /*is_atomic=*/false);
        co_await simulator.driver().Sleep(10ms);
      }
    });
    for (int index = 0; index < 6; ++index) {
      fixture.InjectRandomFault();
      ASSERT_OK(simulator.Run(admin.CreateSnapshot(std::to_string(index))));
      simulator.Run(ExpectBothNames(fixture.DrawClient(), fmt::format("/.snapshots/{}", index),
                                    /*is_atomic=*/true));
    }
    stopped.Set();
    simulator.Run(workers.Join());
    EXPECT_GT(exchange_count, 20);
    EXPECT_EQ(fixture.GetInodeId(exchange_count % 2 == 0 ? "/a/name" : "/b/name"), file_id);
    fixture.ExpectConsistency();
  }
}

}  // namespace
}  // namespace epochfs
