// Listing and placement of directories.
#include <gmock/gmock.h>

#include <random>

#include "metadata/tables/cookie_collisions.h"
#include "protocol/directory_cookie.h"
#include "runtime/for_each.h"
#include "support/namespace_fixture.h"

namespace epochfs {
namespace {

using DirectoryListingTest = testing::TestWithParam<bool>;
INSTANTIATE_TEST_SUITE_P(ShouldPrefetch, DirectoryListingTest, testing::Bool());

TEST_P(DirectoryListingTest, ReturnsEachUnchangedEntryOnceWhileTheDirectoryChanges) {
  const bool should_prefetch = GetParam();
  const int entry_count = should_prefetch ? 8000 : 20000;
  NamespaceFixture fixture(/*shard_count=*/1);
  const InodeId directory = fixture.GetInodeId("/a");
  Client& writer = *fixture.clients()[0];
  Client& reader = *fixture.clients()[1];
  std::map<std::string, int> listing_counts;
  for (int index = 0; index < entry_count; ++index)
    listing_counts[fmt::format("stable-{}", index)] = 0;
  int page_count = 0;

  fixture.simulator().Run([&]() -> Task<> {
    CO_ASSERT_OK(co_await ForEachConcurrently(listing_counts, 64, [&](const auto& element) {
      return ExecuteOperation(writer, {}, MakeFile("/a/" + element.first));
    }));
    uint64_t cookie = 0;
    for (bool is_end = false; !is_end; ++page_count) {
      CO_ASSERT_OK_AND_ASSIGN(
          const auto page, co_await reader.ReadDirectory({}, directory, cookie, should_prefetch));
      for (const DirectoryPage::Entry& entry : page.entries) {
        EXPECT_GT(entry.cookie, std::exchange(cookie, entry.cookie));
        ++listing_counts[entry.name];
      }
      is_end = page.is_end;
      // The next page must resume after an entry that no longer exists.
      CO_ASSERT_OK(co_await writer.Unlink({}, directory, page.entries.back().name));
      for (int index = 0; index < 20; ++index) {
        CO_ASSERT_OK(co_await writer.MakeNode(
            {}, directory, fmt::format("new-{}-{}", page_count, index), S_IFREG));
      }
    }
  });
  EXPECT_GT(page_count, 2);
  EXPECT_THAT(listing_counts, testing::Each(testing::Pair(testing::_, 1)));
}

TEST(CookieCollisionTest, NamesWithOneCookieAreLimited) {
  NamespaceFixture fixture(/*shard_count=*/1);
  const InodeId directory = fixture.GetInodeId("/a");
  Client& client = *fixture.clients()[0];
  // XXH3 ignores the 8 bytes after the start of its secret.
  const auto make_name = [](size_t index) {
    return fmt::format("{}{:08}-sample-0001.txt", "\xb8\xfe\x6c\x39\x23\xa4\x4b\xbe", index);
  };
  ASSERT_EQ(ComputeCookie(make_name(0)), ComputeCookie(make_name(1)));
  const auto create_file = [&](const std::string& name) {
    return fixture.simulator().Run(client.MakeNode({}, directory, name, S_IFREG));
  };
  size_t entry_count = 0;
  while (create_file(make_name(entry_count)))
    ASSERT_LT(++entry_count, 2 * CookieCollisions::kMaxEntryCount);
  EXPECT_GE(entry_count, CookieCollisions::kMaxEntryCount);
  EXPECT_ERROR(create_file(make_name(entry_count + 1)), ErrorCode::kNoSpace);
  EXPECT_OK(create_file("other"));
  for (; entry_count >= CookieCollisions::kMaxEntryCount; --entry_count)
    ASSERT_OK(fixture.simulator().Run(client.Unlink({}, directory, make_name(entry_count - 1))));
  EXPECT_OK(create_file(make_name(entry_count)));
}

TEST(DeepDirectoryTest, RenameRepeatsItsPlanOnlyAFewTimes) {
  NamespaceFixture fixture(/*shard_count=*/4);
  Client& client = *fixture.clients()[0];
  fixture.ExpectSuccess({MakeDirectory("/b/moved")});
  const InodeId top = fixture.GetInodeId("/a");
  InodeId directory = top;
  for (int depth = 0; depth < 4000; ++depth) {
    directory = InodeId{
        fixture.simulator().Run(client.MakeNode({}, directory, "d", S_IFDIR | 0777))->inode()};
  }
  const uint64_t old_count = fixture.simulator().GetTracePointCount("transaction.state_awaited");
  ASSERT_OK(fixture.simulator().Run(
      client.Rename({}, fixture.GetInodeId("/b"), "moved", directory, "moved")));
  EXPECT_LT(fixture.simulator().GetTracePointCount("transaction.state_awaited") - old_count, 25);
  EXPECT_ERROR(fixture.simulator().Run(client.Rename({}, top, "d", directory, "cycle")),
               ErrorCode::kInvalidArgument);
}

TEST(DeletedDirectoryTest, ListingFailsAsStale) {
  NamespaceFixture fixture(/*shard_count=*/1);
  fixture.ExpectSuccess({MakeDirectory("/a/deleted")});
  const InodeId parent = fixture.GetInodeId("/a");
  const InodeId directory = fixture.GetInodeId("/a/deleted");
  ASSERT_OK(fixture.simulator().Run(fixture.clients()[0]->RemoveDirectory({}, parent, "deleted")));
  EXPECT_ERROR(fixture.simulator().Run(fixture.clients()[1]->ReadDirectory({}, directory, 0)),
               ErrorCode::kStale);
}

TEST(DirectoryPlacementTest, SpreadsTopLevelsAndKeepsDeeperOnesWithTheirParents) {
  NamespaceFixture fixture(/*shard_count=*/4);
  std::vector<int> directory_counts(4);
  for (int index = 0; index < 8; ++index) {
    const std::string parent = fmt::format("/b/{}", index);
    fixture.ExpectSuccess({MakeDirectory(parent), MakeDirectory(parent + "/child")});
    const ShardId shard_id = GetShard(fixture.GetInodeId(parent));
    ++directory_counts[ToInteger(shard_id)];
    EXPECT_EQ(GetShard(fixture.GetInodeId(parent + "/child")), shard_id);
  }
  EXPECT_THAT(directory_counts, testing::Each(2));
}

TEST(DirectoryPlacementTest, BalancesAZipfLoadOverAllShards) {
  constexpr uint32_t kShardCount = 32;
  constexpr int kParentCount = 256;
  constexpr int kWarmupTaskCount = 3000;
  constexpr int kMeasuredTaskCount = 6000;
  constexpr int kLookupsPerTask = 15;
  constexpr Duration kTaskInterval = 500us;
  NamespaceFixture fixture(kShardCount);
  std::vector<InodeId> parents;
  std::vector<double> weights;
  for (int rank = 1; rank <= kParentCount; ++rank) {
    const std::string path = fmt::format("/a/{}", rank);
    fixture.ExpectSuccess({MakeDirectory(path)});
    parents.push_back(fixture.GetInodeId(path));
    weights.push_back(1.0 / rank);
  }

  std::vector<int> task_counts(kShardCount);
  int remote_task_count = 0;
  const auto run_task = [&](int index, InodeId parent) -> Task<> {
    Client& reader = *fixture.clients()[1];
    CO_ASSERT_OK_AND_ASSIGN(const auto attributes, co_await fixture.clients()[0]->MakeNode(
                                                       {}, parent, std::to_string(index), S_IFDIR));
    const InodeId directory{attributes.inode()};
    for (int count = 0; count < kLookupsPerTask; ++count) {
      EXPECT_ERROR(co_await reader.Lookup({}, directory, std::to_string(count)),
                   ErrorCode::kNotFound);
    }
    if (index < kWarmupTaskCount) co_return;
    ++task_counts[ToInteger(GetShard(directory))];
    if (GetShard(directory) != GetShard(parent)) ++remote_task_count;
  };
  fixture.simulator().Run([&]() -> Task<> {
    std::mt19937 generator(1);
    std::discrete_distribution<size_t> distribution(weights.begin(), weights.end());
    TaskScope tasks;
    for (int index = 0; index < kWarmupTaskCount + kMeasuredTaskCount; ++index) {
      tasks.Spawn(run_task(index, parents[distribution(generator)]));
      co_await fixture.simulator().driver().Sleep(kTaskInterval);
    }
    co_await tasks.Join();
  });
  // If every directory stayed with its parent, the busiest shard would have 5.8 times the mean.
  EXPECT_LT(std::ranges::max(task_counts), 1.25 * kMeasuredTaskCount / kShardCount);
  EXPECT_LT(remote_task_count, kMeasuredTaskCount / 3);
}

// Four shards, each with one directory in which a client makes 625 directories a second.
class BusyPlacementTest : public testing::Test {
 protected:
  BusyPlacementTest() {
    for (int index = 0; index < 4; ++index) {
      const std::string path = fmt::format("/a/{}", index);
      fixture_.ExpectSuccess({MakeDirectory(path)});
      parents_.push_back(fixture_.GetInodeId(path));
    }
  }

