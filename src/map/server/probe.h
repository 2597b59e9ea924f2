#pragma once

#include <limits>

#include "map/map_methods.h"
#include "rpc/rpc_client.h"

namespace epochfs {

// True if no process listens at `address`, that of any kind of server.
inline Task<bool> IsConnectionRefused(RpcClient rpc, Address address) {
  pb::WatchMapRequest request;
  request.set_known_epoch(std::numeric_limits<uint64_t>::max());
  co_return HasErrorCode(co_await rpc.Call(kWatchMap, address, request, {.timeout = 500ms}),
                         ErrorCode::kConnectionRefused);
}

}  // namespace epochfs
