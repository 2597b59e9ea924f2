// Measures the change feed of one shard with synthetic records. docs/feed.md has the commands.
#include "bench/results/histogram.h"
#include "cli/command.h"
#include "cli/feed_connection.h"
#include "feed/feed_consumer.h"
#include "support/synthetic_feed_shard.h"

namespace epochfs {
namespace {

struct Arguments {
  std::string config_path;
  std::string name;
  uint64_t last_record = 0;
  uint64_t records_per_second = 0;
};

Task<Status> RunServer(SystemRuntime& runtime, const Arguments& arguments) {
  CO_ASSIGN_OR_RETURN(const ClusterConfig config, LoadClusterConfig(arguments.config_path));
  CO_ASSIGN_OR_RETURN(const NodeConfig node, config.FindNode(arguments.name));
  CO_ASSIGN_OR_RETURN(const ServerOptions options, LoadServerOptions(config, node));
  co_return co_await RunSyntheticFeedServer(runtime, options, {});
}

Task<Status> RunProducer(SystemRuntime& runtime, const Arguments& arguments) {
  CO_ASSIGN_OR_RETURN(const auto access, LoadClusterAccess(arguments.config_path, Role::kServer));
  ConnectionPool pool(runtime, access.keyring);
  const RpcClient rpc(pool);
  MapFollower follower(rpc, {.source_addresses = access.map_addresses});
  CO_ASSIGN_OR_RETURN(const pb::FeedStatus initial,
                      co_await CallShard(rpc, follower, ShardId{0}, kGetFeedStatus, {}));
  const TimePoint start_time = runtime.GetTime();
  for (pb::AcknowledgeFeedRequest request; request.through_record() < arguments.last_record;) {
    const uint64_t due_record = initial.last_record() + ((runtime.GetTime() - start_time) / 1ms *
                                                         arguments.records_per_second / 1000);
    request.set_through_record(arguments.records_per_second == 0
                                   ? arguments.last_record
                                   : std::min(due_record, arguments.last_record));
    CO_RETURN_IF_ERROR(co_await CallShard(rpc, follower, ShardId{0}, kProduceRecords, request));
  }
  fmt::print("produced records_per_s={:.0f}\n",
             static_cast<double>(arguments.last_record - initial.last_record()) /
                 ToSeconds(runtime.GetTime() - start_time));
  co_return Status{};
}

Task<Status> RunConsumer(SystemRuntime& runtime, FeedClient& client, const Arguments& arguments) {
  FeedConsumer consumer(client, arguments.name, ShardId{0});
  bench::Histogram lags;
  const TimePoint start_time = runtime.GetTime();
  TimePoint acknowledgement_time = start_time;
  for (uint64_t last_record = 0; last_record < arguments.last_record;) {
    CO_ASSIGN_OR_RETURN(const FeedBatch batch, co_await consumer.ReadBatch());
    const TimePoint now = runtime.GetTime();
    for (const pb::FeedRecord* record : batch.records) {
      last_record = record->record();
      CHECK(record->other_inodes(0).version() == last_record, "record={}", last_record);
      lags.Record(batch.GetLag(*record, now));
    }
    if (runtime.GetTime() - acknowledgement_time >= 1s) {
      CO_RETURN_IF_ERROR(co_await consumer.AcknowledgeDelivered());
      acknowledgement_time = runtime.GetTime();
    }
  }
  fmt::print("consumed record_count={} records_per_s={:.0f} p50_lag_ms={} p99_lag_ms={}\n",
             lags.CountSamples(),
             static_cast<double>(lags.CountSamples()) / ToSeconds(runtime.GetTime() - start_time),
             lags.GetQuantile(0.5) / 1ms, lags.GetQuantile(0.99) / 1ms);
  co_return co_await consumer.AcknowledgeDelivered();
}

void AddCommands(Command root) {
  Command serve = root.AddCommand("serve", "Replace a stopped metadata server",
                                  "feed_benchmark serve metadata-0");
  Arguments& server = serve.SetHandler(RunServer);
  serve.AddConfigOption(&server.config_path);
  serve.AddOption("NAME", &server.name, "The server's name").SetRequired();

  Command produce = root.AddCommand("produce", "Commit records",
                                    "feed_benchmark produce --through 800000 --rate 80000");
  Arguments& producer = produce.SetHandler(RunProducer);
  produce.AddConfigOption(&producer.config_path);
  produce.AddOption("--through", &producer.last_record, "The last record").SetRequired();
  produce.AddOption("--rate", &producer.records_per_second, "Records per second; 0 is unlimited");

  Command consume = root.AddCommand("consume", "Read, verify and acknowledge records",
                                    "feed_benchmark consume indexer --through 800000");
  Arguments& consumer = consume.SetHandler(RunWithFeedClient<Arguments, RunConsumer>);
  consume.AddConfigOption(&consumer.config_path);
  consume.AddOption("NAME", &consumer.name, "A registered consumer").SetRequired();
  consume.AddOption("--through", &consumer.last_record, "The last record").SetRequired();
}

}  // namespace
}  // namespace epochfs

int main(int argc, char** argv) {
  return epochfs::Command::RunProgram(argc, argv, epochfs::AddCommands);
}
