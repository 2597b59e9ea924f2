// `epochfs cluster upgrade`
#include "cli/admin/upgrade_command.h"

#include <fmt/format.h>

#include "base/version.h"
#include "cli/admin/admin_connection.h"
#include "cli/admin/client_report.h"
#include "cli/admin/epoch_poll.h"
#include "map/upgrade_refusal.h"

namespace epochfs {
namespace {

struct UpgradeArguments {
  std::string config_path;
};

// Without this, the next command could reach a server that still refuses the new features. A server
// that misses the short timeout gets the epoch like any other.
Task<Status> WaitForServers(AdminConnection& connection, uint64_t epoch) {
  CO_ASSIGN_OR_RETURN(const ClusterMap map, co_await connection.FetchMap());
  std::vector<Task<Result<bool>>> polls;
  for (const Address& address : map.ListRelayAddresses())
    polls.push_back(PollServerEpoch(connection.rpc(), address, epoch));
  co_await WaitForAll(std::move(polls));
  co_return {};
}

// A leader of release 0.2.0 lacks kUpgradeCluster, and knows only the servers' software versions.
Task<Status> RefuseBySoftwareVersion(AdminConnection& connection) {
  CO_ASSIGN_OR_RETURN(const ClusterMap map, co_await connection.FetchMap());
  std::vector<std::string> blockers;
  const auto add_if_different = [&](std::string_view kind, const auto& server) {
    if (server.software_version() != GetVersion()) blockers.push_back(DescribeServer(kind, server));
  };
  const RpcClient rpc = connection.rpc();
  const pb::GetServerVersionRequest request;
  for (const Address& address : connection.map_service().addresses()) {
    if (const auto version = co_await rpc.Call(kGetServerVersion, address, request))
      add_if_different("map server", *version);
  }
  for (const auto& [name, server] : map.metadata_servers()) {
    if (server.is_up()) add_if_different("metadata server", server);
  }
  for (const auto& [node_id, node] : map.nodes()) {
    if (node.is_up()) add_if_different("storage node", node);
  }
  for (const auto& [instance_id, watcher] :
       co_await ListWatchers(rpc, map, /*should_request_activity=*/false)) {
    if (DecodeFeatureLevel(watcher.description().feature_level()) < kHighestFeatureLevel)
      blockers.push_back(DescribeClient(watcher));
  }
  co_return MakeUpgradeRefusal(map.feature_level(), blockers);
}

Task<Status> RunUpgrade(AdminConnection& connection, const UpgradeArguments& /*arguments*/) {
  pb::UpgradeClusterRequest request;
  request.set_feature_level(ToInteger(kHighestFeatureLevel));
  const auto response = co_await connection.map_service().Call(
      kUpgradeCluster, request, 2 * kMaxUpgradeDuration, kMaxUpgradeDuration);
  if (HasErrorCode(response, ErrorCode::kUnsupported))
    co_return co_await RefuseBySoftwareVersion(connection);
  CO_RETURN_IF_ERROR(response);
  if (!response->evicted_instance_ids().empty()) {
    fmt::print("Evicted the clients that have exited or are unreachable: instance ids {}\n",
               fmt::join(response->evicted_instance_ids(), ", "));
  }
  if (!response->down_server_names().empty()) {
    fmt::print("These servers are down, and must be restarted with this release: {}\n",
               fmt::join(response->down_server_names(), ", "));
  }
  CO_RETURN_IF_ERROR(co_await WaitForServers(connection, response->epoch()));
  fmt::print("The cluster has feature level {}\n", kHighestFeatureLevel);
  if (!connection.rpc().pool().keyring().requires_encryption()) {
    fmt::print(
        "To encrypt its traffic, add `require_encryption = true` to each host's epochfs.toml, and "
        "restart the servers one at a time\n");
  }
  co_return {};
}

}  // namespace

void AddUpgradeCommand(Command cluster) {
  SetAdminHandler(
      cluster.AddCommand("upgrade",
                         "Enable this release's features once every server and client runs it; "
                         "afterwards, no earlier release can join",
                         "epochfs cluster upgrade"),
      RunUpgrade);
}

}  // namespace epochfs
