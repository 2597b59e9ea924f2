#include "feed/feed_reader.h"
#include "support/namespace_fixture.h"

namespace epochfs {
namespace {

// Creates directories on every shard, and expects that the feeds reproduce them.
void ExpectCompleteFeeds(NamespaceFixture& fixture, size_t shard_count) {
  for (size_t index = 0; index < 2 * shard_count; ++index) {
    const std::string path = fmt::format("/new-{}", index);
    fixture.ExpectSuccess(
        {MakeDirectory(path), MakeFile("/a/file"), RenamePath("/a/file", path + "/file")});
  }
  const ShardFeeds feeds = fixture.ReadFeeds();
  ASSERT_EQ(feeds.size(), shard_count);
  EXPECT_FALSE(feeds.back().empty());
  fixture.ExpectConsistency(feeds);
}

// Expects that every shard has the consumer "added", and otherwise only the fixture's.
void ExpectOnlyAddedConsumer(NamespaceFixture& fixture, size_t shard_count) {
  ASSERT_OK_AND_ASSIGN(const auto shards,
                       fixture.simulator().Run(fixture.feed_client().GetStatus()));
  ASSERT_EQ(shards.size(), shard_count);
  for (const pb::FeedStatus& shard : shards) {
    ASSERT_EQ(shard.cursors_size(), 2);
    EXPECT_EQ(shard.cursors(0).consumer_name(), "added");
  }
}

TEST(ShardAdditionTest, SurvivesCrashAtEachStep) {
  for (const std::string_view step : kShardAdditionSteps) {
    SCOPED_TRACE(step);
    NamespaceFixture fixture(2);
    bool has_crashed = false;
    fixture.simulator().AddTracePointObserver(
        [&](SimulatedProcess& process, std::string_view name) {
          if (name == step && !std::exchange(has_crashed, true)) process.CutPower();
        });
    ASSERT_OK(fixture.simulator().Run(fixture.cluster().AddShards(2)));
    ASSERT_TRUE(fixture.simulator().Run(fixture.cluster().WaitUntilShardsServe()));
    EXPECT_TRUE(has_crashed);
    ExpectCompleteFeeds(fixture, 4);
  }
}

// The consumer's map is withheld for a random time, so it may start without the new shard.
TEST(ShardAdditionTest, RegistrationAndDeregistrationMayRaceTheAddition) {
  for (const uint64_t seed : GetTestSeeds(40)) {
    NamespaceFixture fixture(2, seed);
    Simulator& simulator = fixture.simulator();
    FeedClient& feed = fixture.feed_client();
    ASSERT_OK(simulator.Run(feed.RegisterConsumer("removed")));
    const auto run_after_delay = [&](Task<Status> task) -> Task<> {
      co_await simulator.driver().Sleep(simulator.random().DrawDuration({0s, 60ms}));
      EXPECT_OK(co_await task);
    };
    feed.map_follower().SetSuspended(true);
    simulator.Run([&]() -> Task<> {
      TaskScope tasks;
      tasks.Spawn(run_after_delay(fixture.cluster().AddShards(1)));
      tasks.Spawn(run_after_delay(fixture.cluster().AddShards(1)));
      tasks.Spawn(run_after_delay(feed.RegisterConsumer("added")));
      tasks.Spawn(run_after_delay(feed.DeregisterConsumer("removed")));
      co_await simulator.driver().Sleep(simulator.random().DrawDuration({0s, 200ms}));
      feed.map_follower().SetSuspended(false);
      co_await tasks.Join();
    });
    ASSERT_TRUE(simulator.Run(fixture.cluster().WaitUntilShardsServe()));
    ExpectOnlyAddedConsumer(fixture, 4);
  }
}

TEST(ShardAdditionTest, RegistrationsSurviveTheFailoverOfAnOldShardDuringTheAddition) {
  for (const uint64_t seed : GetTestSeeds(20)) {
    NamespaceFixture fixture(2, seed);
    Simulator& simulator = fixture.simulator();
    FeedClient& feed = fixture.feed_client();
    ASSERT_OK(simulator.Run(feed.RegisterConsumer("removed")));
    const std::string_view step = kShardAdditionSteps[seed / 2 % kShardAdditionSteps.size()];
    const uint64_t initial_count = simulator.GetTracePointCount(step);
    const auto run_after_step = [&](Task<Status> task) -> Task<> {
      CO_ASSERT_TRUE(co_await simulator.WaitUntil(
          [&] { return simulator.GetTracePointCount(step) > initial_count; }));
      co_await simulator.driver().Sleep(simulator.random().DrawDuration({0s, 5ms}));
      EXPECT_OK(co_await task);
    };
    const auto erase_server = [&]() -> Task<Status> {
      SimulatedProcess& server = fixture.cluster().GetActiveServer(static_cast<ShardId>(seed % 2));
      server.CutPower();
      server.disk().Erase();
      server.Restart();
      co_return {};
    };
    TaskScope tasks;
    tasks.Spawn(run_after_step(feed.RegisterConsumer("added")));
    tasks.Spawn(run_after_step(feed.DeregisterConsumer("removed")));
    tasks.Spawn(run_after_step(erase_server()));
    ASSERT_OK(simulator.Run(fixture.cluster().AddShards(1)));
    simulator.Run(tasks.Join());
    ASSERT_TRUE(simulator.Run(fixture.cluster().WaitUntilShardsServe()));
    ExpectOnlyAddedConsumer(fixture, 3);
    ExpectCompleteFeeds(fixture, 3);
  }
}

TEST(ShardAdditionTest, RunningReaderDeliversTheNewShardFromItsFirstRecord) {
  NamespaceFixture fixture(1);
  FeedReader reader(fixture.feed_client(), NamespaceFixture::kConsumerName,
                    {.worker_index = 1, .worker_count = 2});
  ASSERT_OK(fixture.simulator().Run(fixture.cluster().AddShards(1)));
  ExpectCompleteFeeds(fixture, 2);
  ASSERT_OK_AND_ASSIGN(const ShardBatch batch, fixture.simulator().Run(reader.ReadBatch()));
  EXPECT_EQ(batch.shard_id, ShardId{1});
  EXPECT_EQ(batch.records.at(0)->record(), 1);
}

TEST(ShardAdditionTest, RefusesCountsBeyondTheLimits) {
  NamespaceFixture fixture(1);
  EXPECT_ERROR(fixture.simulator().Run(fixture.cluster().AddShards(0)),
               ErrorCode::kInvalidArgument);
  for (const uint32_t count : {2 * kMaxShardsPerServer, UINT32_MAX}) {
    EXPECT_ERROR(fixture.simulator().Run(fixture.cluster().AddShards(count)), ErrorCode::kTooLarge);
  }
}

}  // namespace
}  // namespace epochfs