  // Makes `count` directories. Returns how many of the second half are on each shard.
  Task<std::array<int, 4>> CountPlacements(int count) {
    std::array<int, 4> placement_counts{};
    const auto make_directory = [&](int index) -> Task<> {
      const std::string name = std::to_string(simulator_.elapsed().count());
      CO_ASSERT_OK_AND_ASSIGN(const auto attributes, co_await fixture_.clients()[0]->MakeNode(
                                                         {}, parents_[index % 4], name, S_IFDIR));
      if (index >= count / 2) ++placement_counts[ToInteger(GetShard(InodeId{attributes.inode()}))];
    };
    TaskScope tasks;
    for (int index = 0; index < count; ++index) {
      tasks.Spawn(make_directory(index));
      co_await simulator_.driver().Sleep(400us);
    }
    co_await tasks.Join();
    co_return placement_counts;
  }

  static constexpr int kTaskCount = 12000;
  NamespaceFixture fixture_{/*shard_count=*/4};
  Simulator& simulator_ = fixture_.simulator();
  std::vector<InodeId> parents_;
};

TEST_F(BusyPlacementTest, AvoidsASlowShardUntilItRecovers) {
  const SimulatedProcess& server = fixture_.cluster().GetActiveServer(ShardId{1});
  simulator_.network().SetLinkFaults(server, {.max_extra_latency = 20ms});
  EXPECT_EQ(simulator_.Run(CountPlacements(kTaskCount))[1], 0);
  simulator_.network().ClearLinkFaults(server);
  EXPECT_GT(simulator_.Run(CountPlacements(kTaskCount))[1], kTaskCount / 10);
}

TEST_F(BusyPlacementTest, AvoidsANewSuccessorAndThenItsSharedServer) {
  SimulatedCluster& cluster = fixture_.cluster();
  const auto count_shards = [&](const SimulatedProcess& server) {
    return std::ranges::count_if(cluster.map().shards(), [&](const pb::ShardAssignment& shard) {
      return shard.active().name() == server.name();
    });
  };
  for (SimulatedProcess* server : cluster.metadata_servers()) {
    if (count_shards(*server) == 0) server->Crash();
  }
  simulator_.RunFor(5s);
  cluster.GetActiveServer(ShardId{1}).Crash();
  const uint64_t takeover_count = simulator_.GetTracePointCount("shard.serving");
  ASSERT_TRUE(simulator_.RunUntil(
      [&] { return simulator_.GetTracePointCount("shard.serving") > takeover_count; }));
  EXPECT_EQ(simulator_.Run(CountPlacements(/*count=*/5000))[1], 0);

  const std::array<int, 4> counts = simulator_.Run(CountPlacements(kTaskCount));
  int shared_count = 0;
  for (uint32_t index = 0; index < counts.size(); ++index) {
    if (count_shards(cluster.GetActiveServer(ShardId{index})) == 2) shared_count += counts[index];
  }
  EXPECT_LT(shared_count, kTaskCount / 2 / 3);  // Its two shards have half of the parents.
}

}  // namespace
}  // namespace epochfs
