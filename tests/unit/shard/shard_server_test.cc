#include "shard/server/shard_server.h"

#include "map/shard_call.h"
#include "shard/keys.h"
#include "support/shard_cluster_fixture.h"

namespace epochfs {
namespace {

constexpr ShardId kShard{0};
constexpr Method<pb::ReadManifestRequest, pb::EpochResponse> kGetTakeoverEpoch{
    {499, "GetTakeoverEpoch", Role::kServer}};

class SlowServices final : public ShardServices {
 public:
  explicit SlowServices(ShardContext& context) : context_(context) {}
  static void RegisterMethods(const ShardRoutes<SlowServices>& routes) {
    routes.Add(kGetTakeoverEpoch, &SlowServices::GetTakeoverEpoch);
  }
  Task<Status> Start() override { co_return {}; }
  void SetMemoryBudget(uint64_t grant_bytes, uint64_t /*listing_bytes*/) override {
    context_.grant_budget_bytes = grant_bytes;
  }

 private:
  Task<Result<pb::EpochResponse>> GetTakeoverEpoch(CallContext&, pb::ReadManifestRequest&) {
    co_await context_.runtime.Sleep(8s);
    pb::EpochResponse response;
    response.set_epoch(ToInteger(context_.takeover_epoch));
    co_return response;
  }

  ShardContext& context_;
};

class ShardServerTest : public testing::Test {
 protected:
  ShardApplication MakeApplication() {
    ShardApplication application = ShardApplication::Create<SlowServices>();
    application.create_services = [this](ShardContext& context) {
      if (context.shard_id == kShard) store = &context.store;
      contexts[context.shard_id] = &context;
      return std::make_unique<SlowServices>(context);
    };
    return application;
  }

  Task<Result<pb::EpochResponse>> CallSlowMethod(ShardId shard_id) {
    pb::ReadManifestRequest request;
    request.set_shard_id(ToInteger(shard_id));
    co_return co_await CallShard(rpc, cluster.follower(), shard_id, kGetTakeoverEpoch, request);
  }

