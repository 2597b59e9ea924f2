// `epochfs top`
#include <unistd.h>

#include <map>
#include <nlohmann/json.hpp>

#include "base/size.h"
#include "cli/admin/admin_connection.h"
#include "cli/admin/client_report.h"
#include "cli/admin/cluster_health.h"
#include "cli/commands.h"
#include "cli/output.h"
#include "rpc/metrics_method.h"

namespace epochfs {
namespace {

using Json = nlohmann::ordered_json;

constexpr Duration kMetricsTimeout = 1s;
constexpr int kMaxProblemCount = 5;
constexpr const char* kClearScreen = "\033[H\033[2J";

struct TopArguments {
  std::string config_path;
  double interval_seconds = 2;
  std::optional<uint32_t> report_count;
  uint32_t row_count = 10;
  bool is_json = false;
};

enum class ColumnType : uint8_t { kGauge, kBytes, kRate, kByteRate, kMeanLatency };

struct Column {
  const char* header;
  const char* json_key;
  const char* metric_name;
  ColumnType type;
};

using enum ColumnType;
// The first column of each table orders its rows.
constexpr auto kMetadataColumns = std::to_array<Column>({
    {"MUTATIONS/s", "mutations_per_s", "epochfs_metadata_mutations_total", kRate},
    {"QUERIES/s", "queries_per_s", "epochfs_metadata_queries_total", kRate},
    {"REVOKES/s", "revocations_per_s", "epochfs_metadata_revocations_total", kRate},
    {"JOURNAL", "journal_ms", "epochfs_shard_journal_batch_seconds", kMeanLatency},
    {"SESSIONS", "session_count", "epochfs_metadata_sessions", kGauge},
    {"GRANTS", "grant_count", "epochfs_metadata_grants", kGauge},
    {"FEED LAG", "feed_lag_records", "epochfs_feed_lag_records", kGauge},
});
constexpr auto kStorageColumns = std::to_array<Column>({
    {"APPENDS/s", "appends_per_s", "epochfs_storage_append_seconds_count", kRate},
    {"WRITE/s", "written_bytes_per_s", "epochfs_storage_appended_bytes_total", kByteRate},
    {"READ/s", "read_bytes_per_s", "epochfs_storage_read_bytes_total", kByteRate},
    {"REPAIR/s", "repair_bytes_per_s", "epochfs_storage_copied_bytes_total", kByteRate},
    {"SYNC", "sync_ms", "epochfs_storage_commit_seconds", kMeanLatency},
    {"USED", "used_bytes", "epochfs_storage_used_bytes", kBytes},
});

struct Server {
  std::string name;
  Address address;
  uint64_t instance_id = 0;
};

// The metrics of one server at one time.
struct Sample {
  double GetTotal(const std::string& name) const {
    const auto entry = metrics.totals().find(name);
    return entry == metrics.totals().end() ? 0 : entry->second;
  }

  uint64_t instance_id = 0;
  TimePoint time;
  pb::MetricTotals metrics;
};

double ComputeValue(const Column& column, const Sample& previous, const Sample& current) {
  const auto get_increase = [&](const char* suffix) {
    const std::string name = std::string(column.metric_name) + suffix;
    return std::max(current.GetTotal(name) - previous.GetTotal(name), 0.0);
  };
  if (column.type == kGauge || column.type == kBytes) return current.GetTotal(column.metric_name);
  if (column.type != kMeanLatency)
    return get_increase("") / ToSeconds(current.time - previous.time);
  return 1000 * get_increase("_sum") / std::max(get_increase("_count"), 1.0);
}

std::string FormatValue(const Column& column, const Json& value) {
  if (value.is_null()) return "-";
  if (column.type == kBytes || column.type == kByteRate) return FormatSize(value.get<uint64_t>());
  if (column.type == kMeanLatency) return fmt::format("{:.1f} ms", value.get<double>());
  return fmt::format("{:.0f}", value.get<double>());
}

// Turns consecutive samples of each server into rows.
class Sampler {
 public:
  explicit Sampler(RpcClient rpc) : rpc_(std::move(rpc)) {}

  // Returns one object per server, busiest first. The values are null unless the same instance has
  // answered both this call and the previous one.
  Task<Json> SampleServers(std::vector<Server> servers, std::span<const Column> columns) {
    std::vector<Task<Json>> calls;
    calls.reserve(servers.size());
    for (const Server& server : servers) calls.push_back(SampleServer(server, columns));
    std::vector<Json> rows = co_await WaitForAll(std::move(calls));
    // A silent server comes first, so that the limit on rows does not hide it.
    std::ranges::sort(rows, {}, [&](const Json& row) {
      const Json& value = row[columns.front().json_key];
      return std::pair(value.is_null() ? -HUGE_VAL : -value.get<double>(), row["name"]);
    });
    co_return Json(rows);
  }

  // Returns the "clients" and "users" of a report, busiest first.
  Task<Json> SampleClients(const ClusterMap& map) {
    Watchers watchers =
        co_await ListWatchers(rpc_, map, /*should_request_activity=*/true, 2 * kMetricsTimeout);
    Json report = BuildClientReport(watchers, watchers_);
    SortByLoad(report["clients"]);
    watchers_ = std::move(watchers);
    co_return report;
  }

