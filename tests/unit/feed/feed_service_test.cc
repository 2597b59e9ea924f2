#include "feed/feed_consumer.h"
#include "support/shard_cluster_fixture.h"
#include "support/synthetic_feed_shard.h"

namespace epochfs {
namespace {

constexpr ShardId kShard{0};

// One shard, with checkpoints so frequent that a few thousand records reach the archive.
class FeedCluster {
 public:
  explicit FeedCluster(uint64_t seed = 1, FeatureLevel level = kHighestFeatureLevel)
      : simulator(seed),
        cluster(simulator,
                {.shard_count = 1,
                 .metadata_server_count = 3,
                 .metadata = {.max_checkpoint_interval_bytes = 256 * kKiB},
                 .map = {.feature_level = level}},
                RunSyntheticFeedServer),
        pool(simulator.driver(), ShardClusterFixture::GetKeyring(Role::kConsumer)),
        client(simulator.Run(FeedClient::Connect(pool, cluster.addresses())).value()) {}

  Task<Status> ProduceThrough(uint64_t last_record) {
    pb::AcknowledgeFeedRequest request;
    request.set_through_record(last_record);
    const RpcClient rpc(pool);
    CO_RETURN_IF_ERROR(
        co_await CallShard(rpc, cluster.follower(), kShard, kProduceRecords, request));
    co_return Status{};
  }

  // Expects `consumer` to deliver each record from `next_record` through at least `last_record`.
  static Task<> ExpectRecords(FeedConsumer& consumer, uint64_t& next_record, uint64_t last_record) {
    while (next_record <= last_record) {
      CO_ASSERT_OK_AND_ASSIGN(const FeedBatch batch, co_await consumer.ReadBatch());
      for (const pb::FeedRecord* record : batch.records) {
        CO_ASSERT_EQ(record->record(), next_record);
        CO_ASSERT_EQ(record->other_inodes(0).version(), next_record++);
      }
    }
  }

  // Expects a new consumer object to deliver exactly [first_record, last_record].
  void ExpectRead(const std::string& name, uint64_t start_record, uint64_t first_record,
                  uint64_t last_record) {
    FeedConsumer consumer(*client, name, kShard, start_record);
    simulator.Run(ExpectRecords(consumer, first_record, last_record));
    EXPECT_EQ(first_record, last_record + 1);
  }

  Result<FeedBatch> ReadBatch(const std::string& name, uint64_t start_record) {
    return simulator.Run(FeedConsumer(*client, name, kShard, start_record).ReadBatch(0s));
  }
  Status Register(const std::string& name) { return simulator.Run(client->RegisterConsumer(name)); }
  Status Acknowledge(const std::string& name, uint64_t record) {
    return simulator.Run(client->Acknowledge(name, kShard, record));
  }
  std::unique_ptr<FeedClient> ConnectClient() {
    return simulator.Run(FeedClient::Connect(pool, cluster.addresses())).value();
  }
  Status Produce(uint64_t last_record) { return simulator.Run(ProduceThrough(last_record)); }

  // Lets archiving, deletion and the usage reports finish first.
  pb::ClusterStatus GetSettledStatus() {
    simulator.RunFor(15s);
    return simulator.Run(cluster.client().Call(kGetClusterStatus, {})).value();
  }
  uint64_t GetFeedPoolBytes() {
    return GetSettledStatus().pool_used_bytes(ToInteger(PoolId::kFeed));
  }

