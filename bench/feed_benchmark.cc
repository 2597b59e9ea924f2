// Measures the change feed with synthetic records or files. docs/feed.md has the commands.
#include <fcntl.h>
#include <sys/stat.h>

#include "bench/results/histogram.h"
#include "cli/command.h"
#include "cli/feed_connection.h"
#include "client/client.h"
#include "client/process_options.h"
#include "feed/feed_reader.h"
#include "runtime/for_each.h"
#include "support/synthetic_feed_shard.h"

namespace epochfs {
namespace {

struct Arguments {
  std::string config_path;
  std::string name;
  uint64_t last_record = 0;
  uint64_t records_per_second = 0;
  uint32_t directory_count = 1;
};

Task<Status> RunServer(SystemRuntime& runtime, const Arguments& arguments) {
  CO_ASSIGN_OR_RETURN(const ClusterConfig config, LoadClusterConfig(arguments.config_path));
  CO_ASSIGN_OR_RETURN(const NodeConfig node, config.FindNode(arguments.name));
  CO_ASSIGN_OR_RETURN(const ServerOptions options, LoadServerOptions(config, node));
  co_return co_await RunSyntheticFeedServer(runtime, options, {});
}

Task<Status> RunProducer(SystemRuntime& runtime, FeedClient& client, const Arguments& arguments) {
  CO_ASSIGN_OR_RETURN(const std::vector<pb::FeedStatus> shards, co_await client.GetStatus());
  const TimePoint start_time = runtime.GetTime();
  uint64_t record_count = 0;
  const auto produce_records = [&](const pb::FeedStatus& initial) -> Task<Status> {
    pb::AcknowledgeFeedRequest request;
    request.set_shard_id(&initial - shards.data());
    while (request.through_record() < arguments.last_record) {
      const uint64_t due_count = (runtime.GetTime() - start_time) / 1ms *
                                 arguments.records_per_second / 1000 / shards.size();
      request.set_through_record(
          arguments.records_per_second == 0
              ? arguments.last_record
              : std::min(initial.last_record() + due_count, arguments.last_record));
      CO_RETURN_IF_ERROR(co_await CallShard(client.rpc(), client.map_follower(),
                                            ShardId{request.shard_id()}, kProduceRecords, request));
      co_await runtime.Sleep(2ms);
    }
    record_count += arguments.last_record - initial.last_record();
    co_return {};
  };
  CO_RETURN_IF_ERROR(co_await ForEachConcurrently(shards, shards.size(), produce_records));
  fmt::print("produced records_per_s={:.0f}\n",
             static_cast<double>(record_count) / ToSeconds(runtime.GetTime() - start_time));
  co_return Status{};
}

Task<Status> RunConsumer(SystemRuntime& runtime, FeedClient& client, const Arguments& arguments) {
  FeedReader reader(client, arguments.name);
  bench::Histogram lags;
  const TimePoint start_time = runtime.GetTime();
  std::vector<TimePoint> acknowledgement_times(client.shard_count(), start_time);
  TaskScope acknowledgements;
  const auto acknowledge_records = [&](ShardId shard_id, uint64_t cursor) -> Task<> {
    const Status status = co_await client.Acknowledge(arguments.name, shard_id, cursor);
    CHECK(status, "{}", status.error().message);
  };
  for (size_t finished_count = 0; finished_count < acknowledgement_times.size();) {
    CO_ASSIGN_OR_RETURN(const ShardBatch batch, co_await reader.ReadBatch());
    const TimePoint now = runtime.GetTime();
    for (const pb::FeedRecord* record : batch.records) {
      CHECK(record->other_inodes(0).version() == record->record(), "record={}", record->record());
      lags.Record(batch.GetLag(*record, now));
    }
    const bool is_finished = batch.cursor == arguments.last_record;
    finished_count += is_finished ? 1 : 0;
    TimePoint& acknowledgement_time = acknowledgement_times.at(ToInteger(batch.shard_id));
    if (is_finished || now - acknowledgement_time >= 1s) {
      acknowledgement_time = now;
      acknowledgements.Spawn(acknowledge_records(batch.shard_id, batch.cursor));
    }
  }
  fmt::print("consumed record_count={} records_per_s={:.0f} p50_lag_ms={} p99_lag_ms={}\n",
             lags.CountSamples(),
             static_cast<double>(lags.CountSamples()) / ToSeconds(runtime.GetTime() - start_time),
             lags.GetQuantile(0.5) / 1ms, lags.GetQuantile(0.99) / 1ms);
  co_await acknowledgements.Join();
  co_return Status{};
}

// Gives four records.
Task<Status> WriteFile(Client& client, InodeId directory, const std::string& name) {
  const Credentials caller;
  const std::string temporary_name = name + ".tmp";
  CO_ASSIGN_OR_RETURN(const OpenedFile file,
                      co_await client.Create(caller, directory, temporary_name, 0644, O_WRONLY));
  CO_RETURN_IF_ERROR(co_await client.Write(file.handle, 0, Bytes::Copy("x")));
  CO_RETURN_IF_ERROR(client.Close(file.handle));
  CO_RETURN_IF_ERROR(co_await client.Rename(caller, directory, temporary_name, directory, name));
  co_return co_await client.SetXattr(caller, InodeId{file.attributes.inode()}, "user.sample", "x");
}

// Writes /TREE.N/N/files/N.INDEX.bam for each N, and renames /TREE.N to /TREE.N+1 in between.
Task<Status> WriteTree(Client& client, std::string tree, uint32_t directory_count) {
  constexpr int kFileCount = 50;
  const Credentials caller;
  const auto get_tree_name = [&](uint32_t number) { return fmt::format("{}.{}", tree, number); };
  const auto make_directory = [&](InodeId parent, std::string name) -> Task<Result<InodeId>> {
    CO_ASSIGN_OR_RETURN(const auto attributes,
                        co_await client.MakeNode(caller, parent, name, S_IFDIR | 0755));
    co_return InodeId{attributes.inode()};
  };
  CO_ASSIGN_OR_RETURN(const InodeId top, co_await make_directory(kRootInodeId, get_tree_name(0)));
  for (uint32_t number = 0; number < directory_count; ++number) {
    CO_ASSIGN_OR_RETURN(InodeId directory, co_await make_directory(top, std::to_string(number)));
    CO_ASSIGN_OR_RETURN(directory, co_await make_directory(directory, "files"));
    for (int index = 0; index < kFileCount; ++index) {
      CO_RETURN_IF_ERROR(
          co_await WriteFile(client, directory, fmt::format("{}.{}.bam", number, index)));
    }
    CO_RETURN_IF_ERROR(co_await client.Rename(caller, kRootInodeId, get_tree_name(number),
                                              kRootInodeId, get_tree_name(number + 1)));
  }
  co_return {};
}

Task<Status> RunFileWriter(SystemRuntime& runtime, const Arguments& arguments) {
  constexpr int kTreeCount = 250;
  CO_ASSIGN_OR_RETURN(const auto access, LoadClusterAccess(arguments.config_path, Role::kClient));
  ConnectionPool pool(runtime, access.keyring);
  Client client(pool, MakeProcessClientOptions(access.map_addresses));
  CO_RETURN_IF_ERROR(co_await client.Start());
  std::vector<Task<Status>> tasks;
  tasks.reserve(kTreeCount);
  for (int index = 0; index < kTreeCount; ++index) {
    tasks.push_back(
        WriteTree(client, fmt::format("{}-{}", arguments.name, index), arguments.directory_count));
  }
  CO_RETURN_IF_ERROR(co_await WaitForAllToSucceed(std::move(tasks)));
  co_await client.Stop();
  co_return {};
}

void AddCommands(Command root) {
  Command serve = root.AddCommand("serve", "Replace a stopped metadata server",
                                  "feed_benchmark serve metadata-0");
  Arguments& server = serve.SetHandler(RunServer);
  serve.AddConfigOption(&server.config_path);
  serve.AddOption("NAME", &server.name, "The server's name").SetRequired();

  Command produce = root.AddCommand("produce", "Commit records",
                                    "feed_benchmark produce --through 800000 --rate 80000");
  Arguments& producer = produce.SetHandler(RunWithFeedClient<Arguments, RunProducer>);
  produce.AddConfigOption(&producer.config_path);
  produce.AddOption("--through", &producer.last_record, "Each shard's last record").SetRequired();
  produce.AddOption("--rate", &producer.records_per_second, "Records per second; 0 is unlimited");

  Command write = root.AddCommand("write-files", "Write 250 trees, and keep renaming their tops",
                                  "feed_benchmark write-files first --directories 25");
  Arguments& writer = write.SetHandler(RunFileWriter);
  write.AddConfigOption(&writer.config_path);
  write.AddOption("NAME", &writer.name, "The prefix of the trees' names").SetRequired();
  write.AddOption("--directories", &writer.directory_count, "Directories of 50 files per tree");

  Command consume = root.AddCommand("consume", "Read, verify and acknowledge records",
                                    "feed_benchmark consume indexer --through 800000");
  Arguments& consumer = consume.SetHandler(RunWithFeedClient<Arguments, RunConsumer>);
  consume.AddConfigOption(&consumer.config_path);
  consume.AddOption("NAME", &consumer.name, "A registered consumer").SetRequired();
  consume.AddOption("--through", &consumer.last_record, "Each shard's last record").SetRequired();
}

}  // namespace
}  // namespace epochfs

int main(int argc, char** argv) {
  return epochfs::Command::RunProgram(argc, argv, epochfs::AddCommands);
}
