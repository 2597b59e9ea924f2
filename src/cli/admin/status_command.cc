// `epochfs status`
#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "base/size.h"
#include "cli/admin/admin_connection.h"
#include "cli/admin/cluster_health.h"
#include "cli/admin/snapshot_totals.h"
#include "cli/commands.h"
#include "cli/output.h"
#include "map/health_problem.h"
#include "map/server/placement/coded_group_creation.h"

namespace epochfs {
namespace {

using Json = nlohmann::ordered_json;

// A larger cluster's healthy nodes appear only in the JSON output.
constexpr size_t kMaxListedNodeCount = 24;
constexpr Duration kVersionTimeout = 300ms;

using Versions = std::vector<pb::ServerVersion>;

struct StatusArguments {
  std::string config_path;
  bool is_json = false;
  bool should_wait = false;
  std::optional<uint32_t> timeout_seconds;
};

std::string GetMembership(const ClusterMap& map, const pb::NodeInfo& node) {
  if (node.is_lost()) return "lost";
  if (node.membership() == pb::NodeInfo::DRAINING) {
    return map.CountGroupsNeedingNode(NodeId{node.node_id()}) > 0 ? "draining" : "drained";
  }
  return node.membership() == pb::NodeInfo::IN ? "in" : "out";
}

uint64_t GetUsedBytes(const pb::ClusterStatus& status, NodeId node_id) {
  const auto entry = status.node_used_bytes().find(ToInteger(node_id));
  return entry == status.node_used_bytes().end() ? 0 : entry->second;
}

// A map server of release 0.2.0 reports none, and has only replicas.
uint64_t GetRawBytes(const pb::ClusterStatus& status, PoolId pool_id) {
  const int index = ToInteger(pool_id);
  return index < status.pool_raw_bytes_size() ? status.pool_raw_bytes(index)
                                              : kReplicaCount * status.pool_used_bytes(index);
}

Json DescribeCoding(const ClusterMap& map) {
  const pb::CodingPolicy& policy = map.pool(PoolId::kData).coding();
  if (!policy.is_enabled()) return {};
  const std::optional<StripeCode> code = ChooseStripeCode(map);
  return {
      {"code", code ? Json(fmt::format("{}+{}", code->data_count, code->parity_count)) : Json()},
      {"delay_seconds", policy.delay_seconds()},
      {"min_size_bytes", policy.min_size_bytes()},
      {"group_count", map.coded_groups().size()}};
}

void PrintCoding(const pb::ClusterStatus& status, const ClusterMap& map) {
  const Json coding = DescribeCoding(map);
  if (coding.is_null() && status.coded_bytes() == 0) return;
  const uint64_t used_bytes =
      std::max<uint64_t>(status.pool_used_bytes(ToInteger(PoolId::kData)), 1);
  std::string state = "off";
  if (!coding.is_null())
    state =
        coding["code"].is_null() ? "too few failure domains" : coding["code"].get<std::string>();
  fmt::print("Erasure coding: {}; {} of file data ({}%) is coded, and all of it takes {}\n", state,
             FormatSize(status.coded_bytes()), 100 * status.coded_bytes() / used_bytes,
             FormatSize(GetRawBytes(status, PoolId::kData)));
}

Json GetNameOrNull(const pb::ShardAssignment::Server& server) {
  return server.name().empty() ? Json() : Json(server.name());
}

// Adds the versions of the map servers that answer.
Task<> FetchMapServerVersions(AdminConnection& connection, Versions& versions) {
  std::vector<Task<Result<pb::ServerVersion>>> calls;
  const RpcClient rpc = connection.rpc();
  const pb::GetServerVersionRequest request;
  for (const Address& address : connection.map_service().addresses())
    calls.push_back(rpc.Call(kGetServerVersion, address, request, {.timeout = kVersionTimeout}));
  for (const auto& version : co_await WaitForAll(std::move(calls))) {
    if (version) versions.push_back(*version);
  }
}

// Returns the names of the running servers by software version.
Json GroupServersByVersion(const ClusterMap& map, const Versions& map_servers) {
  Json names = Json::object();
  const auto add_server = [&](const auto& server) {
    names[server.software_version()].push_back(server.name());
  };
  std::ranges::for_each(map_servers, add_server);
  for (const auto& [name, server] : map.metadata_servers()) {
    if (server.is_up()) add_server(server);
  }
  for (const auto& [node_id, node] : map.nodes()) {
    if (node.is_up()) add_server(node);
  }
  return names;
}

Json BuildJson(const pb::ClusterStatus& status, const ClusterMap& map, const Json& versions) {
  Json json = {{"health", GetHealth(status)},
               {"epoch", ToInteger(map.epoch())},
               {"map_leader", status.leader_name()},
               {"feature_level", ToInteger(map.feature_level())},
               {"versions", versions},
               {"blocklist_range_count", map.blocklist().ranges().size()}};
  for (const char* key : {"problems", "pools", "shards", "metadata_servers", "nodes"})
    json[key] = Json::array();
  for (const pb::HealthProblem& problem : status.problems()) {
    json["problems"].push_back({{"code", GetProblemCodeName(problem)},
                                {"severity", problem.is_error() ? "error" : "warning"},
                                {"message", problem.message()},
                                {"resolution", problem.resolution()}});
  }
  for (const PoolId pool_id : kAllPools) {
    const pb::PoolInfo& pool = map.pool(pool_id);
    json["pools"].push_back(
        {{"name", GetPoolName(pool_id)},
         {"full", pool.is_full()},
         {"used_bytes", status.pool_used_bytes(ToInteger(pool_id))},
         {"raw_bytes", GetRawBytes(status, pool_id)},
         {"coded_bytes", pool_id == PoolId::kData ? status.coded_bytes() : 0},
         {"quota_bytes", pool.quota_bytes() == 0 ? Json() : Json(pool.quota_bytes())},
         {"group_count", map.groups(pool_id).size()}});
  }
  json["pools"][ToInteger(PoolId::kData)]["coding"] = DescribeCoding(map);
  for (const pb::ShardAssignment& shard : map.shards()) {
    json["shards"].push_back({{"shard", shard.shard_id()},
                              {"server", GetNameOrNull(shard.active())},
                              {"standby", GetNameOrNull(shard.standby())},
                              {"takeover_epoch", shard.takeover_epoch()}});
  }
  for (const auto& [name, server] : map.metadata_servers()) {
    json["metadata_servers"].push_back({{"name", name},
                                        {"address", server.address()},
                                        {"up", server.is_up()},
                                        {"version", server.software_version()}});
  }
  for (const auto& [node_id, node] : map.nodes()) {
    json["nodes"].push_back({{"name", node.name()},
                             {"address", node.address()},
                             {"failure_domain", node.failure_domain()},
                             {"up", node.is_up()},
                             {"version", node.software_version()},
                             {"full", node.is_full()},
                             {"membership", GetMembership(map, node)},
                             {"used_bytes", GetUsedBytes(status, node_id)},
                             {"quota_bytes", node.quota_bytes()}});
  }
  json["recent_evictions"] = Json::array();
  for (const pb::Eviction& eviction : status.recent_evictions()) {
    json["recent_evictions"].push_back(
        {{"instance_id", eviction.instance_id()}, {"epoch", eviction.epoch()}});
  }
  return json;
}

void PrintPools(const pb::ClusterStatus& status, const ClusterMap& map) {
  Table table = {{"POOL", "USED", "QUOTA", "FULL"}};
  for (const PoolId pool_id : kAllPools) {
    const pb::PoolInfo& pool = map.pool(pool_id);
    table.push_back({std::string(GetPoolName(pool_id)),
                     FormatSize(status.pool_used_bytes(ToInteger(pool_id))),
                     pool.quota_bytes() == 0 ? "none" : FormatSize(pool.quota_bytes()),
                     pool.is_full() ? "yes" : "no"});
  }
  PrintTable(table);
}

void PrintShards(const ClusterMap& map) {
  Table table = {{"SHARD", "SERVER", "STANDBY"}};
  for (const pb::ShardAssignment& shard : map.shards()) {
    table.push_back(
        {std::to_string(shard.shard_id()), shard.active().name(), shard.standby().name()});
  }
  PrintTable(table);
}

void PrintNodes(const pb::ClusterStatus& status, const ClusterMap& map) {
  Table table = {{"STORAGE NODE", "STATE", "USED", "QUOTA"}};
  for (const auto& [node_id, node] : map.nodes()) {
    const bool is_healthy =
        IsNodeWritable(node, PoolId::kData) && node.membership() == pb::NodeInfo::IN;
    if (is_healthy && map.nodes().size() > kMaxListedNodeCount) continue;
    table.push_back({node.name(),
                     fmt::format("{}, {}{}", node.is_up() ? "up" : "down", GetMembership(map, node),
                                 node.is_full() ? ", full" : ""),
                     FormatSize(GetUsedBytes(status, node_id)), FormatSize(node.quota_bytes())});
  }
  std::ranges::sort(table.begin() + 1, table.end(), {},
                    [](const auto& row) { return std::pair(row[0].size(), row[0]); });
  if (const size_t omitted_count = map.nodes().size() + 1 - table.size(); omitted_count > 0) {
    table.push_back({fmt::format("({} nodes)", omitted_count), "up, in", "", ""});
  }
  PrintTable(table);
}

void PrintVersions(const Json& versions) {
  for (const auto& [version, names] : versions.items()) {
    if (versions.size() > 1 && names.size() <= kMaxListedNodeCount) {
      fmt::print("Version: {} ({})\n", version,
                 fmt::join(names.get<std::vector<std::string>>(), ", "));
    } else {
      fmt::print("Version: {} ({} servers)\n", version, names.size());
    }
  }
}

void PrintSummary(const pb::ClusterStatus& status, const ClusterMap& map) {
  fmt::print("Health: {}\n", GetHealth(status));
  for (const pb::HealthProblem& problem : status.problems()) {
    fmt::print("  {}: {}\n    -> {}\n", problem.is_error() ? "error" : "warning", problem.message(),
               problem.resolution());
  }
  fmt::print("Epoch: {} (leader {})\n", map.epoch(), status.leader_name());
  fmt::print("Feature level: {}\n", map.feature_level());
  if (map.feature_level() < kHighestFeatureLevel) {
    fmt::print(
        "    -> once every server and client runs this release: `epochfs cluster upgrade`\n");
  }
  PrintCoding(status, map);
  if (!status.recent_evictions().empty()) {
    fmt::print("Recently evicted clients:");
    for (const auto& eviction : status.recent_evictions())
      fmt::print(" {}", eviction.instance_id());
    fmt::print("\n    -> each that is alive rejoins under a new id: `epochfs client list`\n");
  }
}

Task<Status> RunStatus(AdminConnection& connection, const StatusArguments& arguments) {
  if (arguments.should_wait) {
    CO_RETURN_IF_ERROR(co_await WaitUntilRedundant(connection, arguments.timeout_seconds));
  }
  Versions map_servers;
  TaskScope version_query;
  version_query.Spawn(FetchMapServerVersions(connection, map_servers));
  CO_ASSIGN_OR_RETURN(const pb::ClusterStatus status, co_await connection.Call(kGetClusterStatus));
  CO_ASSIGN_OR_RETURN(const ClusterMap map, ClusterMap::ParseSnapshot(status.map_snapshot()));
  const std::optional<pb::SnapshotTotals> snapshots =
      co_await FetchSnapshotTotals(connection.rpc(), map);
  co_await version_query.Join();
  const Json versions = GroupServersByVersion(map, map_servers);
  if (arguments.is_json) {
    Json json = BuildJson(status, map, versions);
    json["snapshots"] = DescribeSnapshotTotals(snapshots);
    PrintJson(json);
    co_return {};
  }
  PrintSummary(status, map);
  PrintSnapshotTotals(snapshots);
  PrintVersions(versions);
  fmt::print("\n");
  PrintPools(status, map);
  fmt::print("\n");
  PrintShards(map);
  fmt::print("\n");
  PrintNodes(status, map);
  co_return {};
}

}  // namespace

void AddStatusCommand(Command root) {
  Command status =
      root.AddCommand("status", "Show the cluster's health, and how to resolve each problem",
                      "epochfs status --json");
  StatusArguments& arguments = SetAdminHandler(status, RunStatus);
  status.AddJsonFlag(&arguments.is_json);
  const Option wait = status.AddFlag(
      "--wait", &arguments.should_wait,
      "First wait, showing progress, until every server is up and all data has three replicas");
  status.AddOption("--timeout", &arguments.timeout_seconds, "Seconds after which --wait fails")
      .SetDependentOn(wait);
}

}  // namespace epochfs
