#pragma once

#include "cli/admin/admin_connection.h"

namespace epochfs {

// Returns whether the storage node or metadata server at `address` applies `epoch` within 1 s.
inline Task<Result<bool>> PollServerEpoch(RpcClient rpc, Address address, uint64_t epoch) {
  constexpr Duration kPollDuration = 1s;
  pb::WatchMapRequest request;
  request.set_known_epoch(epoch - 1);
  request.set_max_wait_ms(kPollDuration / 1ms);
  CO_ASSIGN_OR_RETURN(
      const pb::MapUpdate update,
      co_await rpc.Call(kWatchMap, address, request, {.timeout = 2 * kPollDuration}));
  co_return update.ByteSizeLong() > 0;
}

}  // namespace epochfs