 private:
  Task<Json> SampleServer(const Server& server, std::span<const Column> columns) {
    const auto metrics = co_await rpc_.Call(kGetMetrics, server.address, pb::GetMetricsRequest(),
                                            {.timeout = kMetricsTimeout});
    Sample current;
    if (metrics) current = {server.instance_id, rpc_.runtime().GetTime(), *metrics};
    const Sample previous = std::exchange(samples_[server.name], current);
    const bool is_valid = metrics && previous.instance_id == current.instance_id;
    Json row = {{"name", server.name}};
    for (const Column& column : columns) {
      row[column.json_key] = is_valid ? Json(ComputeValue(column, previous, current)) : Json();
    }
    co_return row;
  }

  RpcClient rpc_;
  std::map<std::string, Sample> samples_;
  Watchers watchers_;
};

Task<Result<Json>> BuildReport(AdminConnection& connection, Sampler& sampler) {
  CO_ASSIGN_OR_RETURN(const pb::ClusterStatus status, co_await connection.Call(kGetClusterStatus));
  CO_ASSIGN_OR_RETURN(const ClusterMap map, ClusterMap::ParseSnapshot(status.map_snapshot()));
  Json report = {{"health", GetHealth(status)},
                 {"epoch", ToInteger(map.epoch())},
                 {"problems", Json::array()}};
  for (const auto& problem : status.problems()) report["problems"].push_back(problem.message());
  std::vector<Server> servers;
  for (const auto& [name, server] : map.metadata_servers()) {
    servers.push_back({name, server.address(), server.instance_id()});
  }
  report["metadata_servers"] =
      co_await sampler.SampleServers(std::exchange(servers, {}), kMetadataColumns);
  for (const auto& [node_id, node] : map.nodes()) {
    servers.push_back({node.name(), node.address(), node.instance_id()});
  }
  report["nodes"] = co_await sampler.SampleServers(std::move(servers), kStorageColumns);
  report.update(co_await sampler.SampleClients(map));
  co_return report;
}

void PrintServers(const char* header, const Json& rows, std::span<const Column> columns,
                  size_t row_count) {
  Table table = {{header}, {fmt::format("all {}", rows.size())}};
  for (const Column& column : columns) {
    double total = 0;
    for (const Json& row : rows) {
      if (!row[column.json_key].is_null()) total += row[column.json_key].get<double>();
    }
    table[0].emplace_back(column.header);
    table[1].push_back(column.type == kMeanLatency ? "" : FormatValue(column, total));
  }
  for (size_t index = 0; index < std::min(row_count, rows.size()); ++index) {
    table.push_back({rows[index]["name"].get<std::string>()});
    for (const Column& column : columns) {
      table.back().push_back(FormatValue(column, rows[index][column.json_key]));
    }
  }
  fmt::print("\n");
  PrintTable(table);
}

void PrintReport(const Json& report, size_t row_count) {
  fmt::print("{}Health: {}   Epoch: {}\n", isatty(STDOUT_FILENO) != 0 ? kClearScreen : "\n",
             report["health"].get<std::string>(), report["epoch"].get<uint64_t>());
  const Json& problems = report["problems"];
  for (int index = 0; index < std::min<int>(kMaxProblemCount, std::ssize(problems)); ++index) {
    fmt::print("  {}\n", problems[index].get<std::string>());
  }
  if (!problems.empty()) fmt::print("  `epochfs status` lists all, with their resolutions\n");
  PrintServers("METADATA SERVER", report["metadata_servers"], kMetadataColumns, row_count);
  PrintServers("STORAGE NODE", report["nodes"], kStorageColumns, row_count);
  for (Table table : {BuildClientTable(report["clients"], /*is_detailed=*/false),
                      BuildUserTable(report["users"])}) {
    table.resize(std::min(table.size(), 1 + row_count));
    fmt::print("\n");
    PrintTable(table);
  }
}

Task<Status> RunTop(AdminConnection& connection, const TopArguments& arguments) {
  Sampler sampler(connection.rpc());
  CO_RETURN_IF_ERROR(co_await BuildReport(connection, sampler));
  for (uint32_t index = 0; index != arguments.report_count; ++index) {
    co_await connection.rpc().runtime().Sleep(
        std::chrono::duration_cast<Duration>(arguments.interval_seconds * 1s));
    CO_ASSIGN_OR_RETURN(const Json report, co_await BuildReport(connection, sampler));
    arguments.is_json
        ? fmt::print("{}\n", report.dump(-1, ' ', false, Json::error_handler_t::replace))
        : PrintReport(report, arguments.row_count);
    CO_RETURN_IF_ERROR(FlushStandardOutput());
  }
  co_return {};
}

}  // namespace

void AddTopCommand(Command root) {
  Command top =
      root.AddCommand("top", "Show the live load of the busiest servers, clients and users",
                      "epochfs top --interval 1");
  TopArguments& arguments = SetAdminHandler(top, RunTop);
  top.AddOption("--interval", &arguments.interval_seconds, "Seconds between reports")
      .SetRange(0.1, 3600);
  top.AddOption("--count", &arguments.report_count, "Reports to print (default: until Ctrl-C)");
  top.AddOption("--rows", &arguments.row_count, "Rows of each table");
  top.AddFlag("--json", &arguments.is_json, "Print one line of JSON per report, with all rows");
}

}  // namespace epochfs
