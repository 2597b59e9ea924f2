// Tells a server's failure from a fault of the leader's own network, by asking other servers.
#pragma once

#include <vector>

#include "map/server_ping.h"

namespace epochfs {

enum class Reachability : uint8_t { kUnknown, kReachable, kUnreachable };

// The servers that ping on behalf of the leader.
struct Witnesses {
  std::vector<Address> map_addresses;
  // Storage nodes or metadata servers, for when the map servers have failed too.
  std::vector<Address> fallback_addresses;
};

// Makes `witnesses` ping `address`, and returns the first result of a map server. Also returns
// kUnreachable if no such map server is running, or if a fallback witness fails to reach `address`
// before any has succeeded. Otherwise returns kReachable if one has succeeded, or else kUnknown.
Task<Reachability> PingServerIndirectly(RpcClient rpc, Witnesses witnesses, Address address);

}  // namespace epochfs
