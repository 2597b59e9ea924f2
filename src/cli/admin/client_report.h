// The clients of a cluster and their load, for `client list`, `key list` and `top`.
#pragma once

#include <nlohmann/json_fwd.hpp>

#include "cli/output.h"
#include "map/cluster_map.h"
#include "proto/map_service.pb.h"
#include "rpc/rpc_client.h"

namespace epochfs {

using Watchers = absl::btree_map<uint64_t, pb::ListWatchersResponse::Watcher>;  // By instance id.

// Returns the clients and consumers. Each follows the map through one metadata server, so only
// those know them. Prints a warning for a server that does not answer within `timeout`.
Task<Watchers> ListWatchers(RpcClient rpc, const ClusterMap& map, bool should_request_activity,
                            Duration timeout = CallOptions().timeout);

// Returns {"clients": [...], "users": [...]}, with the busiest user first. A client's rates are
// those since its sample in `previous` or, without one, those of the last few seconds. They are
// null if the client has not answered.
nlohmann::ordered_json BuildClientReport(const Watchers& watchers, const Watchers& previous = {});

// Sorts "clients" or "users" by their largest share of the total of a rate, descending.
void SortByLoad(nlohmann::ordered_json& rows);

Table BuildClientTable(const nlohmann::ordered_json& clients, bool is_detailed);
// Has only its header unless a client is fenced.
Table BuildLostLockTable(const nlohmann::ordered_json& clients);
Table BuildUserTable(const nlohmann::ordered_json& users);

}  // namespace epochfs
