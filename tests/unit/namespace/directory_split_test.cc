// Directories that are split over shards while they are in use.
#include <gmock/gmock.h>

#include "client/paths.h"
#include "map/map_methods.h"
#include "protocol/directory_cookie.h"
#include "protocol/directory_partition.h"
#include "support/namespace_fixture.h"

namespace epochfs {
namespace {

constexpr uint32_t kShardCount = 3;
constexpr int kEntryCount = 120;
constexpr Duration kSplitDuration = 3s;

std::string GetPath(int index) { return fmt::format("/a/{}", index); }

Task<Result<std::vector<std::string>>> ListNames(Client& client, InodeId directory) {
  std::vector<std::string> names;
  for (DirectoryPage page; !page.is_end;) {
    const uint64_t cookie = page.entries.empty() ? 0 : page.entries.back().cookie;
    CO_ASSIGN_OR_RETURN(page, co_await client.ReadDirectory({}, directory, cookie));
    for (const DirectoryPage::Entry& entry : page.entries) names.push_back(entry.name);
  }
  co_return names;
}

// Has kEntryCount entries in /a, which splits at the end of the current load window.
class SplitFixture : public NamespaceFixture {
 public:
  explicit SplitFixture(uint64_t seed = 1,
                        const DirectorySplitOptions& split = {.max_entry_count = 40,
                                                              .batch_entry_count = 16})
      : NamespaceFixture({.shard_count = kShardCount,
                          .metadata_server_count = kShardCount + 2,
                          .metadata = {.split = split}},
                         {}, seed, /*client_count=*/3),
        directory_(GetInodeId("/a")) {
    std::vector<Task<Status>> creations;
    creations.reserve(kEntryCount);
    for (int index = 0; index < kEntryCount; ++index) {
      const std::string path = GetPath(index);
      creations.push_back(ExecuteOperation(DrawClient(), {},
                                           index % 4 == 0 ? MakeDirectory(path) : MakeFile(path)));
    }
    for (const Status& status : simulator().Run(WaitForAll(std::move(creations))))
      EXPECT_OK(status);
  }

  uint64_t GetSplitCount() { return simulator().GetTracePointCount("split.finished"); }

  // Results in four partitions.
  void CompleteSplits() {
    for (int round = 0; round < 3; ++round) {
      // Only a partition in use splits, and unlike a lookup, a creation is never cached.
      for (int index = 0; index < kEntryCount; ++index)
        ASSERT_EQ(Execute(MakeFile(GetPath(index))), EEXIST);
      simulator().RunFor(kSplitDuration);
    }
    ASSERT_EQ(GetSplitCount(), 3);
  }

  // Changes names of its own, and checks what random clients see, until `end_time`.
  Task<> UseDirectory(int worker, Duration end_time) {
    for (int count = 0; simulator().elapsed() < end_time; ++count) {
      const std::string created = fmt::format("/a/created-{}-{}", worker, count % 3);
      const std::string renamed = fmt::format("/a/renamed-{}-{}", worker, count % 5);
      CO_ASSERT_OK(co_await ExecuteOperation(DrawClient(), {}, MakeFile(created)));
      CO_ASSERT_OK(co_await ResolvePath(DrawClient(), {}, created));
      CO_ASSERT_OK(co_await ExecuteOperation(DrawClient(), {}, RenamePath(created, renamed)));
      EXPECT_FALSE(co_await ResolvePath(DrawClient(), {}, created));
      CO_ASSERT_OK(co_await ResolvePath(DrawClient(), {}, renamed));
      EXPECT_TRUE(HasErrorCode(
          co_await ExecuteOperation(DrawClient(), {}, MakeFile(GetPath(count % kEntryCount))),
          ErrorCode::kAlreadyExists));
      CO_ASSERT_OK_AND_ASSIGN(auto names, co_await ListNames(DrawClient(), directory_));
      EXPECT_EQ(std::ranges::count(names, renamed.substr(3)), 1);
      std::erase_if(names, [](const std::string& name) { return name.contains('-'); });
      EXPECT_EQ(names.size(), kEntryCount);
      EXPECT_EQ(std::set(names.begin(), names.end()).size(), kEntryCount);
      CO_ASSERT_OK(co_await ExecuteOperation(DrawClient(), {}, UnlinkPath(renamed)));
      EXPECT_FALSE(co_await ResolvePath(DrawClient(), {}, renamed));
      co_await simulator().driver().Sleep(simulator().random().DrawDuration({0s, 20ms}));
    }
  }