  ShardStore* store = nullptr;                      // Of the latest activation of kShard.
  std::map<ShardId, const ShardContext*> contexts;  // Of the latest activations.
  Simulator simulator;
  ShardClusterFixture cluster{
      simulator,
      {.metadata = {.memory_budget_bytes = 4 * kMiB}},
      [this](Runtime& runtime, ServerOptions server, MetadataServerOptions options) {
        return RunShardServer(runtime, std::move(server), options, MakeApplication());
      }};
  RpcClient rpc{cluster.pool()};
};

TEST_F(ShardServerTest, RefusesRequestsForShardsThatAreNotActiveHere) {
  simulator.RunFor(5s);
  const Address standby_address = cluster.map().FindShard(kShard)->standby().address();
  pb::ReadManifestRequest request;
  EXPECT_ERROR(simulator.Run(rpc.Call(kGetTakeoverEpoch, standby_address, request)),
               ErrorCode::kWrongServer);
  request.set_shard_id(2);
  EXPECT_ERROR(simulator.Run(rpc.Call(kGetTakeoverEpoch, standby_address, request)),
               ErrorCode::kWrongServer);  // A newer map may have that shard.
}

TEST_F(ShardServerTest, HandsAShardBackWithoutALeaseWaitOrAFailedCall) {
  SimulatedProcess& server = cluster.GetActiveServer(kShard);
  server.Crash();
  ASSERT_TRUE(simulator.Run(cluster.WaitUntilShardsServe()));
  server.Restart();
  const Duration deadline = simulator.elapsed() + 2min;
  while (simulator.GetTracePointCount("shard.lease_released") == 0) {
    ASSERT_LT(simulator.elapsed(), deadline);
    std::vector<Task<Result<pb::EpochResponse>>> calls;
    calls.push_back(CallSlowMethod(ShardId{0}));
    calls.push_back(CallSlowMethod(ShardId{1}));
    const auto responses = simulator.Run(WaitForAll(std::move(calls)));
    for (const pb::ShardAssignment& shard : cluster.map().shards()) {
      ASSERT_OK(responses[shard.shard_id()]);
      EXPECT_EQ(responses[shard.shard_id()]->epoch(), shard.takeover_epoch());
    }
  }
  EXPECT_NE(&cluster.GetActiveServer(ShardId{0}), &cluster.GetActiveServer(ShardId{1}));
}

TEST_F(ShardServerTest, DividesItsMemoryAgainWhenItGainsOrLosesAShard) {
  simulator.RunFor(10s);
  EXPECT_EQ(contexts[kShard]->grant_budget_bytes, kMiB);
  SimulatedProcess& other_server = cluster.GetActiveServer(ShardId{1});
  other_server.Crash();
  ASSERT_TRUE(simulator.Run(cluster.WaitUntilShardsServe()));
  simulator.RunFor(10s);
  for (const auto& [shard_id, context] : contexts) {
    EXPECT_EQ(context->grant_budget_bytes, 768 * kKiB);
  }
  other_server.Restart();
  simulator.RunFor(2min);
  for (const auto& [shard_id, context] : contexts) EXPECT_EQ(context->grant_budget_bytes, kMiB);
}

TEST_F(ShardServerTest, PredecessorAnswersNoReadOnceItsSuccessorServes) {
  simulator.RunFor(10s);
  ShardStore& old_store = *store;
  SimulatedProcess& server = cluster.GetActiveServer(kShard);
  size_t read_count = 0;
  server.Spawn([&]() -> Task<> {
    for (;; co_await server.Sleep(1ms)) {
      EXPECT_OK(co_await old_store.Execute([](Transaction&) { return Status(); }));
      CO_ASSERT_TRUE(store == &old_store);
      ++read_count;
    }
  });
  for (SimulatedProcess* map_server : cluster.processes()) {
    simulator.network().Partition(server, *map_server);
  }
  ASSERT_TRUE(
      simulator.RunUntil([&] { return simulator.GetTracePointCount("map.shard_failover"); }));
  simulator.network().Isolate(server);
  const size_t read_count_at_failover = read_count;
  ASSERT_TRUE(simulator.RunUntil([&] { return store != &old_store; }));
  simulator.RunFor(5s);
  EXPECT_GT(read_count, read_count_at_failover);
  server.Crash();
}

TEST_F(ShardServerTest, RefusesRequestsDuringALongStallOfTheJournal) {
  simulator.RunFor(5s);
  for (SimulatedProcess* node : cluster.nodes()) node->Pause();
  SimulatedProcess& server = cluster.GetActiveServer(kShard);
  server.Spawn([&]() -> Task<> {
    EXPECT_OK(co_await store->Execute([](Transaction&) { return Status(); }));
  });
  simulator.RunFor(1min);
  const Address address = cluster.map().FindShard(kShard)->active().address();
  EXPECT_ERROR(simulator.Run(rpc.Call(kGetTakeoverEpoch, address, {})), ErrorCode::kWrongServer);
  for (SimulatedProcess* node : cluster.nodes()) node->Resume();
  EXPECT_OK(simulator.Run(CallSlowMethod(kShard)));
}

TEST_F(ShardServerTest, ScansAPartitionThatIsLargerThanTheCache) {
  constexpr uint64_t kKeyCount = 50'000;
  constexpr uint64_t kTransactionCount = 100;
  constexpr Partition kPartition{Table::kDirectoryEntry, 5};
  simulator.Run([&]() -> Task<> {
    for (uint64_t first = 0; first < kTransactionCount; ++first) {
      CO_ASSERT_OK(co_await store->Execute([&](Transaction& transaction) -> Status {
        for (uint64_t index = first; index < kKeyCount; index += kTransactionCount) {
          transaction.Put(kPartition, EncodeKey(index), "value");
        }
        return {};
      }));
    }
    uint64_t key_count = 0;
    CO_ASSERT_OK(co_await ScanPartition(*store, kPartition, [&](auto key, auto) -> Status {
      EXPECT_EQ(DecodeKey(key), key_count++);
      return {};
    }));
    EXPECT_EQ(key_count, kKeyCount);
    EXPECT_EQ(co_await store->ListOwners(kPartition.table, 0, 10), std::vector<uint64_t>{5});
    EXPECT_EQ(co_await store->ListOwners(kPartition.table, 6, 10), std::vector<uint64_t>{});
  });
  EXPECT_LT(simulator.GetTracePointCount("shard.cache_miss"), kKeyCount / 200);
}

}  // namespace
}  // namespace epochfs
