#pragma once

#include <memory>

#include "cli/command.h"
#include "config/cluster_config.h"
#include "map/cluster_map.h"
#include "map/map_service_client.h"

namespace epochfs {

// An administrator's anonymous connection to a cluster.
class AdminConnection {
 public:
  static constexpr Duration kTimeout = 20s;  // Covers a change of the map leader.

  AdminConnection(Runtime& runtime, const ClusterAccess& access)
      : pool_(runtime, access.keyring), map_service_(pool_, access.map_addresses) {}

  MapServiceClient& map_service() { return map_service_; }
  RpcClient rpc() { return RpcClient(pool_); }

  template <typename Request, typename Response>
  Task<Result<Response>> Call(const Method<Request, Response>& method, Request request = {}) {
    return map_service_.Call(method, std::move(request), kTimeout);
  }

  Task<Result<ClusterMap>> FetchMap() {
    CO_ASSIGN_OR_RETURN(const pb::MapUpdate update, co_await Call(kWatchMap));
    co_return ClusterMap::ParseSnapshot(update.snapshot());
  }

 private:
  ConnectionPool pool_;
  MapServiceClient map_service_;
};

// Like Command::SetHandler. It also adds --config, and connects to that cluster.
template <typename Arguments>
Arguments& SetAdminHandler(Command command,
                           Task<Status> (*handler)(AdminConnection&, const Arguments&),
                           Role role = Role::kAdmin) {
  struct Invocation {
    Task<Status> (*handler)(AdminConnection&, const Arguments&);
    Role role;
    Arguments arguments;
  };
  Invocation& invocation =
      command.SetHandler(+[](SystemRuntime& runtime, const Invocation& parsed) -> Task<Status> {
        CO_ASSIGN_OR_RETURN(const ClusterAccess access,
                            LoadClusterAccess(parsed.arguments.config_path, parsed.role));
        AdminConnection connection(runtime, access);
        co_return co_await parsed.handler(connection, parsed.arguments);
      });
  invocation.handler = handler;
  invocation.role = role;
  command.AddConfigOption(&invocation.arguments.config_path);
  return invocation.arguments;
}

}  // namespace epochfs
