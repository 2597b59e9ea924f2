// `epochfs cluster`: creates a cluster directory and manages the processes on this host.
#include <nlohmann/json.hpp>

#include "base/host_name.h"
#include "cli/admin/shard_command.h"
#include "cli/admin/upgrade_command.h"
#include "cli/cluster/cluster_directory.h"
#include "cli/cluster/configured_layout.h"
#include "cli/cluster/node_process.h"
#include "cli/cluster/readiness.h"
#include "cli/commands.h"
#include "cli/output.h"
#include "config/cluster_layout.h"
#include "config/inventory.h"

namespace epochfs {
namespace {

struct ClusterArguments {
  std::string directory;
  std::string host;
  std::vector<std::string> node_names;
  std::string inventory_path;
  LocalClusterSize size;
  uint32_t timeout_seconds = 300;
  bool is_json = false;
  bool is_etcd_only = false;
};

Result<std::vector<NodeConfig>> SelectHostNodes(const ClusterConfig& config,
                                                const std::string& host) {
  std::vector<NodeConfig> nodes = config.nodes;
  std::erase_if(nodes, [&](const NodeConfig& node) { return node.host != host; });
  if (!nodes.empty()) return nodes;
  if (host.empty()) {
    return MakeError(ErrorCode::kInvalidArgument, "--host is required: {} describes several hosts",
                     config.path);
  }
  return MakeError(ErrorCode::kNotFound, "{} has no node with host={:?}", config.path, host);
}

Result<std::vector<NodeConfig>> SelectNamedNodes(const ClusterConfig& config,
                                                 const std::vector<std::string>& names) {
  std::vector<NodeConfig> nodes;
  for (const std::string& name : names) {
    ASSIGN_OR_RETURN(nodes.emplace_back(), config.FindNode(name));
  }
  return nodes;
}

Task<Status> StartNodes(Runtime& runtime, const ClusterConfig& config,
                        std::span<const NodeConfig> nodes) {
  for (const NodeConfig& node : nodes) CO_RETURN_IF_ERROR(StartNodeProcess(config, node));
  co_return co_await WaitForNodeStartup(runtime, config, nodes);
}

std::string DescribeNodeCounts(const ClusterConfig& config) {
  const auto count_nodes = [&](NodeRole role) { return config.GetAddresses(role).size(); };
  return fmt::format("{} etcd members, {} map servers, {} metadata servers, {} storage nodes",
                     count_nodes(NodeRole::kEtcd), count_nodes(NodeRole::kMap),
                     count_nodes(NodeRole::kMetadata), count_nodes(NodeRole::kStorage));
}

Task<Status> RunUp(SystemRuntime& runtime, const ClusterArguments& arguments) {
  CO_ASSIGN_OR_RETURN(const ClusterConfig config,
                      arguments.host.empty()
                          ? LoadOrCreateLocalCluster(runtime, arguments.directory, arguments.size)
                          : LoadClusterDirectory(arguments.directory));
  CO_ASSIGN_OR_RETURN(const std::vector<NodeConfig> nodes, SelectHostNodes(config, arguments.host));
  CO_RETURN_IF_ERROR(co_await StartNodes(runtime, config, nodes));
  if (!arguments.host.empty()) {
    // Hosts may start one after another, so the first must not wait for the rest.
    fmt::print("{} nodes are running on {}. `epochfs cluster wait` waits for the other hosts.\n",
               nodes.size(), arguments.host);
    co_return {};
  }
  CO_RETURN_IF_ERROR(
      co_await WaitUntilClusterIsReady(runtime, config, nodes, arguments.timeout_seconds * 1s));
  fmt::print("The cluster is ready: {}.\nSet {} to {} to use it.\n", DescribeNodeCounts(config),
             kConfigEnvironmentVariable, config.path);
  co_return {};
}

Task<Status> RunWait(SystemRuntime& runtime, const ClusterArguments& arguments) {
  CO_ASSIGN_OR_RETURN(const ClusterConfig config, LoadClusterDirectory(arguments.directory));
  co_return co_await WaitUntilClusterIsReady(runtime, config, {}, arguments.timeout_seconds * 1s);
}

Task<Status> RunInit(SystemRuntime& runtime, const ClusterArguments& arguments) {
  CO_ASSIGN_OR_RETURN(ClusterConfig config, ExpandInventory(arguments.inventory_path));
  CO_ASSIGN_OR_RETURN(config, CreateClusterDirectory(runtime, arguments.directory, config));
  fmt::print(
      "Wrote {}: {}.\nCopy its directory to each host. There, run `epochfs cluster up DIR --host "
      "NAME`, or enable the systemd units of `epochfs cluster units DIR`.\n",
      config.path, DescribeNodeCounts(config));
  for (const pb::HealthProblem& problem : FindSinglePointsOfFailure(GetDomainLayout(config)))
    fmt::print(stderr, "Warning: {}.\n", problem.message());
  co_return {};
}

Task<Status> RunReplaceKeys(SystemRuntime& runtime, const ClusterArguments& arguments) {
  CO_RETURN_IF_ERROR(ReplaceClusterKeys(runtime, arguments.directory, arguments.is_etcd_only));
  fmt::print("Replaced {}. Copy them to the other hosts, then start the stopped nodes.\n",
             arguments.is_etcd_only ? "etcd.crt and etcd.key" : "the keys");
  co_return {};
}

// Replaces a wildcard host, to which no other machine can connect.
Address GetReachableMetricsAddress(const NodeConfig& node) {
  const Address& address = node.metrics_address;
  if (!address.starts_with("0.0.0.0:")) return address;
  return ReplaceHost(address, GetHost(node.address));
}

Status RunPs(const ClusterArguments& arguments) {
  ASSIGN_OR_RETURN(const ClusterConfig config, LoadClusterDirectory(arguments.directory));
  Table table = {{"NAME", "ROLE", "PID", "ADDRESS", "DATA DIRECTORY"}};
  using Json = nlohmann::ordered_json;
  Json rows = Json::array();
  for (const NodeConfig& node : config.nodes) {
    ASSIGN_OR_RETURN(const std::optional<pid_t> pid, FindNodePid(config, node));
    const std::string data_directory = config.ResolvePath(node.data_directory);
    table.push_back({node.name, std::string(GetNodeRoleName(node.role)),
                     pid ? std::to_string(*pid) : "-", node.address, data_directory});
    rows.push_back({{"name", node.name},
                    {"role", GetNodeRoleName(node.role)},
                    {"pid", pid ? Json(*pid) : Json()},
                    {"data_directory", data_directory},
                    {"host", node.host},
                    {"address", node.address},
                    {"metrics_address", GetReachableMetricsAddress(node)}});
  }
  arguments.is_json ? PrintJson(rows) : PrintTable(table);
  return {};
}

Status RunUnits(const ClusterArguments& arguments) {
  ASSIGN_OR_RETURN(const ClusterConfig config, LoadClusterDirectory(arguments.directory));
  ASSIGN_OR_RETURN(
      const auto nodes,
      SelectHostNodes(config, arguments.host.empty() ? GetHostName() : arguments.host));
  for (const NodeConfig& node : nodes) fmt::print("epochfs@{}.service\n", node.name);
  return {};
}

Task<Status> RunStart(SystemRuntime& runtime, const ClusterArguments& arguments) {
  CO_ASSIGN_OR_RETURN(const ClusterConfig config, LoadClusterDirectory(arguments.directory));
  CO_ASSIGN_OR_RETURN(const auto nodes, SelectNamedNodes(config, arguments.node_names));
  co_return co_await StartNodes(runtime, config, nodes);
}

Status RunStop(const ClusterArguments& arguments) {
  ASSIGN_OR_RETURN(const ClusterConfig config, LoadClusterDirectory(arguments.directory));
  ASSIGN_OR_RETURN(const auto nodes, SelectNamedNodes(config, arguments.node_names));
  return StopNodeProcesses(config, nodes);
}

Status RunDown(const ClusterArguments& arguments) {
  ASSIGN_OR_RETURN(const ClusterConfig config, LoadClusterDirectory(arguments.directory));
  return StopNodeProcesses(config, config.nodes);
}

Task<Status> AddNode(Runtime& runtime, const ClusterArguments& arguments, NodeRole role) {
  CO_ASSIGN_OR_RETURN(ClusterConfig config, LoadClusterDirectory(arguments.directory));
  CO_ASSIGN_OR_RETURN(const ClusterAccess access, LoadClusterAccess(config.path, Role::kAdmin));
  AdminConnection connection(runtime, access);
  CO_RETURN_IF_ERROR(co_await connection.FetchMap());  // A stopped cluster stays unchanged.
  CO_ASSIGN_OR_RETURN(config,
                      AddLocalNode(arguments.directory, role, arguments.size.storage_quota_bytes));
  const NodeConfig node = config.nodes.back();
  CO_RETURN_IF_ERROR(co_await StartNodes(runtime, config, {&node, 1}));
  // Other servers may be stopped.
  std::erase_if(config.nodes, [&](const NodeConfig& other) {
    return other.role != NodeRole::kMap && other.name != node.name;
  });
  // A metadata server must join first, so that it gets the shard.
  const bool should_add_shard = role == NodeRole::kMetadata;
  CO_RETURN_IF_ERROR(co_await WaitUntilClusterIsReady(
      runtime, config, {&node, 1}, arguments.timeout_seconds * 1s,
      should_add_shard ? ReadinessLevel::kServing : ReadinessLevel::kJoined));
  if (should_add_shard) CO_RETURN_IF_ERROR(co_await AddShards(connection, 1));
  fmt::print("{}\n", node.name);
  co_return {};
}

Task<Status> RunAddStorage(SystemRuntime& runtime, const ClusterArguments& arguments) {
  return AddNode(runtime, arguments, NodeRole::kStorage);
}

Task<Status> RunAddMetadata(SystemRuntime& runtime, const ClusterArguments& arguments) {
  return AddNode(runtime, arguments, NodeRole::kMetadata);
}

// Sets the handler of `command` and adds the DIR argument that every subcommand takes.
ClusterArguments& SetClusterHandler(Command command, auto handler) {
  ClusterArguments& arguments = command.SetHandler(handler);
  command.AddOption("DIR", &arguments.directory, "The cluster directory").SetRequired();
  return arguments;
}

void AddTimeoutOption(Command command, ClusterArguments& arguments) {
  command.AddOption("--timeout", &arguments.timeout_seconds, "Seconds to wait for readiness");
}

void AddNodeNamesArgument(Command command, ClusterArguments& arguments) {
  command.AddOption("NAME", &arguments.node_names, "Node names from `cluster ps`").SetRequired();
}

void AddUpCommand(Command cluster) {
  Command up =
      cluster.AddCommand("up", "Create or restart a cluster, and wait until it accepts writes",
                         "epochfs cluster up /tmp/cluster --storage-nodes 6 --storage-quota 4GiB");
  ClusterArguments& arguments = SetClusterHandler(up, RunUp);
  const Option host = up.AddOption("--host", &arguments.host,
                                   "Start this host's nodes of a cluster from `cluster init`");
  up.AddOption("--metadata-servers", &arguments.size.metadata_server_count,
               "Metadata servers and shards of a new cluster (default 4)")
      .SetRange(1, kMaxShardCount)
      .SetExclusiveWith(host);
  up.AddOption("--storage-nodes", &arguments.size.storage_node_count,
               "Storage nodes of a new cluster (default 6)")
      .SetRange(kMinFailureDomainCount, kMaxNodesPerHostAndRole)
      .SetExclusiveWith(host);
  up.AddSizeOption("--storage-quota", &arguments.size.storage_quota_bytes,
                   "Disk space of each storage node of a new cluster (default 4GiB)")
      .SetExclusiveWith(host);
  AddTimeoutOption(up, arguments);
}

}  // namespace

void AddClusterCommand(Command root) {
  Command cluster = root.AddCommand("cluster", "Create, start and stop the nodes of a cluster",
                                    "epochfs cluster up /tmp/cluster");
  AddUpCommand(cluster);

  SetClusterHandler(cluster.AddCommand("down", "Stop every node on this host and keep the data",
                                       "epochfs cluster down /tmp/cluster"),
                    RunDown);

  Command ps = cluster.AddCommand("ps", "List the nodes and their processes on this host",
                                  "epochfs cluster ps /tmp/cluster --json");
  ps.AddJsonFlag(&SetClusterHandler(ps, RunPs).is_json);

  const Command start = cluster.AddCommand("start", "Start stopped nodes",
                                           "epochfs cluster start /tmp/cluster storage-0 map-1");
  AddNodeNamesArgument(start, SetClusterHandler(start, RunStart));

  const Command stop = cluster.AddCommand("stop", "Stop nodes and keep their data",
                                          "epochfs cluster stop /tmp/cluster storage-0");
  AddNodeNamesArgument(stop, SetClusterHandler(stop, RunStop));

  Command add_storage = cluster.AddCommand(
      "add-storage", "Start a new storage node in a local cluster and print its name",
      "epochfs cluster add-storage /tmp/cluster --storage-quota 8GiB");
  add_storage.AddSizeOption("--storage-quota",
                            &SetClusterHandler(add_storage, RunAddStorage).size.storage_quota_bytes,
                            "Its disk space (default: that of the last storage node)");

  SetClusterHandler(
      cluster.AddCommand("add-metadata",
                         "Add a metadata server and a shard to a local cluster, and print its name",
                         "epochfs cluster add-metadata /tmp/cluster"),
      RunAddMetadata);

  AddUpgradeCommand(cluster);

  Command init =
      cluster.AddCommand("init", "Write the configuration and keys of a cluster on several hosts",
                         "epochfs cluster init /srv/epochfs --inventory hosts.toml");
  init.AddOption("--inventory", &SetClusterHandler(init, RunInit).inventory_path,
                 "A TOML file with a [[host]] table per host or range of hosts")
      .SetRequired();

  Command units =
      cluster.AddCommand("units", "Print the systemd units of a host's nodes",
                         "systemctl enable --now $(epochfs cluster units /etc/epochfs)");
  units.AddOption("--host", &SetClusterHandler(units, RunUnits).host,
                  "The host's name in the inventory (default: this machine's name)");

  Command replace_keys =
      cluster.AddCommand("replace-keys", "Generate new keys for a stopped cluster",
                         "epochfs cluster replace-keys /srv/epochfs");
  replace_keys.AddFlag(
      "--etcd-only", &SetClusterHandler(replace_keys, RunReplaceKeys).is_etcd_only,
      "Replace only etcd.crt and etcd.key; only etcd and the map servers must stop");

  const Command wait = cluster.AddCommand(
      "wait", "Wait until the nodes of every host have joined and the cluster accepts writes",
      "epochfs cluster wait /srv/epochfs");
  AddTimeoutOption(wait, SetClusterHandler(wait, RunWait));
}

}  // namespace epochfs
