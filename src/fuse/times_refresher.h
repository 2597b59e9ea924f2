#pragma once

#include <absl/container/flat_hash_set.h>

#include "base/generational_map.h"
#include "client/client.h"

namespace epochfs::fuse {

// A permission check needs no times, but a reply with outdated ones cannot have a lease, so every
// path walk then sends a getattr. This fetches them in the background once that is cheaper.
class TimesRefresher {
 public:
  TimesRefresher(Runtime& runtime, Client& client) : runtime_(runtime), client_(client) {}

  void RecordPermissionCheck(InodeId directory);

 private:
  struct ReplyCount {
    uint32_t count = 0;
    TimePoint expiry_time;
  };

  Runtime& runtime_;
  Client& client_;
  GenerationalMap<InodeId, ReplyCount, 200> reply_counts_;
  absl::flat_hash_set<InodeId> refreshing_directories_;
  TaskScope refreshes_;
};

}  // namespace epochfs::fuse
