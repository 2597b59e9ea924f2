// `epochfs client list` and `evict`
#include <nlohmann/json.hpp>

#include "cli/admin/admin_connection.h"
#include "cli/commands.h"
#include "cli/output.h"
#include "map/map_relay.h"

namespace epochfs {
namespace {

using Watcher = pb::ListWatchersResponse::Watcher;
using Clients = absl::btree_map<uint64_t, Watcher>;

struct ClientArguments {
  std::string config_path;
  bool is_json = false;
  uint64_t instance_id = 0;
};

// Each client follows the map through one metadata server, so only those know the clients.
Task<Result<Clients>> ListClients(AdminConnection& connection) {
  CO_ASSIGN_OR_RETURN(const ClusterMap map, co_await connection.FetchMap());
  pb::ListWatchersRequest request;
  request.set_should_describe(true);
  Clients clients;
  for (const auto& response :
       co_await ListWatchersOfRelays(connection.rpc(), map.ListRelayAddresses(), request)) {
    if (!response) {
      fmt::print(stderr, "warning: the list may be incomplete: {}\n", response.error().message);
      continue;
    }
    for (const Watcher& watcher : response->watchers()) {
      if (watcher.role() != ToInteger(Role::kClient) ||
          map.IsBlocklisted(InstanceId{watcher.instance_id()}))
        continue;
      Watcher& newest = clients[watcher.instance_id()];
      if (watcher.last_seen_epoch() >= newest.last_seen_epoch()) newest = watcher;
    }
  }
  co_return clients;
}

Task<Status> RunList(AdminConnection& connection, const ClientArguments& arguments) {
  CO_ASSIGN_OR_RETURN(const Clients clients, co_await ListClients(connection));
  auto json = nlohmann::ordered_json::array();
  Table table = {{"INSTANCE ID", "LAST SEEN EPOCH", "HOST", "PID", "MOUNT POINT"}};
  for (const auto& [instance_id, client] : clients) {
    const pb::InstanceDescription& description = client.description();
    json.push_back({{"instance_id", instance_id},
                    {"mount_point", description.mount_point()},
                    {"last_seen_epoch", client.last_seen_epoch()},
                    {"host", description.host()},
                    {"pid", description.process_id()}});
    table.push_back({std::to_string(instance_id), std::to_string(client.last_seen_epoch()),
                     description.host(), std::to_string(description.process_id()),
                     description.mount_point()});
  }
  arguments.is_json ? PrintJson(json) : PrintTable(table);
  co_return {};
}

Task<Status> RunEvict(AdminConnection& connection, const ClientArguments& arguments) {
  pb::BlocklistRequest request;
  request.add_instance_ids(arguments.instance_id);
  CO_ASSIGN_OR_RETURN(const auto response, co_await connection.Call(kBlocklist, request));
  fmt::print("{}\n", response.epoch());
  co_return {};
}

}  // namespace

void AddClientCommand(Command root) {
  Command client = root.AddCommand("client", "List and evict clients", "epochfs client list");
  Command list = client.AddCommand("list", "List the mounts and library clients",
                                   "epochfs client list --json");
  list.AddJsonFlag(&SetAdminHandler(list, RunList).is_json);
  Command evict = client.AddCommand("evict", "Blocklist a client and print the committed epoch",
                                    "epochfs client evict 17");
  evict
      .AddOption("INSTANCE_ID", &SetAdminHandler(evict, RunEvict).instance_id,
                 "From `epochfs client list`")
      .SetRequired();
}

}  // namespace epochfs