 private:
  InodeId directory_;
};

TEST(RoutingKeyTest, TemporaryNamesStayNextToTheirFinalNames) {
  for (const auto& [temporary_format, final_format] :
       std::vector<std::pair<std::string, std::string>>{{"x{}.tmp", "x{}.out"},
                                                        {"x{}.bam.part", "x{}.bam"},
                                                        {".x{}.bam.Ab3dE9", "x{}.bam"},
                                                        {"x{}.bam.Ab3dE9", "x{}.bam"},
                                                        {"x{}~", "x{}"},
                                                        {"part.{}.tmp", "part.{}.csv"},
                                                        {"a.b.c.{}.tmp", "a.b.c.{}"},
                                                        {".a.b.c.{}.Ab3dE9", "a.b.c.{}"}}) {
    constexpr int kPairCount = 100;
    std::map<uint64_t, int> indexes;
    for (int index = 0; index < kPairCount; ++index) {
      for (const std::string& format : {temporary_format, final_format})
        indexes[ComputeRoutingKey(fmt::format(fmt::runtime(format), index))] = index;
    }
    ASSERT_EQ(indexes.size(), 2 * kPairCount) << temporary_format;
    // A cut separates the pairs of which it has passed one name.
    std::set<int> separated;
    for (const auto& [key, index] : indexes) {
      if (!separated.insert(index).second) separated.erase(index);
      EXPECT_LE(separated.size(), 2) << temporary_format;
    }
  }
}

TEST(RoutingKeyTest, IsIndependentOfTheCookie) {
  std::set<uint64_t> top_bits;
  for (int index = 0; index < 10'000; ++index) {
    const std::string name = std::to_string(index);
    if (ComputeCookie(name) < kMaxCookie / 16) top_bits.insert(ComputeRoutingKey(name) >> 60);
  }
  EXPECT_EQ(top_bits.size(), 16);
}

TEST(DirectorySplitTest, SplitChangesNoAttributeAndReportsNoFalseChange) {
  SplitFixture fixture;
  const pb::Attributes before = fixture.GetAttributes("/a");
  ASSERT_EQ(before.split_count(), 0);
  fixture.CompleteSplits();
  const pb::Attributes after = fixture.GetAttributes("/a");
  EXPECT_EQ(std::tuple(after.link_count(), after.mtime_ns(), after.ctime_ns()),
            std::tuple(before.link_count(), before.mtime_ns(), before.ctime_ns()));
  int entry_change_count = 0;
  for (const auto& feed : fixture.ReadFeeds())
    entry_change_count += std::ranges::count(feed, before.inode(), &pb::FeedRecord::parent);
  EXPECT_EQ(entry_change_count, kEntryCount);
  fixture.ExpectConsistency();
}

TEST(DirectorySplitTest, ModeAndOwnerApplyToEveryPartition) {
  SplitFixture fixture;
  fixture.CompleteSplits();
  Credentials user;
  user.set_uid(1000);
  fixture.ExpectSuccess({SetAttributes("/a", "mode: 0700")});
  for (int index = 0; index < kEntryCount; ++index)
    ASSERT_EQ(fixture.Execute(MakeFile(GetPath(index) + "new"), user), EACCES);
  fixture.ExpectSuccess({SetAttributes("/a", "uid: 1000 gid: 7 mode: 02700")});
  for (int index = 0; index < kEntryCount; ++index) {
    ASSERT_EQ(fixture.Execute(MakeFile(GetPath(index) + "new"), user), 0);
    ASSERT_EQ(fixture.GetAttributes(GetPath(index) + "new").gid(), 7);
  }
  fixture.ExpectConsistency();
}

TEST(DirectorySplitTest, ModeAppliesToTheCachedEntriesOfEveryPartition) {
  SplitFixture fixture;
  fixture.CompleteSplits();
  Client& client = fixture.DrawClient();
  Credentials user;
  user.set_uid(1000);
  user.set_gid(1000);
  for (const bool is_searchable : {true, true, false, false, true}) {
    fixture.ExpectSuccess({SetAttributes("/a", is_searchable ? "mode: 0755" : "mode: 0700")});
    for (int index = 0; index < kEntryCount; ++index) {
      ASSERT_EQ(fixture.simulator().Run(ResolvePath(client, user, GetPath(index))).has_value(),
                is_searchable);
    }
  }
}

TEST(DirectorySplitTest, TimesAndLinkCountCoverEveryPartition) {
  SplitFixture fixture;
  fixture.CompleteSplits();
  for (int index = 0; index < 24; ++index) {
    const int64_t mtime_ns = index % 2 == 0 ? 5 : INT64_MAX;
    fixture.ExpectSuccess({SetAttributes("/a", fmt::format("mtime_ns: {}", mtime_ns))});
    const pb::Attributes before = fixture.GetAttributes("/a");
    ASSERT_EQ(before.mtime_ns(), mtime_ns);
    const std::string path = GetPath(kEntryCount + index);
    fixture.ExpectSuccess({MakeDirectory(path)});
    EXPECT_EQ(fixture.GetAttributes(path + "/..").inode(), before.inode());
    const pb::Attributes after = fixture.GetAttributes("/a");
    EXPECT_GT(after.ctime_ns(), before.ctime_ns());
    EXPECT_EQ(after.mtime_ns(), after.ctime_ns());
    EXPECT_EQ(after.link_count(), before.link_count() + 1);
    fixture.ExpectSuccess({SetAttributes("/a", "mode: 0777"), SetXattr("/a", "user.x", "y")});
    EXPECT_EQ(fixture.GetAttributes("/a").mtime_ns(), after.mtime_ns());
  }
  fixture.ExpectConsistency();
}

TEST(DirectorySplitTest, DirectoryIsRemovedOnlyOnceEveryPartitionIsEmpty) {
  for (const PathOperation& removal : {RemoveDirectory("/a"), RenamePath("/b", "/a")}) {
    SplitFixture fixture;
    fixture.CompleteSplits();
    EXPECT_EQ(fixture.Execute(RenamePath("/a", "/a/0/below")), EINVAL);
    fixture.ExpectSuccess({RenamePath("/a", "/c/moved"), RenamePath("/c/moved", "/a")});
    for (int index = 0; index < kEntryCount; ++index) {
      ASSERT_EQ(fixture.Execute(removal), ENOTEMPTY);
      const std::string path = GetPath(index);
      fixture.ExpectSuccess({index % 4 == 0 ? RemoveDirectory(path) : UnlinkPath(path)});
    }
    fixture.ExpectSuccess({removal});
    fixture.ExpectConsistency();
  }
}

// Both partitions are empty while the only entry is in a batch that the receiver does not have.
TEST(DirectorySplitTest, EntriesInTransitKeepTheDirectoryFromBeingRemoved) {
  bool was_batch_in_transit = false;
  for (const uint64_t seed : GetTestSeeds(5)) {
    NamespaceFixture fixture({.metadata = {.split = {.max_entry_count = 2}}}, {}, seed, 2);
    Simulator& simulator = fixture.simulator();
    std::array<std::string, 2> names = {"x", "y"};
    std::ranges::sort(names, {}, ComputeRoutingKey);
    fixture.ExpectSuccess({MakeDirectory("/a/top"), MakeDirectory("/a/top/split")});
    const InodeId parent = fixture.GetInodeId("/a/top");
    const InodeId directory = fixture.GetInodeId("/a/top/split");
    simulator.RunFor(kSplitDuration);  // The root finishes its splits.
    Client& client = fixture.DrawClient();
    const Credentials root;
    for (const std::string& name : names)
      ASSERT_OK(simulator.Run(client.MakeNode(root, directory, name, S_IFREG)));
    const uint64_t move_count = simulator.GetTracePointCount("split.moving");
    simulator.Run([&]() -> Task<> {
      while (simulator.GetTracePointCount("split.moving") == move_count)
        co_await simulator.driver().Sleep(10us);
      std::vector<Task<Status>> calls;
      calls.push_back(client.Unlink(root, directory, names[0]));
      calls.push_back(client.RemoveDirectory(root, parent, "split"));
      const std::vector<Status> results = co_await WaitForAll(std::move(calls));
      EXPECT_OK(results[0]);
      CO_ASSERT_TRUE(HasErrorCode(results[1], ErrorCode::kNotEmpty));
      was_batch_in_transit |= results[1].error().message.contains("moving");
    });
    fixture.ExpectSuccess(
        {UnlinkPath("/a/top/split/" + names[1]), RemoveDirectory("/a/top/split")});
    fixture.ExpectConsistency();
  }
  EXPECT_TRUE(was_batch_in_transit);
}

// The source retries the decision and the first batch independently, so either can arrive first.
TEST(DirectorySplitTest, FirstBatchWaitsForTheCreationOfItsPartition) {
  for (const uint64_t seed : GetTestSeeds(20)) {
    SplitFixture fixture(seed);
    Simulator& simulator = fixture.simulator();
    const auto receiver = std::make_shared<SimulatedProcess*>();
    simulator.AddTracePointObserver([receiver](SimulatedProcess& process, std::string_view name) {
      if (name == "transaction.prepared") *receiver = &process;
    });
    simulator.Run([&]() -> Task<> {
      while (simulator.GetTracePointCount("split.beginning") == 0)
        co_await simulator.driver().Sleep(10us);
    });
    (*receiver)->Pause();
    simulator.RunFor(100ms);
    simulator.network().ResetConnections(**receiver);
    (*receiver)->Resume();
    simulator.RunFor(kSplitDuration);
    for (int index = 0; index < kEntryCount; ++index)
      ASSERT_EQ(fixture.Execute(MakeFile(GetPath(index))), EEXIST);
    fixture.ExpectConsistency();
  }
}

TEST(DirectorySplitTest, FullPoolPausesASplitWithoutBlockingRemovals) {
  SplitFixture fixture(/*seed=*/1, {.max_entry_count = 40, .batch_entry_count = 1, .window = 10s});
  Simulator& simulator = fixture.simulator();
  const auto set_quota = [&](uint64_t quota_bytes) {
    pb::SetPoolQuotaRequest request;
    request.set_pool_id(ToInteger(PoolId::kFeed));
    request.set_quota_bytes(quota_bytes);
    EXPECT_OK(simulator.Run(fixture.cluster().client().Call(kSetPoolQuota, request)));
  };
  // The fixture's consumer lags, so these records go to the feed pool.
  for (int count = 0; count < 200; ++count)
    fixture.ExpectSuccess({SetXattr("/b", "user.x", std::string(64 * kKiB, 'x'))});
  while (simulator.GetTracePointCount("split.delivered") < 10) simulator.RunFor(1ms);
  set_quota(1);
  ASSERT_TRUE(simulator.RunUntil([&] { return simulator.GetTracePointCount("split.paused") > 0; }));
  for (int index = 1; index < kEntryCount; index += 2)
    fixture.ExpectSuccess({UnlinkPath(GetPath(index))});
  fixture.ExpectConsistency();
  ASSERT_EQ(fixture.GetSplitCount(), 0);
  set_quota(0);
  ASSERT_TRUE(simulator.RunUntil([&] { return fixture.GetSplitCount() > 0; }));
  fixture.ExpectConsistency();
}

TEST(DirectorySplitTest, ClientsSeeNoDifferenceDespiteACrashAtEachStep) {
  for (const std::string step :
       {"revoked", "beginning", "begun", "moving", "moved", "receiving", "delivered"}) {
    // Bit 0 crashes the giving shard, and bit 1 the others.
    for (const int crash_mask : {1, 2}) {
      for (const uint64_t seed : GetTestSeeds(1)) {
        SCOPED_TRACE(fmt::format("step={} crash_mask={}", step, crash_mask));
        SplitFixture fixture(seed);
        Simulator& simulator = fixture.simulator();
        const ShardId source = GetShard(fixture.GetInodeId("/a"));
        const auto targets = std::make_shared<std::vector<SimulatedProcess*>>();
        for (uint32_t shard = 0; shard < kShardCount; ++shard) {
          if ((crash_mask & (ShardId{shard} == source ? 1 : 2)) != 0)
            targets->push_back(&fixture.cluster().GetActiveServer(ShardId{shard}));
        }
        simulator.AddTracePointObserver([targets, step](auto&, std::string_view name) {
          if (name != "split." + step) return;
          for (SimulatedProcess* target : std::exchange(*targets, {})) target->Crash();
        });
        for (int round = 0; fixture.GetSplitCount() < 3; ++round) {
          ASSERT_LT(round, 30);
          TaskScope workers;
          for (int worker = 0; worker < 3; ++worker)
            workers.Spawn(fixture.UseDirectory(worker, simulator.elapsed() + 600ms));
          while (!workers.empty()) {
            ASSERT_THAT(fixture.RunFsck().problems, testing::IsEmpty());
            simulator.RunFor(10ms);
          }
        }
        EXPECT_TRUE(targets->empty()) << "the step was not reached";
        simulator.RunFor(kSplitDuration);
        fixture.ExpectConsistency();
      }
    }
  }
}

// Returns the number of splits after `client_count` clients have looked up names at a high rate.
uint64_t CountSplitsUnderLoad(size_t client_count, uint64_t name_count) {
  NamespaceFixture fixture({.shard_count = 4,
                            .metadata_server_count = 4,
                            .metadata = {.split = {.min_requests_per_second = 200}}},
                           {.max_grant_count = 0}, GetTestSeeds(1).front(), client_count);
  Simulator& simulator = fixture.simulator();
  const InodeId directory = fixture.GetInodeId("/a");
  const Duration end_time = simulator.elapsed() + 8s;
  const auto run_worker = [&]() -> Task<> {
    while (simulator.elapsed() < end_time) {
      // The names differ only in what the routing key ranks last.
      const std::string name =
          fmt::format(".a.b.{:06}", simulator.random().DrawInteger(name_count));
      EXPECT_TRUE(HasErrorCode(co_await fixture.DrawClient().Unlink({}, directory, name),
                               ErrorCode::kNotFound));
      co_await simulator.driver().Sleep(2ms);
    }
  };
  TaskScope workers;
  for (int count = 0; count < 4; ++count) workers.Spawn(run_worker());
  simulator.Run(workers.Join());
  return simulator.GetTracePointCount("split.finished");
}

TEST(DirectorySplitTest, LoadSplitsADirectoryOnlyAsFarAsThatHelps) {
  EXPECT_THAT(CountSplitsUnderLoad(/*client_count=*/6, /*name_count=*/100'000),
              testing::AllOf(testing::Ge(3), testing::Le(5)));
  EXPECT_EQ(CountSplitsUnderLoad(/*client_count=*/1, /*name_count=*/100'000), 0);
  EXPECT_EQ(CountSplitsUnderLoad(/*client_count=*/6, /*name_count=*/2), 0);
}

// Returns the number of splits after 4 s with about 500 requests/s, a quarter of the threshold for
// few clients. Each creates a name with `file_type`, or looks one up if that is 0.
uint64_t CountSplitsUnderModerateLoad(size_t client_count, uint32_t file_type) {
  NamespaceFixture fixture({.shard_count = 8, .metadata_server_count = 8}, {}, /*seed=*/1,
                           client_count);
  Simulator& simulator = fixture.simulator();
  const InodeId directory = fixture.GetInodeId("/a");
  fixture.ExpectSuccess({MakeFile("/a/file")});
  const auto send_request = [&](int index) -> Task<> {
    Client& client = fixture.DrawClient();
    const std::string name = std::to_string(index);
    if (file_type != 0) {
      EXPECT_OK(co_await client.MakeNode({}, directory, name, file_type));
    } else {
      EXPECT_ERROR(co_await client.Lookup({}, directory, name), ErrorCode::kNotFound);
    }
  };
  TaskScope requests;
  for (int index = 0; index < 2000; ++index) {
    requests.Spawn(send_request(index));
    simulator.RunFor(2ms);
  }
  simulator.Run(requests.Join());
  return simulator.GetTracePointCount("split.finished");
}

TEST(DirectorySplitTest, OnlyManyWritersSplitADirectoryBeforeItIsBusy) {
  EXPECT_THAT(CountSplitsUnderModerateLoad(/*client_count=*/48, S_IFREG),
              testing::AllOf(testing::Ge(2), testing::Le(4)));
  EXPECT_EQ(CountSplitsUnderModerateLoad(/*client_count=*/16, S_IFREG), 0);
  EXPECT_EQ(CountSplitsUnderModerateLoad(/*client_count=*/48, /*file_type=*/0), 0);
  EXPECT_EQ(CountSplitsUnderModerateLoad(/*client_count=*/48, S_IFDIR), 0);
}

TEST(DirectorySplitTest, StatOfASlowClientIsExactAndBarelyDelaysRemovals) {
  for (const uint64_t seed : GetTestSeeds(3)) {
    SplitFixture fixture(seed);
    fixture.CompleteSplits();
    const pb::Attributes directory = fixture.GetAttributes("/a");
    const InodeId directory_id{directory.inode()};
    Simulator& simulator = fixture.simulator();
    Client& reader = *fixture.clients()[0];
    Client& writer = *fixture.clients()[1];
    simulator.network().SetLinkFaults(fixture.cluster().GetClientProcess(reader),
                                      {.max_extra_latency = 300ms});
    Duration max_removal_duration{};
    TaskScope changes;
    changes.Spawn([&]() -> Task<> {
      for (int count = 0;; ++count) {
        const std::string name = fmt::format("subdirectory-{}", count);
        CO_ASSERT_OK(co_await writer.MakeNode({}, directory_id, name, S_IFDIR | 0755, 0));
        const Duration start_time = simulator.elapsed();
        CO_ASSERT_OK(co_await writer.RemoveDirectory({}, directory_id, name));
        max_removal_duration = std::max(max_removal_duration, simulator.elapsed() - start_time);
      }
    });
    for (int count = 0; count < 3; ++count) {
      ASSERT_OK_AND_ASSIGN(const auto attributes,
                           simulator.Run(reader.GetAttributes(directory_id)));
      EXPECT_THAT(attributes.link_count() - directory.link_count(), testing::AnyOf(0, 1));
    }
    EXPECT_GT(simulator.GetTracePointCount("directory.attributes_gathered"), 0);
    EXPECT_LT(max_removal_duration, 50ms);
  }
}

TEST(DirectorySplitTest, StatTakesOneRoundTripWhileOnlyFilesChange) {
  constexpr Duration kLatency = 100ms;
  SplitFixture fixture;
  fixture.CompleteSplits();
  const InodeId directory_id = fixture.GetInodeId("/a");
  Simulator& simulator = fixture.simulator();
  Client& reader = *fixture.clients()[0];
  ASSERT_OK(simulator.Run(reader.GetAttributes(directory_id)));
  ASSERT_OK(simulator.Run(ExecuteOperation(*fixture.clients()[1], {}, MakeFile("/a/new"))));
  simulator.network().SetLinkFaults(fixture.cluster().GetClientProcess(reader),
                                    {.max_extra_latency = kLatency});
  for (int count = 0; count < 20; ++count) {
    const Duration start_time = simulator.elapsed();
    ASSERT_OK(simulator.Run(reader.GetAttributes(directory_id)));
    EXPECT_LT(simulator.elapsed() - start_time, 2 * kLatency + 10ms);
  }
}

TEST(DirectorySplitTest, RenamesOfSubdirectoriesNeverChangeTheLinkCount) {
  for (const uint64_t seed : GetTestSeeds(3)) {
    SplitFixture fixture(seed);
    fixture.CompleteSplits();
    const pb::Attributes directory = fixture.GetAttributes("/a");
    Simulator& simulator = fixture.simulator();
    Client& reader = *fixture.clients()[0];
    // Spreads the calls of one stat over the duration of a rename.
    simulator.network().SetLinkFaults(fixture.cluster().GetClientProcess(reader),
                                      {.max_extra_latency = 20ms});
    TaskScope renames;
    for (const int index : {0, 4, 8}) {
      renames.Spawn([&, index]() -> Task<> {
        std::string path = GetPath(index);
        for (int count = 0; count < 100; ++count) {
          const std::string old_path = std::exchange(path, fmt::format("/a/{}-{}", index, count));
          CO_ASSERT_OK(
              co_await ExecuteOperation(fixture.DrawClient(), {}, RenamePath(old_path, path)));
        }
      });
    }
    std::set<uint32_t> link_counts;
    while (!renames.empty()) {
      ASSERT_OK_AND_ASSIGN(const auto attributes,
                           simulator.Run(reader.GetAttributes(InodeId{directory.inode()})));
      link_counts.insert(attributes.link_count());
    }
    EXPECT_THAT(link_counts, testing::ElementsAre(directory.link_count()));
    fixture.ExpectSuccess({RenamePath("/a/0-99", "/a/4-99"), RenamePath("/a/8-99", "/b/moved")});
    EXPECT_EQ(fixture.GetAttributes("/a").link_count(), directory.link_count() - 2);
    fixture.ExpectConsistency();
  }
}

}  // namespace
}  // namespace epochfs
