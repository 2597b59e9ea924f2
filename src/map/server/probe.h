// Tests whether a server of any kind is running and reachable.
#pragma once

#include <vector>

#include "rpc/rpc_client.h"

namespace epochfs {

enum class Reachability : uint8_t { kUnknown, kReachable, kUnreachable };

// Sends one ping. Fails with kConnectionRefused if no process listens, or
// if `name` is not empty and a server with another name does.
Task<Status> PingServer(RpcClient rpc, Address address, std::string name = "",
                        Duration timeout = 500ms);

// Makes the map servers at `witness_addresses` ping `address`, and returns the first result.
// Returns kUnreachable if no witness is running, and kUnknown if one may be but none answers.
Task<Reachability> PingServerIndirectly(RpcClient rpc, std::vector<Address> witness_addresses,
                                        Address address);

}  // namespace epochfs
