#pragma once

#include <absl/container/node_hash_map.h>

#include "base/generational_map.h"
#include "client/client.h"

namespace epochfs::fuse {

// A permission check needs no times, but a reply with outdated ones cannot have a lease, so every
// path walk then sends a getattr. This fetches them in the background once that is cheaper.
class TimesRefresher {
 public:
  TimesRefresher(Runtime& runtime, Client& client) : runtime_(runtime), client_(client) {}

  void RecordPermissionCheck(InodeId directory);
  // Fetches outdated times. Returns false, while the fetch continues, once that has proved slow.
  Task<bool> WaitForRefresh(InodeId directory);

 private:
  struct ReplyCount {
    uint32_t count = 0;
    TimePoint expiry_time;
  };
  struct Refresh {
    TimePoint start_time;
    Condition finished;
  };

  // Does nothing if one is in progress.
  void StartRefresh(InodeId directory);

  Runtime& runtime_;
  Client& client_;
  GenerationalMap<InodeId, ReplyCount, 200> reply_counts_;
  absl::node_hash_map<InodeId, Refresh> pending_refreshes_;
  TaskScope refreshes_;
};

}  // namespace epochfs::fuse