  Simulator simulator;
  ShardClusterFixture cluster;
  ConnectionPool pool;
  std::unique_ptr<FeedClient> client;
};

class FeedServiceTest : public testing::Test, public FeedCluster {};

TEST_F(FeedServiceTest, ConsumerStartsAtNextRecordAndResumesAfterItsCursor) {
  ASSERT_OK(Produce(10));
  ASSERT_OK(Register("indexer"));
  ASSERT_OK(Produce(30));
  ASSERT_OK(Register("indexer"));
  ExpectRead("indexer", /*start_record=*/0, 11, 30);
  ASSERT_OK(Acknowledge("indexer", 20));
  ASSERT_OK(Acknowledge("indexer", 15));
  ExpectRead("indexer", /*start_record=*/0, 21, 30);
  ExpectRead("indexer", /*start_record=*/25, 25, 30);
}

TEST_F(FeedServiceTest, RejectsInvalidNamesAndRecordNumbers) {
  for (const std::string& name : {std::string(), std::string("a b"), std::string(65, 'a')}) {
    EXPECT_ERROR(Register(name), ErrorCode::kInvalidArgument);
  }
  EXPECT_ERROR(ReadBatch("unknown", 0), ErrorCode::kNotFound);
  EXPECT_ERROR(Acknowledge("unknown", 0), ErrorCode::kNotFound);
  EXPECT_ERROR(simulator.Run(client->DeregisterConsumer("unknown")), ErrorCode::kNotFound);
  ASSERT_OK(Register("indexer"));
  ASSERT_OK(Produce(10));
  EXPECT_ERROR(Acknowledge("indexer", 11), ErrorCode::kOutOfRange);
  ASSERT_OK(Acknowledge("indexer", 5));
  EXPECT_ERROR(ReadBatch("indexer", 5), ErrorCode::kOutOfRange);
  EXPECT_OK(ReadBatch("indexer", 11));
  EXPECT_ERROR(ReadBatch("indexer", 12), ErrorCode::kOutOfRange);
}

TEST_F(FeedServiceTest, TemporaryConsumerEndsWithItsInstance) {
  auto owner = ConnectClient();
  ASSERT_OK(simulator.Run(owner->RegisterConsumer("temporary", /*is_temporary=*/true)));
  ASSERT_OK(simulator.Run(owner->RegisterConsumer("permanent")));
  ASSERT_OK(Produce(10));
  ASSERT_OK(Acknowledge("temporary", 5));
  simulator.RunFor(25min);
  ExpectRead("temporary", /*start_record=*/0, 6, 10);
  owner.reset();
  simulator.RunFor(22min);
  EXPECT_ERROR(ReadBatch("temporary", 0), ErrorCode::kNotFound);
  ExpectRead("permanent", /*start_record=*/0, 1, 10);
}

TEST_F(FeedServiceTest, SecondInstanceCannotAcknowledgeWhileTheFirstReads) {
  ASSERT_OK(Register("indexer"));
  ASSERT_OK(Produce(10));
  ASSERT_OK(Acknowledge("indexer", 2));
  const auto second_client = ConnectClient();
  {
    FeedConsumer consumer(*client, "indexer", kShard);
    uint64_t next_record = 3;
    TaskScope reads;
    reads.Spawn(ExpectRecords(consumer, next_record, /*last_record=*/11));
    for (const AcknowledgeOptions options :
         {AcknowledgeOptions{}, {.is_transient = true}, {.index_id = 7}}) {
      EXPECT_ERROR(simulator.Run(second_client->Acknowledge("indexer", kShard, 10, options)),
                   ErrorCode::kBusy);
    }
  }
  ExpectRead("indexer", /*start_record=*/0, 3, 10);
  EXPECT_OK(Acknowledge("indexer", 4));
}

TEST_F(FeedServiceTest, CancelledAcknowledgementsDoNotKeepTheLeaseFromASuccessor) {
  ASSERT_OK(Register("indexer"));
  ASSERT_OK(Produce(10));
  ASSERT_OK(simulator.Run(ConnectClient()->Acknowledge("indexer", kShard, 2)));
  for (int index = 0; index < 2; ++index) {
    ASSERT_FALSE(simulator.Run(simulator.driver().RunWithTimeout(
        ConnectClient()->Acknowledge("indexer", kShard, 3), 100ms)));
  }
  EXPECT_OK(simulator.Run(ConnectClient()->Acknowledge("indexer", kShard, 4)));
}

TEST_F(FeedServiceTest, IdleInstanceKeepsItsLeaseAcrossFailover) {
  ASSERT_OK(Register("indexer"));
  ASSERT_OK(Produce(10));
  ASSERT_OK(Acknowledge("indexer", 2));
  simulator.RunFor(1min);
  EXPECT_ERROR(simulator.Run(ConnectClient()->Acknowledge("indexer", kShard, 4)), ErrorCode::kBusy);
  cluster.GetActiveServer(kShard).Crash();
  EXPECT_ERROR(simulator.Run(ConnectClient()->Acknowledge("indexer", kShard, 4)), ErrorCode::kBusy);
  ExpectRead("indexer", /*start_record=*/0, 3, 10);
  EXPECT_OK(Acknowledge("indexer", 10));
}

TEST_F(FeedServiceTest, BlocklistedInstanceKeepsItsLeaseAcrossFailover) {
  ASSERT_OK(Register("indexer"));
  ASSERT_OK(Produce(10));
  ASSERT_OK(Acknowledge("indexer", 2));
  ASSERT_OK(simulator.Run(cluster.client().Blocklist({client->rpc().instance_id()})));
  cluster.GetActiveServer(kShard).Crash();
  EXPECT_ERROR(simulator.Run(ConnectClient()->Acknowledge("indexer", kShard, 4)), ErrorCode::kBusy);
  ExpectRead("indexer", /*start_record=*/0, 3, 10);
}

class FeedUpgradeTest : public testing::Test, public FeedCluster {
 protected:
  FeedUpgradeTest() : FeedCluster(/*seed=*/1, FeatureLevel::kLevel1) {}

