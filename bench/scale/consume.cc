// A feed consumer that reads the backlog of every shard and counts its records.
#include "bench/run_context.h"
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
  double repeat_seconds = 0;
  double max_records_per_s = 1e9;
};

class BacklogReader {
 public:
  BacklogReader(Runtime& runtime, FeedClient& client, const ConsumeArguments& arguments)
      : runtime_(runtime), client_(client), arguments_(arguments) {}

  Task<Status> ConsumeShard(ShardId shard_id, const pb::FeedStatus& status) {
    const auto cursor =
        std::ranges::find(status.cursors(), arguments_.name, &pb::FeedCursor::consumer_name);
    if (cursor == status.cursors().end()) {
      co_return MakeError(ErrorCode::kNotFound, "consumer {:?} is not registered", arguments_.name);
    }
    const uint64_t position = cursor->acknowledged_record();
    const auto backlog = static_cast<double>(status.last_record() - position);
    const uint64_t last_record = position + static_cast<uint64_t>(backlog * arguments_.fraction);
    do {
      CO_RETURN_IF_ERROR(co_await ReadRange(shard_id, position, last_record));
    } while (position < last_record && GetElapsedSeconds() < arguments_.repeat_seconds);
    if (is_repeating()) co_return {};
    co_return co_await client_.Acknowledge(arguments_.name, shard_id, last_record,
                                           {.is_transient = true});
  }

  void PrintReport() const {
    Json report{{"record_count", record_count_},
                {"records_per_s", static_cast<double>(record_count_) / GetElapsedSeconds()}};
    for (int type = 0; type < std::ssize(populate_record_counts_); ++type) {
      const uint64_t count = populate_record_counts_[type];
      if (count > 0) report["populate_records"][pb::FeedRecord::Type_Name(type)] = count;
    }
    PrintJson(report);
  }

 private:
  // Reads the records in (position, last_record], which must have consecutive numbers.
  Task<Status> ReadRange(ShardId shard_id, uint64_t position, uint64_t last_record) {
    FeedConsumer consumer(client_, arguments_.name, shard_id);
    while (position < last_record &&
           (!is_repeating() || GetElapsedSeconds() < arguments_.repeat_seconds)) {
      CO_ASSIGN_OR_RETURN(const FeedBatch batch, co_await consumer.ReadBatch());
      for (const pb::FeedRecord* record : batch.records) {
        if (position == last_record) break;
        if (record->record() != ++position) {
          co_return MakeError(ErrorCode::kCorrupt, "shard={} delivered record={}, expected {}",
                              shard_id, record->record(), position);
        }
        ++record_count_;
        if (record->name().starts_with(kPopulateFilePrefix))
          ++populate_record_counts_.at(record->type());
      }
      const double due_seconds = static_cast<double>(record_count_) / arguments_.max_records_per_s;
      co_await runtime_.Sleep(FromSeconds(std::max(0.0, due_seconds - GetElapsedSeconds())));
    }
    co_return {};
  }

  bool is_repeating() const { return arguments_.repeat_seconds > 0; }
  double GetElapsedSeconds() const { return ToSeconds(runtime_.GetTime() - start_time_); }

  Runtime& runtime_;
  FeedClient& client_;
  const ConsumeArguments& arguments_;
  const TimePoint start_time_ = runtime_.GetTime();
  uint64_t record_count_ = 0;
  std::array<uint64_t, pb::FeedRecord::Type_ARRAYSIZE> populate_record_counts_{};  // By type.
};

Task<Status> RunConsume(SystemRuntime& runtime, FeedClient& client,
                        const ConsumeArguments& arguments) {
  CO_ASSIGN_OR_RETURN(const std::vector<pb::FeedStatus> shards, co_await client.GetStatus());
  BacklogReader reader(runtime, client, arguments);
  CO_RETURN_IF_ERROR(co_await ForEachConcurrently(shards, shards.size(), [&](const auto& status) {
    return reader.ConsumeShard(static_cast<ShardId>(&status - shards.data()), status);
  }));
  reader.PrintReport();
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
  command.AddOption("--repeat-seconds", &arguments.repeat_seconds,
                    "Read the backlog repeatedly for this long, and acknowledge nothing");
  command.AddOption("--rate", &arguments.max_records_per_s, "Records per second, at most")
      .SetRange(1, 1e9);
}

}  // namespace epochfs::bench
