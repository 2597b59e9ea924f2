// The shards' inode counts, and what statfs and a recount make of them and of the quotas.
#include "support/client_files.h"
#include "support/quota_admin.h"

namespace epochfs {
namespace {

constexpr Duration kCacheDuration = 3s;

SpaceUsage GetSpaceUsage(NamespaceFixture& fixture, const std::string& path) {
  const InodeId inode_id = fixture.GetInodeId(path);
  fixture.simulator().RunFor(kCacheDuration);
  return fixture.simulator().Run(fixture.DrawClient().GetSpaceUsage(inode_id)).value();
}

uint64_t GetInodeCount(NamespaceFixture& fixture) {
  const SpaceUsage usage = GetSpaceUsage(fixture, "/");
  return usage.total_file_count - usage.available_file_count;
}

// Makes and removes directories in /a until `stopped`. Most are on another shard than /a.
Task<> ChangeDirectories(NamespaceFixture& fixture, int worker_index, const Event& stopped) {
  for (int index = 0; !stopped.is_set(); ++index) {
    const std::string path = fmt::format("/a/{}-{}", worker_index, index);
    CO_ASSERT_OK(co_await ExecuteOperation(fixture.DrawClient(), {}, MakeDirectory(path)));
    if (index % 2 == 0)
      CO_ASSERT_OK(co_await ExecuteOperation(fixture.DrawClient(), {}, RemoveDirectory(path)));
  }
}

void WriteBytes(NamespaceFixture& fixture, const std::string& path, size_t size) {
  ASSERT_OK(fixture.simulator().Run(WriteFile(fixture.DrawClient(), path, std::string(size, 'x'))));
}

TEST(SpaceUsageTest, NearestQuotaGivesTheUsageAndEveryEnclosingOneALimit) {
  NamespaceFixture fixture(/*shard_count=*/3);
  fixture.ExpectSuccess({MakeDirectory("/a/inner"), MakeDirectory("/a/inner/directory")});
  SetQuota(fixture, "/a", /*byte_limit=*/10'000, /*file_limit=*/kNoQuotaLimit);
  SetQuota(fixture, "/a/inner", /*byte_limit=*/8000, /*file_limit=*/10);
  WriteBytes(fixture, "/a/inner/file", 1000);
  for (const char* path : {"/a/inner", "/a/inner/directory", "/a/inner/file"}) {
    const SpaceUsage usage = GetSpaceUsage(fixture, path);
    EXPECT_EQ(usage.total_bytes, 8000U) << path;
    EXPECT_EQ(usage.available_bytes, 7000U) << path;
    EXPECT_EQ(usage.total_file_count, 10U) << path;
    EXPECT_EQ(usage.available_file_count, 8U) << path;
  }
  WriteBytes(fixture, "/a/file", 5000);
  EXPECT_EQ(GetSpaceUsage(fixture, "/a/inner").available_bytes, 4000U);
  const SpaceUsage outer = GetSpaceUsage(fixture, "/a");
  EXPECT_EQ(outer.total_bytes, 10'000U);
  EXPECT_EQ(outer.total_file_count - outer.available_file_count, 4U);
  EXPECT_GT(GetSpaceUsage(fixture, "/b").available_bytes, kMiB);

  SetQuota(fixture, "/a", /*byte_limit=*/1, /*file_limit=*/kNoQuotaLimit);
  EXPECT_EQ(GetSpaceUsage(fixture, "/a/inner").available_bytes, 0U);
  SetQuota(fixture, "/a", kNoQuotaLimit, kNoQuotaLimit);
  EXPECT_GT(GetSpaceUsage(fixture, "/a").available_bytes, kMiB);
  EXPECT_EQ(GetSpaceUsage(fixture, "/a/inner").available_bytes, 7000U);
}

TEST(SpaceUsageTest, RemovedDirectoryWithAQuotaIsNotCounted) {
  NamespaceFixture fixture(/*shard_count=*/3);
  SetQuota(fixture, "/a", kNoQuotaLimit, /*file_limit=*/10);
  for (const char* path : {"/a/kept", "/a/removed", "/a/removed/nested"}) {
    fixture.ExpectSuccess({MakeDirectory(path)});
    SetQuota(fixture, path, kNoQuotaLimit, /*file_limit=*/5);
  }
  EXPECT_EQ(GetSpaceUsage(fixture, "/a").available_file_count, 7U);
  fixture.ExpectSuccess({RemoveDirectory("/a/removed/nested"), RemoveDirectory("/a/removed")});
  EXPECT_EQ(GetSpaceUsage(fixture, "/a").available_file_count, 9U);
}

TEST(SpaceUsageTest, UnlinkOnAnotherShardFreesTheQuotaThroughAFailover) {
  NamespaceFixture fixture(/*shard_count=*/4);
  SetQuota(fixture, "/", /*byte_limit=*/kMiB, kNoQuotaLimit);
  std::vector<std::string> directories = {"/a", "/b", "/c", "/d"};
  std::ranges::sort(directories, {},
                    [&](const std::string& path) { return GetShard(fixture.GetInodeId(path)); });
  Client& client = fixture.DrawClient();
  const std::string content(700'000, 'x');
  for (int round = 0; round < 4; ++round) {
    ASSERT_OK(fixture.simulator().Run(WriteFile(client, directories[1] + "/old", content)));
    ASSERT_OK(fixture.simulator().Run(
        RenamePath(client, directories[1] + "/old", directories[2] + "/old")));
    fixture.simulator().RunFor(kCacheDuration);
    SimulatedProcess& server = fixture.cluster().GetActiveServer(ShardId{1});
    ASSERT_OK(fixture.simulator().Run(UnlinkPath(client, directories[2] + "/old")));
    server.Crash();
    ASSERT_OK(fixture.simulator().Run(WriteFile(client, directories[3] + "/new", content)));
    ASSERT_OK(fixture.simulator().Run(UnlinkPath(client, directories[3] + "/new")));
    server.Restart();
    fixture.simulator().RunFor(1min);
  }
}

TEST(SpaceUsageTest, InodeCountEqualsAWalkAfterFailovers) {
  NamespaceFixture fixture(/*shard_count=*/3);
  for (int index = 0; index < 40; ++index) {
    const std::string path = fmt::format("/{}/{}", "abcd"[index % 4], index);
    fixture.ExpectSuccess({MakeDirectory(path), MakeFile(path + "/file")});
    if (index % 3 == 0) fixture.ExpectSuccess({RenamePath(path + "/file", "/a/replaced")});
    if (index % 10 == 0) fixture.InjectRandomFault();
  }
  fixture.simulator().RunFor(1min);
  EXPECT_EQ(GetInodeCount(fixture), fixture.TakeSnapshot().size());
}

TEST(SpaceUsageTest, UpgradeCountsTheInodesBesideChangesAndAFailover) {
  NamespaceFixture fixture({.shard_count = 2,
                            .metadata_server_count = 3,
                            .metadata = {.split = {.max_entry_count = 400}},
                            .map = {.feature_level = FeatureLevel::kLevel1}},
                           {}, /*seed=*/1, /*client_count=*/2);
  Simulator& simulator = fixture.simulator();
  for (int index = 0; index < 1200; ++index)
    fixture.ExpectSuccess({MakeFile(fmt::format("/a/{}", index))});
  SetQuota(fixture, "/a", kNoQuotaLimit, /*file_limit=*/100'000);
  EXPECT_EQ(GetSpaceUsage(fixture, "/").total_file_count, 0U);
  EXPECT_ERROR(CallAsAdmin(fixture, kRecountFiles), ErrorCode::kUnsupported);

  uint64_t page_count = 0;
  simulator.AddTracePointObserver([&](SimulatedProcess& process, std::string_view name) {
    if (name == "inode_count.page_counted" && ++page_count == 1) process.Crash();
  });
  Event stopped;
  TaskScope workers;
  for (int index = 0; index < 4; ++index) workers.Spawn(ChangeDirectories(fixture, index, stopped));
  workers.Spawn([&]() -> Task<> {
    CO_ASSERT_TRUE(co_await simulator.WaitUntil([&] { return page_count > 0; }));
    for (int index = 0; index < 1200; index += 7)
      CO_ASSERT_OK(co_await UnlinkPath(fixture.DrawClient(), fmt::format("/a/{}", index)));
  });
  UpgradeCluster(fixture);
  ASSERT_TRUE(simulator.RunUntil([&] { return page_count >= 5; }));
  stopped.Set();
  simulator.Run(workers.Join());
  simulator.RunFor(1min);
  EXPECT_GT(simulator.GetTracePointCount("split.finished"), 0U);
  EXPECT_EQ(GetInodeCount(fixture), fixture.TakeSnapshot().size());
  EXPECT_EQ(CallAsAdmin(fixture, kRecountFiles).value().corrections_size(), 0);
}

TEST(SpaceUsageTest, RecountBesideCreationsCorrectsNothing) {
  NamespaceFixture fixture(/*shard_count=*/3);
  fixture.ExpectSuccess({MakeDirectory("/a/inner"), MakeFile("/a/inner/file")});
  SetQuota(fixture, "/a", kNoQuotaLimit, /*file_limit=*/100'000);
  SetQuota(fixture, "/a/inner", kNoQuotaLimit, /*file_limit=*/10);
  Event stopped;
  TaskScope workers;
  for (int index = 0; index < 8; ++index) workers.Spawn(ChangeDirectories(fixture, index, stopped));
  for (int index = 0; index < 20; ++index) {
    fixture.simulator().RunFor(20ms);
    EXPECT_EQ(CallAsAdmin(fixture, kRecountFiles).value().corrections_size(), 0);
  }
  stopped.Set();
  fixture.simulator().Run(workers.Join());
  EXPECT_GT(fixture.simulator().GetTracePointCount("transaction.prepared"), 50U);
}

TEST(SpaceUsageTest, ShardThatIsDownCountsWithItsLastReport) {
  NamespaceFixture fixture(/*shard_count=*/2);
  const uint64_t inode_count = GetInodeCount(fixture);
  EXPECT_EQ(inode_count, 5U);
  for (SimulatedProcess* map_server : fixture.cluster().processes()) map_server->Crash();
  fixture.cluster().GetActiveServer(ShardId{1}).Crash();
  fixture.simulator().RunFor(kCacheDuration);
  const SpaceUsage usage = fixture.simulator().Run(fixture.DrawClient().GetSpaceUsage()).value();
  EXPECT_EQ(usage.total_file_count - usage.available_file_count, inode_count);
}

}  // namespace
}  // namespace epochfs
