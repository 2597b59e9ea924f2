#pragma once

#include "shard/shard_context.h"

namespace epochfs {

// Advances the shard's clock to a client's timestamp. A client whose clock is more than a day ahead
// is ignored, because it would move every later timestamp of the cluster.
inline void ObserveClientTimestamp(const ShardContext& shard, int64_t time_ns) {
  constexpr Duration kMaxClockSkew = 24h;
  if (time_ns > shard.clock.latest_ns() &&
      time_ns < shard.runtime.GetWallTimeNs() + kMaxClockSkew.count()) {
    shard.clock.ObserveTimestamp(time_ns);
  }
}

}  // namespace epochfs
