// `epochfs serve`: runs one node in the foreground.
#include <sys/stat.h>

#include "base/host_name.h"
#include "base/version.h"
#include "cli/cluster/configured_layout.h"
#include "cli/cluster/etcd_member.h"
#include "cli/cluster/node_resources.h"
#include "cli/commands.h"
#include "cli/termination.h"
#include "config/cluster_layout.h"
#include "config/key_files.h"
#include "etcd/membership_client.h"
#include "map/server/etcd_store.h"
#include "map/server/map_server.h"
#include "map/server/peer_monitor.h"
#include "metadata/metadata_server.h"
#include "runtime/metrics_server.h"
#include "runtime/tls/tls_network.h"
#include "storage/storage_node.h"

namespace epochfs {
namespace {

struct ServeArguments {
  std::string role;
  std::string node_name;
  std::string config_path;
};

// Without a name, selects the only node of the role whose `host` is this machine's name.
Result<NodeConfig> SelectNode(const ClusterConfig& config, const ServeArguments& arguments) {
  const std::string host_name = GetHostName();
  std::vector<NodeConfig> nodes = config.nodes;
  std::erase_if(nodes, [&](const NodeConfig& node) {
    return (!arguments.role.empty() && GetNodeRoleName(node.role) != arguments.role) ||
           (arguments.node_name.empty() ? node.host != host_name
                                        : node.name != arguments.node_name);
  });
  if (nodes.size() == 1) return nodes.front();
  const std::string kind = arguments.role.empty() ? "node" : arguments.role + " node";
  if (!arguments.node_name.empty()) {
    return MakeError(ErrorCode::kNotFound, "{} has no {} named {:?}", config.path, kind,
                     arguments.node_name);
  }
  return MakeError(ErrorCode::kInvalidArgument, "--name is required: {} has {} {}s on host {}",
                   config.path, nodes.size(), kind, host_name);
}

// A linearizable read succeeds only on a member that has caught up with its leader.
Task<Status> ProbeEtcdMember(std::shared_ptr<ConsensusStore> member) {
  CO_RETURN_IF_ERROR(co_await member->ReadRange({"probe", "probe0"}, MonitoredPeer::kProbeTimeout));
  co_return {};
}

std::vector<MonitoredPeer> ListPeers(Runtime& runtime, Network& etcd_network,
                                     const ClusterConfig& config, const std::string& own_name) {
  std::vector<MonitoredPeer> peers;
  for (const NodeConfig& node : config.nodes) {
    if (node.role == NodeRole::kEtcd) {
      const std::shared_ptr member = CreateEtcdStore(runtime, etcd_network, {node.address});
      peers.push_back({.name = node.name,
                       .is_etcd_member = true,
                       .probe = [member](const RpcClient&) { return ProbeEtcdMember(member); }});
    } else if (node.role == NodeRole::kMap && node.name != own_name) {
      peers.push_back({.name = node.name, .probe = [address = node.address](RpcClient rpc) {
                         return ProbeMapServer(std::move(rpc), address);
                       }});
    }
  }
  return peers;
}

Task<Status> RunMapServer(Runtime& runtime, const ClusterConfig& config,
                          const ServerOptions& server_options) {
  const std::vector<Address> etcd_addresses = config.GetAddresses(NodeRole::kEtcd);
  if (etcd_addresses.empty()) {
    co_return MakeError(ErrorCode::kInvalidArgument, "{} has no etcd node", config.path);
  }
  MapServerOptions options{.shard_count = config.shard_count, .layout = GetDomainLayout(config)};
  if (config.repair_delay_seconds != 0) options.repair_delay = config.repair_delay_seconds * 1s;
  const TlsFiles tls_files = GetEtcdTlsFiles(config.ResolvePath(config.key_directory));
  CO_ASSIGN_OR_RETURN(const auto etcd_network, CreateTlsNetwork(runtime.network(), tls_files));
  options.peers = ListPeers(runtime, *etcd_network, config, server_options.name);
  options.reconcile_etcd_members = [&] {
    return ReconcileEtcdMembers(runtime, *etcd_network, config);
  };
  MapServer server(runtime, server_options, options,
                   CreateEtcdStore(runtime, *etcd_network, etcd_addresses));
  co_return co_await server.Run();
}

Task<Status> RunServer(Runtime& runtime, const ClusterConfig& config, const NodeConfig& node) {
  CO_ASSIGN_OR_RETURN(const ServerOptions options, LoadServerOptions(config, node));
  MetricsServer metrics_server(runtime);
  if (!node.metrics_address.empty())
    CO_RETURN_IF_ERROR(metrics_server.Listen(node.metrics_address));

  if (node.role == NodeRole::kMap) co_return co_await RunMapServer(runtime, config, options);
  const uint64_t memory_budget_bytes = GetLocalMemoryBudget(config, node);
  if (node.role == NodeRole::kMetadata) {
    DirectorySplitOptions split;
    if (config.directory_split_entries != 0) split.max_entry_count = config.directory_split_entries;
    MetadataServer server(runtime, options,
                          {.memory_budget_bytes = memory_budget_bytes, .split = split});
    co_return co_await server.Run();
  }
  CO_ASSIGN_OR_RETURN(const uint64_t quota_bytes,
                      LimitQuotaToDisk(node.quota_bytes, options.data_directory));
  StorageNode server(runtime, options,
                     {.quota_bytes = quota_bytes,
                      .memory_budget_bytes = memory_budget_bytes,
                      .device_class = node.device_class,
                      .read_relay = {.is_enabled = config.relay_hot_reads}});
  co_return co_await server.Run();
}

Task<Status> RunServe(SystemRuntime& runtime, const ServeArguments& arguments) {
  SetDefaultLogLevel(LogLevel::kInfo);
  umask(S_IRWXG | S_IRWXO);  // A node's files hold the data of every user.
  CO_ASSIGN_OR_RETURN(const ClusterConfig config, LoadClusterConfig(arguments.config_path));
  CO_ASSIGN_OR_RETURN(const NodeConfig node, SelectNode(config, arguments));
  CO_RETURN_IF_ERROR(RestartSmallNodeWithoutHugePages(config, node));
  CO_ASSIGN_OR_RETURN(const FileDescriptor lock,
                      co_await LockDataDirectory(runtime, config.ResolvePath(node.data_directory)));
  LOG(kInfo, "starting name={} address={} version={}", node.name, node.address, GetVersion());
  if (node.role == NodeRole::kEtcd) co_return co_await ExecuteEtcdMember(runtime, config, node);
  co_return co_await RunUntilTerminationSignal(runtime, RunServer(runtime, config, node));
}

}  // namespace

void AddServeCommand(Command root) {
  Command serve =
      root.AddCommand("serve", "Run one node in the foreground, until SIGINT or SIGTERM",
                      "epochfs serve storage --name storage-0 --config /etc/epochfs/epochfs.toml");
  ServeArguments& arguments = serve.SetHandler(RunServe);
  serve.AddOption("ROLE", &arguments.role, "The node's role; optional with --name")
      .SetChoices({kNodeRoleNames.begin(), kNodeRoleNames.end()});
  serve.AddOption("--name", &arguments.node_name,
                  "The node's name (default: this host's only node of the role)");
  serve.AddConfigOption(&arguments.config_path);
}

}  // namespace epochfs
