#include "feed/feed_reader.h"

#include "support/shard_cluster_fixture.h"
#include "support/synthetic_feed_shard.h"

namespace epochfs {
namespace {

constexpr uint32_t kShardCount = 3;
constexpr const char* kConsumerName = "indexer";

class FeedReaderTest : public testing::Test {
 public:
  FeedReaderTest() { EXPECT_OK(simulator.Run(client->RegisterConsumer(kConsumerName))); }

  // Adds a record to `shard` that depends on the last record of the next shard.
  void ProduceDependentRecord(uint32_t shard) {
    pb::FeedRecord::Dependency request;
    request.set_shard(shard);
    request.set_record(last_records[(shard + 1) % kShardCount]);
    EXPECT_OK(simulator.Run(CallShard(client->rpc(), client->map_follower(), ShardId{shard},
                                      kProduceDependentRecord, request)));
    ++last_records[shard];
  }

  void ProduceRandomRecords(int record_count) {
    for (int index = 0; index < record_count; ++index) {
      ProduceDependentRecord(simulator.random().DrawInteger(kShardCount));
    }
  }

  // Reads and acknowledges until `reader` is idle, and expects each record after its dependencies.
  void ReadAvailableRecords(FeedReader& reader) {
    while (true) {
      ASSERT_OK_AND_ASSIGN(const ShardBatch batch, simulator.Run(reader.ReadBatch(2s)));
      if (batch.cursor == 0) return;
      for (const pb::FeedRecord* record : batch.records) {
        EXPECT_LE(record->dependencies(0).record(), cursors[record->dependencies(0).shard()]);
        EXPECT_EQ(record->record(), ++cursors[ToInteger(batch.shard_id)]);
      }
      ASSERT_OK(simulator.Run(client->Acknowledge(kConsumerName, batch.shard_id, batch.cursor)));
    }
  }

  Simulator simulator{1};
  ShardClusterFixture cluster{simulator, {.shard_count = kShardCount}, RunSyntheticFeedServer};
  ConnectionPool pool{simulator.driver(), ShardClusterFixture::GetKeyring(Role::kConsumer)};
  std::unique_ptr<FeedClient> client =
      simulator.Run(FeedClient::Connect(pool, cluster.addresses())).value();
  std::array<uint64_t, kShardCount> last_records{};
  std::array<uint64_t, kShardCount> cursors{};
};

TEST_F(FeedReaderTest, DeliversBacklogAndLiveRecordsAfterTheirDependencies) {
  ProduceRandomRecords(200);
  FeedReader reader(*client, kConsumerName);
  ReadAvailableRecords(reader);
  ProduceRandomRecords(200);
  ReadAvailableRecords(reader);
  EXPECT_EQ(cursors, last_records);
}

TEST_F(FeedReaderTest, AcknowledgedDependencyIsMet) {
  for (const uint32_t shard : {1, 0}) {
    ProduceDependentRecord(shard);
    FeedReader reader(*client, kConsumerName, {.should_stop_at_end = true});
    ReadAvailableRecords(reader);
    EXPECT_TRUE(reader.IsAtEnd());
    EXPECT_EQ(cursors, last_records);
  }
}

TEST_F(FeedReaderTest, ReadsBeyondTheEndOfOneShardOnlyForDependencies) {
  SimulatedProcess& server = cluster.GetActiveServer(ShardId{0});
  ASSERT_NE(&server, &cluster.GetActiveServer(ShardId{1}));
  server.Pause();
  FeedReader reader(*client, kConsumerName, {.should_stop_at_end = true});
  simulator.RunFor(100ms);
  ProduceDependentRecord(1);
  server.Crash();
  client->map_follower().SetSuspended(true);
  pb::FeedRecord::Dependency request;
  request.set_record(1);
  ASSERT_OK(simulator.Run(
      CallShard(client->rpc(), cluster.follower(), ShardId{0}, kProduceDependentRecord, request)));
  client->map_follower().SetSuspended(false);
  ProduceDependentRecord(1);
  ReadAvailableRecords(reader);
  EXPECT_TRUE(reader.IsAtEnd());
  EXPECT_EQ(cursors, (std::array<uint64_t, kShardCount>{1, 1, 0}));
}

TEST_F(FeedReaderTest, WorkerWaitsUntilAnotherAcknowledgesTheDependency) {
  ProduceRandomRecords(30);
  FeedReader first(*client, kConsumerName, {.worker_index = 0, .worker_count = 2});
  FeedReader second(*client, kConsumerName, {.worker_index = 1, .worker_count = 2});
  for (int round = 0; round < 30; ++round) {
    ReadAvailableRecords(first);
    ReadAvailableRecords(second);
  }
  EXPECT_EQ(cursors, last_records);
}

TEST_F(FeedReaderTest, WorkerThatResumesAfterUnacknowledgedRecordsGetsABatchToAcknowledge) {
  ProduceDependentRecord(1);
  ProduceDependentRecord(0);
  cursors[1] = 1;
  const FeedReaderOptions options{
      .start_records = MakeStartRecords(cursors), .worker_index = 1, .worker_count = 2};
  FeedReader resumed(*client, kConsumerName, options);
  FeedReader dependent(*client, kConsumerName, {.worker_index = 0, .worker_count = 2});
  ReadAvailableRecords(resumed);
  ReadAvailableRecords(dependent);
  EXPECT_EQ(cursors, last_records);

  FeedReader acknowledged(*client, kConsumerName, options);
  EXPECT_EQ(simulator.Run(acknowledged.ReadBatch(2s)).value().cursor, 0);
}

}  // namespace
}  // namespace epochfs
