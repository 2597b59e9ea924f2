#include <cerrno>
#include <cstdio>
#include <map>
#include <nlohmann/json.hpp>

#include "base/size.h"
#include "cli/commands.h"
#include "cli/feed_connection.h"
#include "cli/output.h"
#include "cli/termination.h"
#include "feed/feed_json.h"
#include "feed/feed_reader.h"
#include "indexer/indexer.h"

namespace epochfs {
namespace {

struct FeedArguments {
  Role GetRole() const { return is_admin || !key_name.empty() ? Role::kAdmin : Role::kConsumer; }

  std::string config_path;
  std::string consumer_name;
  std::optional<uint32_t> shard_id;
  std::optional<uint64_t> record;
  uint32_t worker_index = 0;
  uint32_t worker_count = 1;
  std::string database_path;
  std::string subtree;
  std::string key_name;
  bool is_admin = false;
  std::vector<std::string> type_names;
  bool should_add_paths = false;
  bool should_print_cursors = false;
  bool should_follow = false;
  bool should_exit_when_current = false;
  bool is_json = false;
};

Task<Status> RunRegister(SystemRuntime& /*runtime*/, FeedClient& client,
                         const FeedArguments& arguments) {
  if (!arguments.key_name.empty())
    return client.AssignConsumer(arguments.consumer_name, arguments.key_name);
  return client.RegisterConsumer(arguments.consumer_name);
}

Task<Status> RunDeregister(SystemRuntime& /*runtime*/, FeedClient& client,
                           const FeedArguments& arguments) {
  return client.DeregisterConsumer(arguments.consumer_name);
}

Task<Status> RunAcknowledge(SystemRuntime& /*runtime*/, FeedClient& client,
                            const FeedArguments& arguments) {
  return client.Acknowledge(arguments.consumer_name, ShardId{arguments.shard_id.value_or(0)},
                            arguments.record.value_or(0), {.is_transient = true});
}

Task<Status> RunList(SystemRuntime& /*runtime*/, FeedClient& client,
                     const FeedArguments& arguments) {
  CO_ASSIGN_OR_RETURN(const std::vector<pb::FeedStatus> shards, co_await client.GetStatus());
  std::map<std::string, std::map<size_t, pb::FeedCursor>> cursors_by_name;
  for (size_t shard_index = 0; shard_index < shards.size(); ++shard_index) {
    for (const pb::FeedCursor& cursor : shards[shard_index].cursors()) {
      cursors_by_name[cursor.consumer_name()][shard_index] = cursor;
    }
  }
  auto consumers = nlohmann::ordered_json::array();
  std::vector<std::vector<std::string>> rows = {
      {"CONSUMER", "SHARD", "ACKNOWLEDGED", "LAST", "LAG", "SHARD ARCHIVE", "KEY"}};
  for (const auto& [name, cursors] : cursors_by_name) {
    auto shard_cursors = nlohmann::ordered_json::array();
    uint64_t total_lag = 0;
    for (const auto& [shard_index, cursor] : cursors) {
      const uint64_t acknowledged_record = cursor.acknowledged_record();
      const pb::FeedStatus& shard = shards[shard_index];
      const uint64_t lag = cursor.lag();
      total_lag += lag;
      shard_cursors.push_back({{"shard", shard_index},
                               {"acknowledged_record", acknowledged_record},
                               {"last_record", shard.last_record()},
                               {"lag", lag},
                               {"archive_bytes", shard.archive_bytes()},
                               {"key", cursor.key_name()}});
      rows.push_back({name, std::to_string(shard_index), std::to_string(acknowledged_record),
                      std::to_string(shard.last_record()), std::to_string(lag),
                      FormatSize(shard.archive_bytes()), cursor.key_name()});
    }
    consumers.push_back({{"name", name}, {"lag", total_lag}, {"shards", shard_cursors}});
  }
  if (arguments.is_json) {
    PrintJson(consumers);
  } else {
    PrintTable(rows);
  }
  co_return Status{};
}

Status PrintBatch(const ShardBatch& batch, bool should_print_cursor) {
  std::string lines;
  for (const pb::FeedRecord* record : batch.records)
    AppendRecordJson(batch.shard_id, *record, lines);
  if (should_print_cursor && batch.cursor != 0) {
    lines +=
        fmt::format(R"({{"shard":{},"record":{},"type":"cursor"}})", batch.shard_id, batch.cursor) +
        "\n";
  }
  if (std::fwrite(lines.data(), 1, lines.size(), stdout) != lines.size() ||
      std::fflush(stdout) != 0) {
    return MakeSystemError(errno, "cannot write to standard output");
  }
  return {};
}

Result<FeedReaderOptions> MakeReaderOptions(FeedClient& client, const FeedArguments& arguments) {
  if (arguments.record == 0) {
    return MakeError(ErrorCode::kInvalidArgument, "--from 0: records are numbered from 1");
  }
  FeedReaderOptions options{.worker_index = arguments.worker_index,
                            .worker_count = arguments.worker_count,
                            .should_stop_at_end = !arguments.should_follow,
                            .should_add_paths = arguments.should_add_paths};
  for (const std::string& name : arguments.type_names)
    RETURN_IF_ERROR(options.filter.SetTypes(name));
  if (!arguments.subtree.empty()) RETURN_IF_ERROR(options.filter.SetSubtree(arguments.subtree));
  if (arguments.shard_id) {
    options.shard_id = ShardId{*arguments.shard_id};
    options.start_records.assign(client.shard_count(), arguments.record.value_or(0));
  }
  RETURN_IF_ERROR(ValidateReaderOptions(options, client));
  return options;
}

Task<Status> PrintRecords(FeedClient& client, const FeedArguments& arguments) {
  CO_ASSIGN_OR_RETURN(FeedReaderOptions options, MakeReaderOptions(client, arguments));
  FeedReader reader(client, arguments.consumer_name, std::move(options));
  while (!reader.IsAtEnd()) {
    const Result<ShardBatch> batch = co_await reader.ReadBatch();
    if (arguments.should_follow && !batch && IsTransientError(batch.error().code)) {
      LOG(kWarning, "{}; retrying", batch.error().message);
      continue;
    }
    if (!batch) co_return std::unexpected(batch.error());
    CO_RETURN_IF_ERROR(PrintBatch(*batch, arguments.should_print_cursors));
  }
  co_return Status{};
}

Task<Status> RunRead(SystemRuntime& runtime, FeedClient& client, const FeedArguments& arguments) {
  Task<Status> task = PrintRecords(client, arguments);
  if (arguments.should_follow) task = RunUntilTerminationSignal(runtime, std::move(task));
  co_return co_await task;
}

Task<Status> RunIndex(SystemRuntime& runtime, FeedClient& client, const FeedArguments& arguments) {
  Task<Status> task = RunIndexer(
      runtime, client,
      {arguments.consumer_name, arguments.database_path, arguments.should_exit_when_current});
  if (!arguments.should_exit_when_current)
    task = RunUntilTerminationSignal(runtime, std::move(task));
  return task;
}

void AddAdminFlag(Command command, FeedArguments& arguments) {
  command.AddFlag("--admin", &arguments.is_admin, "Use the admin key, which manages any consumer");
}

// Adds NAME and --config to `command`.
template <auto kHandler>
FeedArguments& SetConsumerHandler(Command command) {
  FeedArguments& arguments = command.SetHandler(RunWithFeedClient<FeedArguments, kHandler>);
  command.AddOption("NAME", &arguments.consumer_name, "The consumer's name").SetRequired();
  command.AddConfigOption(&arguments.config_path);
  return arguments;
}

void AddReadCommand(Command feed) {
  Command read = feed.AddCommand(
      "read", "Print unacknowledged records as JSON Lines, without acknowledging them",
      "epochfs feed read indexer --shard 0 --from 42 --follow");
  FeedArguments& arguments = SetConsumerHandler<RunRead>(read);
  const Option shard = read.AddOption("--shard", &arguments.shard_id, "Read only this shard");
  read.AddOption("--from", &arguments.record, "The first record to print").SetDependentOn(shard);
  read.AddFlag("--paths", &arguments.should_add_paths, "Add path and new_path, as of each change");
  read.AddOption(
      "--under", &arguments.subtree,
      "Print only this subtree's records, with paths. Relative to the root of the file system");
  read.AddOption("--type", &arguments.type_names, "Print only these types, comma-separated")
      .SetOneArgumentPerUse();
  read.AddFlag("--cursors", &arguments.should_print_cursors,
               "Also print lines of the type cursor, to acknowledge omitted records");
  Option workers = read.AddOption("--workers", &arguments.worker_count,
                                  "Divide the shards among this many processes");
  workers.SetExclusiveWith(shard);
  read.AddOption("--worker", &arguments.worker_index, "This process's index among them, from 0")
      .SetDependentOn(workers);
  read.AddFlag("--follow", &arguments.should_follow, "Keep printing new records");
}

void AddIndexCommand(Command feed) {
  Command index =
      feed.AddCommand("index", "Keep SQLite tables of the namespace: scan it, then follow the feed",
                      "epochfs feed index indexer --database index.sqlite");
  FeedArguments& arguments = SetConsumerHandler<RunIndex>(index);
  index.AddOption("--database", &arguments.database_path, "The SQLite file").SetRequired();
  index.AddFlag("--until-current", &arguments.should_exit_when_current,
                "Exit at the current end of the feed");
}

void AddAcknowledgeCommand(Command feed) {
  Command acknowledge = feed.AddCommand("ack", "Durably acknowledge a shard's records",
                                        "epochfs feed ack indexer --shard 0 --through 42");
  FeedArguments& arguments = SetConsumerHandler<RunAcknowledge>(acknowledge);
  AddAdminFlag(acknowledge, arguments);
  acknowledge.AddOption("--shard", &arguments.shard_id, "The shard").SetRequired();
  acknowledge.AddOption("--through", &arguments.record, "The last record to acknowledge")
      .SetRequired();
}

}  // namespace

void AddFeedCommand(Command root) {
  Command feed = root.AddCommand("feed", "Consume the change feed", "epochfs feed read indexer");
  Command register_command =
      feed.AddCommand("register", "Add a consumer, starting at each shard's next record",
                      "epochfs feed register indexer");
  register_command.AddOption(
      "--key", &SetConsumerHandler<RunRegister>(register_command).key_name,
      "Give the new or existing consumer to these comma-separated keys. Uses the admin key");
  Command deregister =
      feed.AddCommand("deregister", "Remove a consumer and release its unacknowledged records",
                      "epochfs feed deregister indexer");
  AddAdminFlag(deregister, SetConsumerHandler<RunDeregister>(deregister));
  Command list =
      feed.AddCommand("list", "Show each consumer's cursors and lag", "epochfs feed list --json");
  FeedArguments& arguments = list.SetHandler(RunWithFeedClient<FeedArguments, RunList>);
  list.AddJsonFlag(&arguments.is_json);
  AddAdminFlag(list, arguments);
  list.AddConfigOption(&arguments.config_path);
  AddReadCommand(feed);
  AddAcknowledgeCommand(feed);
  AddIndexCommand(feed);
}

}  // namespace epochfs
