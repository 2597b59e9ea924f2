// `epochfs client list` and `evict`
#include <nlohmann/json.hpp>

#include "cli/admin/admin_connection.h"
#include "cli/admin/client_report.h"
#include "cli/commands.h"
#include "cli/output.h"

namespace epochfs {
namespace {

struct ClientArguments {
  std::string config_path;
  bool is_json = false;
  uint64_t instance_id = 0;
};

Task<Status> RunList(AdminConnection& connection, const ClientArguments& arguments) {
  CO_ASSIGN_OR_RETURN(const ClusterMap map, co_await connection.FetchMap());
  const Watchers watchers =
      co_await ListWatchers(connection.rpc(), map, /*should_request_activity=*/true);
  const nlohmann::ordered_json clients = BuildClientReport(watchers)["clients"];
  if (arguments.is_json) {
    PrintJson(clients);
    co_return {};
  }
  PrintTable(BuildClientTable(clients, /*is_detailed=*/true));
  if (const Table lost_locks = BuildLostLockTable(clients); lost_locks.size() > 1) {
    fmt::print("\n");
    PrintTable(lost_locks);
  }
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
  Command list = client.AddCommand("list", "List the mounts and library clients, with their load",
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
