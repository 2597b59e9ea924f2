// A feed consumer that reads the backlog of every shard and counts its records by type.
#include "cli/feed_connection.h"
#include "cli/output.h"
#include "client_set.h"
#include "feed/feed_consumer.h"
#include "runtime/for_each.h"

namespace epochfs::bench {
namespace {

struct ConsumeArguments {
  std::string config_path;
  std::string name;
  double fraction = 1;
};

using TypeCounts = std::array<uint64_t, pb::FeedRecord::Type_ARRAYSIZE>;

// Reads and acknowledges `fraction` of the backlog, which must have consecutive record numbers.
Task<Status> ConsumeShard(FeedClient& client, const ConsumeArguments& arguments, ShardId shard_id,
                          const pb::FeedStatus& status, TypeCounts& counts) {
  const auto cursor =
      std::ranges::find(status.cursors(), arguments.name, &pb::FeedCursor::consumer_name);
  if (cursor == status.cursors().end()) {
    co_return MakeError(ErrorCode::kNotFound, "consumer {:?} is not registered", arguments.name);
  }
  uint64_t position = cursor->acknowledged_record();
  const auto backlog = static_cast<double>(status.last_record() - position);
  const uint64_t last_record = position + static_cast<uint64_t>(backlog * arguments.fraction);
  FeedConsumer consumer(client, arguments.name, shard_id);
  while (position < last_record) {
    CO_ASSIGN_OR_RETURN(const FeedBatch batch, co_await consumer.ReadBatch());
    for (const pb::FeedRecord* record : batch.records) {
      if (position == last_record) break;
      if (record->record() != ++position) {
        co_return MakeError(ErrorCode::kCorrupt, "shard={} delivered record={}, expected {}",
                            shard_id, record->record(), position);
      }
      ++counts.at(record->type());
    }
  }
  co_return co_await client.Acknowledge(arguments.name, shard_id, position, {.is_transient = true});
}

Task<Status> RunConsume(SystemRuntime& runtime, FeedClient& client,
                        const ConsumeArguments& arguments) {
  CO_ASSIGN_OR_RETURN(const std::vector<pb::FeedStatus> shards, co_await client.GetStatus());
  const TimePoint start_time = runtime.GetTime();
  TypeCounts counts{};
  CO_RETURN_IF_ERROR(co_await ForEachConcurrently(shards, shards.size(), [&](const auto& status) {
    const auto shard_id = static_cast<ShardId>(&status - shards.data());
    return ConsumeShard(client, arguments, shard_id, status, counts);
  }));
  Json report;
  uint64_t record_count = 0;
  for (int type = 0; type < std::ssize(counts); ++type) {
    if (counts[type] > 0) report["type_counts"][pb::FeedRecord::Type_Name(type)] = counts[type];
    record_count += counts[type];
  }
  report["record_count"] = record_count;
  report["records_per_s"] =
      static_cast<double>(record_count) / ToSeconds(runtime.GetTime() - start_time);
  PrintJson(report);
  co_return {};
}

}  // namespace

void AddConsumeCommand(Command root) {
  Command command = root.AddCommand("consume", "Read and acknowledge a consumer's backlog",
                                    "scale_benchmark consume indexer --fraction 0.5");
  ConsumeArguments& arguments = command.SetHandler(RunWithFeedClient<ConsumeArguments, RunConsume>);
  command.AddConfigOption(&arguments.config_path);
  command.AddOption("NAME", &arguments.name, "A registered consumer").SetRequired();
  command.AddOption("--fraction", &arguments.fraction, "Of each shard's backlog").SetRange(0, 1);
}

}  // namespace epochfs::bench
