// Tests whether a server of any kind is running and reachable.
#pragma once

#include "rpc/rpc_client.h"
#include "rpc/rpc_server.h"

namespace epochfs {

// Sends one ping. Fails with kConnectionRefused if no process listens, or
// if `name` is not empty and a server with another name does.
Task<Status> PingServer(RpcClient rpc, Address address, std::string name = "",
                        Duration timeout = 500ms);

// Makes `server` serve kProbeServer, with pings through `rpc`.
void RegisterProbeMethod(RpcServer& server, const RpcClient& rpc);

}  // namespace epochfs
