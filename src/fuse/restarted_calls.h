#pragma once

#include <absl/container/flat_hash_map.h>
#include <sys/types.h>

#include "runtime/runtime.h"

namespace epochfs::fuse {

// The threads that recently received ESTALE. The kernel then restarts the system call, but only
// once, so the lookups of the second attempt must not cause another ESTALE.
class RestartedCalls {
 public:
  // Bounds the time between two requests of a restarted call.
  static constexpr Duration kTimeout = 2s;

  void RecordRestart(pid_t thread_id, TimePoint now) {
    absl::erase_if(deadlines_, [now](const auto& entry) { return entry.second <= now; });
    deadlines_[thread_id] = now + kTimeout;
  }
  bool IsRestarted(pid_t thread_id, TimePoint now) const {
    const auto entry = deadlines_.find(thread_id);
    return entry != deadlines_.end() && now < entry->second;
  }

 private:
  absl::flat_hash_map<pid_t, TimePoint> deadlines_;
};

}  // namespace epochfs::fuse