  void SetUp() override {
    ASSERT_OK(Register("indexer"));
    ASSERT_OK(Produce(10));
    ASSERT_OK(ReadWithoutFeatureLevel());
  }
  // Sends the request of releases 0.2.0 and 0.3.0.
  Result<pb::ReadFeedResponse> ReadWithoutFeatureLevel() {
    pb::ReadFeedRequest request;
    request.set_consumer_name("indexer");
    return simulator.Run(CallShard(client->rpc(), cluster.follower(), kShard, kReadFeed, request));
  }
  void EvictReader() {
    ASSERT_OK(simulator.Run(cluster.client().Blocklist({client->rpc().instance_id()})));
    simulator.RunFor(1s);
  }
  void UpgradeCluster() {
    pb::UpgradeClusterRequest request;
    request.set_feature_level(ToInteger(FeatureLevel::kLevel2));
    ASSERT_OK(simulator.Run(cluster.client().Call(kUpgradeCluster, request, 1min, 1min)));
    simulator.RunFor(1s);
  }
};

TEST_F(FeedUpgradeTest, BlocklistedReaderOfAnEarlierReleaseGetsNoRecord) {
  EvictReader();
  UpgradeCluster();
  EXPECT_ERROR(ReadWithoutFeatureLevel(), ErrorCode::kNotPermitted);
  // Every server then loads the map from a snapshot.
  for (SimulatedProcess* server : cluster.processes()) server->Restart();
  for (SimulatedProcess* server : cluster.metadata_servers()) server->Restart();
  simulator.RunFor(15s);
  EXPECT_ERROR(ReadWithoutFeatureLevel(), ErrorCode::kNotPermitted);
  ExpectRead("indexer", /*start_record=*/0, 1, 10);
}

TEST_F(FeedUpgradeTest, ReaderThatTheUpgradeHasCheckedOutlivesAnEviction) {
  UpgradeCluster();
  EvictReader();
  EXPECT_OK(ReadWithoutFeatureLevel());
}

TEST_F(FeedServiceTest, CloseEndsOnlyItsOwnLease) {
  ASSERT_OK(Register("indexer"));
  ASSERT_OK(Produce(10));
  const auto first = ConnectClient();
  const auto second = ConnectClient();
  const auto third = ConnectClient();
  ASSERT_OK(simulator.Run(first->Acknowledge("indexer", kShard, 1)));
  Duration start_time = simulator.elapsed();
  ASSERT_OK(simulator.Run(first->Close()));
  ASSERT_OK(simulator.Run(second->Acknowledge("indexer", kShard, 2)));
  EXPECT_LT(simulator.elapsed() - start_time, kConsumerLeaseDuration / 4);

  EXPECT_ERROR(simulator.Run(third->Acknowledge("indexer", kShard, 3)), ErrorCode::kBusy);
  ASSERT_OK(simulator.Run(third->Close()));
  const auto successor = ConnectClient();
  EXPECT_ERROR(simulator.Run(successor->Acknowledge("indexer", kShard, 3)), ErrorCode::kBusy);

  // The close also ends a wait that has already begun.
  TaskScope closing;
  closing.Spawn([&]() -> Task<> {
    co_await simulator.driver().Sleep(100ms);
    EXPECT_OK(co_await second->Close());
  });
  start_time = simulator.elapsed();
  EXPECT_OK(simulator.Run(successor->Acknowledge("indexer", kShard, 3)));
  EXPECT_LT(simulator.elapsed() - start_time, kConsumerLeaseDuration / 4);
  simulator.Run(closing.Join());
}

TEST_F(FeedServiceTest, TransientAcknowledgementAcquiresNoLease) {
  ASSERT_OK(Register("indexer"));
  ASSERT_OK(Produce(10));
  const Duration start_time = simulator.elapsed();
  for (const uint64_t record : {1, 2}) {
    EXPECT_OK(simulator.Run(
        ConnectClient()->Acknowledge("indexer", kShard, record, {.is_transient = true})));
  }
  EXPECT_LT(simulator.elapsed() - start_time, kConsumerLeaseDuration / 2);
}

TEST_F(FeedServiceTest, CursorStaysBoundToItsIndexAcrossFailover) {
  ASSERT_OK(Register("indexer"));
  ASSERT_OK(Produce(10));
  const auto acknowledge_record = [&](uint64_t record, uint64_t index_id) {
    return simulator.Run(
        ConnectClient()->Acknowledge("indexer", kShard, record, {.index_id = index_id}));
  };
  ASSERT_OK(acknowledge_record(0, /*index_id=*/7));
  cluster.GetActiveServer(kShard).Crash();
  simulator.RunFor(1min);
  EXPECT_ERROR(acknowledge_record(10, /*index_id=*/8), ErrorCode::kBusy);
  EXPECT_ERROR(acknowledge_record(10, /*index_id=*/0), ErrorCode::kBusy);
  ASSERT_OK(acknowledge_record(3, /*index_id=*/7));
  ExpectRead("indexer", /*start_record=*/0, 4, 10);
}

TEST_F(FeedServiceTest, LongPollEndsAtCommit) {
  ASSERT_OK(Register("indexer"));
  simulator.driver().Spawn([&]() -> Task<> {
    co_await simulator.driver().Sleep(300ms);
    EXPECT_OK(co_await ProduceThrough(1));
  });
  const Duration start_time = simulator.elapsed();
  ExpectRead("indexer", /*start_record=*/0, 1, 1);
  EXPECT_LT(simulator.elapsed() - start_time, 320ms);
}

TEST_F(FeedServiceTest, ReadDoesNotWaitForAPendingAcknowledgement) {
  for (const char* name : {"reader", "other"}) ASSERT_OK(Register(name));
  ASSERT_OK(Produce(10));
  for (SimulatedProcess* node : cluster.nodes()) node->Pause();
  TaskScope acknowledgements;
  for (const char* name : {"reader", "other"}) {
    acknowledgements.Spawn(
        [this, name]() -> Task<> { EXPECT_OK(co_await client->Acknowledge(name, kShard, 5)); });
  }
  simulator.RunFor(50ms);
  ExpectRead("reader", /*start_record=*/6, 6, 10);
  EXPECT_FALSE(acknowledgements.empty());
  for (SimulatedProcess* node : cluster.nodes()) node->Resume();
  simulator.Run(acknowledgements.Join());
}

TEST_F(FeedServiceTest, LagExcludesClockSkew) {
  ASSERT_OK(Register("indexer"));
  cluster.GetActiveServer(kShard).SetWallClockSkew(1h);
  ASSERT_OK(Produce(1));
  simulator.RunFor(500ms);
  const FeedBatch batch = ReadBatch("indexer", 1).value();
  const Duration lag = batch.GetLag(*batch.records.at(0), simulator.driver().GetTime());
  EXPECT_GT(lag, 500ms);
  EXPECT_LT(lag, 550ms);
}

TEST_F(FeedServiceTest, ArchivesNothingWithoutConsumers) {
  ASSERT_OK(Produce(10000));
  EXPECT_EQ(GetFeedPoolBytes(), 0U);
  EXPECT_EQ(simulator.GetTracePointCount("feed.run_written"), 0U);
}

TEST_F(FeedServiceTest, RetainsArchiveUntilEveryConsumerHasAcknowledged) {
  for (const char* name : {"fast", "slow", "stopped"}) ASSERT_OK(Register(name));
  ASSERT_OK(Produce(100000));
  const uint64_t archive_bytes = GetFeedPoolBytes();
  EXPECT_GT(archive_bytes, 0U);
  ASSERT_OK(Acknowledge("fast", 100000));
  ASSERT_OK(simulator.Run(client->DeregisterConsumer("stopped")));
  EXPECT_EQ(GetFeedPoolBytes(), archive_bytes);
  ExpectRead("slow", /*start_record=*/0, 1, 100000);
  ExpectRead("slow", /*start_record=*/12345, 12345, 100000);
  EXPECT_GT(simulator.GetTracePointCount("feed.archive_read"), 0U);
  ASSERT_OK(Acknowledge("slow", 100000));
  EXPECT_EQ(GetFeedPoolBytes(), 0U);
}

TEST_F(FeedServiceTest, FullFeedPoolRefusesGrowthUntilConsumerAcknowledges) {
  ASSERT_OK(Register("stopped"));
  pb::SetPoolQuotaRequest quota;
  quota.set_pool_id(ToInteger(PoolId::kFeed));
  quota.set_quota_bytes(100 * kKiB);
  ASSERT_OK(Produce(100000));
  ASSERT_OK(simulator.Run(cluster.client().Call(kSetPoolQuota, quota)));
  EXPECT_EQ(std::ranges::count(GetSettledStatus().problems(), pb::HealthProblem::CONSUMER_LAGGING,
                               &pb::HealthProblem::code),
            1);
  EXPECT_ERROR(Produce(100010), ErrorCode::kNoSpace);
  ExpectRead("stopped", /*start_record=*/0, 1, 100000);
  ASSERT_OK(Acknowledge("stopped", 100000));
  EXPECT_EQ(GetSettledStatus().problems_size(), 0);
  EXPECT_OK(Produce(100010));
}

TEST_F(FeedServiceTest, ConsumerWithALaggingRelayReadsTheArchiveFromNewGroups) {
  ASSERT_OK(Register("indexer"));
  std::vector<std::unique_ptr<FeedClient>> clients(8);  // Each polls a random relay.
  for (auto& connected : clients) connected = ConnectClient();
  for (const SimulatedProcess* server : cluster.metadata_servers()) {
    if (server == &cluster.GetActiveServer(kShard)) continue;
    for (const SimulatedProcess* map_server : cluster.processes()) {
      simulator.network().Block(*map_server, *server);
    }
  }
  for (int count = 0; count < 12; ++count) cluster.AddNode();
  ASSERT_TRUE(cluster.RunUntilHealthy());
  ASSERT_OK(Produce(20000));
  ASSERT_GT(GetFeedPoolBytes(), 0U);
  for (auto& connected : clients) {
    client = std::move(connected);
    ExpectRead("indexer", /*start_record=*/0, 1, 20000);
  }
}

TEST_F(FeedServiceTest, SurvivesErasureOfEveryMetadataServer) {
  ASSERT_OK(Register("indexer"));
  ASSERT_OK(Produce(70000));
  ASSERT_OK(Acknowledge("indexer", 77));
  for (SimulatedProcess* server : cluster.metadata_servers()) {
    server->Crash();
    server->disk().Erase();
    server->Restart();
  }
  ExpectRead("indexer", /*start_record=*/0, 78, 70000);
}

TEST_F(FeedServiceTest, CallsWaitThroughALongOutage) {
  ASSERT_OK(Register("indexer"));
  ASSERT_OK(Produce(10));
  for (SimulatedProcess* server : cluster.metadata_servers()) server->Crash();
  simulator.Run([&]() -> Task<> {
    const auto acknowledge = [&]() -> Task<> {
      EXPECT_OK(co_await client->Acknowledge("indexer", kShard, 0, {.is_transient = true}));
    };
    const auto connect_and_acknowledge = [&]() -> Task<> {
      CO_ASSERT_OK_AND_ASSIGN(const auto command,
                              co_await FeedClient::Connect(pool, cluster.addresses()));
      EXPECT_OK(co_await command->Acknowledge("indexer", kShard, 0, {.is_transient = true}));
    };
    FeedConsumer consumer(*client, "indexer", kShard, /*start_record=*/0);
    uint64_t next_record = 1;
    TaskScope calls;
    calls.Spawn(connect_and_acknowledge());
    calls.Spawn(acknowledge());
    calls.Spawn(ExpectRecords(consumer, next_record, /*last_record=*/10));
    co_await simulator.driver().Sleep(5min);
    for (SimulatedProcess* server : cluster.metadata_servers()) server->Restart();
    co_await calls.Join();
    EXPECT_EQ(next_record, 11U);
  });
}

TEST(FeedFaultTest, CrashAtEachArchiveStepLosesNoRecordAndNoSpace) {
  for (const char* trace_point : {"feed.run_written", "feed.run_indexed"}) {
    SCOPED_TRACE(trace_point);
    FeedCluster feed;
    ASSERT_OK(feed.Register("indexer"));
    SimulatedProcess& server = feed.cluster.GetActiveServer(kShard);
    server.CrashAtTracePoint(trace_point);
    ASSERT_OK(feed.Produce(70000));
    feed.ExpectRead("indexer", /*start_record=*/0, 1, 70000);
    feed.simulator.RunFor(1s);  // The read may end before the worker thread's compression does.
    EXPECT_FALSE(server.is_running());
    feed.ExpectRead("indexer", /*start_record=*/0, 1, 70000);
    ASSERT_OK(feed.Acknowledge("indexer", 70000));
    EXPECT_EQ(feed.GetFeedPoolBytes(), 0U);
  }
}

// Follows the feed with random pauses, and now and then restarts from its own stored cursor.
Task<> ConsumeWithRestarts(FeedCluster& feed, std::string name, Duration max_pause,
                           uint64_t last_record) {
  RandomSource& random = feed.simulator.random();
  for (uint64_t next_record = 1; next_record <= last_record && !testing::Test::HasFailure();) {
    FeedConsumer consumer(*feed.client, name, kShard, next_record);
    co_await FeedCluster::ExpectRecords(
        consumer, next_record, std::min(last_record, next_record + random.DrawInteger(3000)));
    if (random.DrawBoolean(0.5)) EXPECT_OK(co_await consumer.AcknowledgeDelivered());
    co_await feed.simulator.driver().Sleep(random.DrawDuration({0s, max_pause}));
  }
}

Task<> InjectFaults(FeedCluster& feed) {
  RandomSource& random = feed.simulator.random();
  while (true) {
    co_await feed.simulator.driver().Sleep(random.DrawDuration({1s, 8s}));
    const auto& processes =
        random.DrawBoolean(0.7) ? feed.cluster.metadata_servers() : feed.cluster.nodes();
    SimulatedProcess& process = *processes[random.DrawInteger(processes.size())];
    if (random.DrawBoolean(0.3)) {
      process.Pause();
      co_await feed.simulator.driver().Sleep(random.DrawDuration({0s, 8s}));
      process.Resume();
    } else {
      process.CutPower();
      if (random.DrawBoolean(0.3)) process.disk().Erase();
      co_await feed.simulator.driver().Sleep(random.DrawDuration({0s, 8s}));
      process.Restart();
    }
  }
}

TEST(FeedFaultTest, ThreeConsumersSeeEachRecordOnceUnderRandomFaults) {
  constexpr uint64_t kLastRecord = 20000;
  uint64_t archive_read_count = 0;
  uint64_t deletion_count = 0;
  for (const uint64_t seed : GetTestSeeds(/*default_seed_count=*/10)) {
    FeedCluster feed(seed);
    TaskScope workload;
    for (const Duration max_pause : {0s, 2s, 10s}) {
      const std::string name = fmt::format("consumer-{}", max_pause / 1s);
      ASSERT_OK(feed.Register(name));
      workload.Spawn(ConsumeWithRestarts(feed, name, max_pause, kLastRecord));
    }
    workload.Spawn([&]() -> Task<> {
      for (uint64_t record = 50; record <= kLastRecord; record += 50) {
        CO_ASSERT_OK(co_await feed.ProduceThrough(record));
        co_await feed.simulator.driver().Sleep(100ms);
      }
    });
    TaskScope faults;
    faults.Spawn(InjectFaults(feed));
    feed.simulator.Run(workload.Join());
    archive_read_count += feed.simulator.GetTracePointCount("feed.archive_read");
    deletion_count += feed.simulator.GetTracePointCount("feed.segments_deregistered");
  }
  EXPECT_GT(archive_read_count, 0U);
  EXPECT_GT(deletion_count, 0U);
}

}  // namespace
}  // namespace epochfs
