#pragma once

#include "map/key_policy.h"
#include "rpc/server_options.h"
#include "shard/metadata_server_options.h"
#include "shard/server/memory_budget.h"
#include "shard/shard_context.h"
#include "shard/shard_router.h"

namespace epochfs {

// The code that runs on each active shard.
struct ShardApplication {
  // `Services` is a ShardServices with a constructor from ShardContext& and a static
  // RegisterMethods.
  template <typename Services>
  static ShardApplication Create() {
    return {[](ShardRouter& router) { Services::RegisterMethods(ShardRoutes<Services>(router)); },
            [](ShardContext& context) { return std::make_unique<Services>(context); }};
  }

  std::function<void(ShardRouter&)> register_methods;
  std::function<std::unique_ptr<ShardServices>(ShardContext&)> create_services;
};

// What the shards of one server process share. The clients are anonymous.
struct ServerResources {
  ShardMemoryBudget GetShardMemoryBudget() const {
    return DivideMemoryBudget(options.memory_budget_bytes, map_follower.map(), server_options.name);
  }

  Runtime& runtime;
  ServerOptions server_options;
  MetadataServerOptions options;
  ShardApplication application;

  ConnectionPool connections{runtime, server_options.keyring};
  RpcClient rpc{connections};
  MapFollower map_follower{rpc, {.source_addresses = server_options.map_addresses}};
  MapRelay map_relay{runtime, map_follower.history()};
  StorageClient storage{rpc, map_follower};
  Condition readiness_changed;
  RpcServer rpc_server{runtime, server_options.keyring, server_options.name};
  KeyEnforcer key_enforcer{map_follower, rpc_server};
  ShardRouter router{rpc_server, map_follower, server_options.name};
};

}  // namespace epochfs
