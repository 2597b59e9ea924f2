#pragma once

#include <absl/container/flat_hash_map.h>
#include <sys/types.h>

#include "runtime/runtime.h"

namespace epochfs::fuse {

// The threads that recently received ESTALE. The kernel then restarts the system call, but only
// once, so the requests of the second attempt must not cause another ESTALE.
class RestartedCalls {
 public:
  // Bounds the time between two requests of a restarted call.
  static constexpr Duration kTimeout = 2s;

  void RecordRestart(pid_t thread_id, TimePoint now) {
    absl::erase_if(restart_times_,
                   [now](const auto& entry) { return now - entry.second > kRetentionTime; });
    restart_times_[thread_id] = now;
  }
  bool IsRestarted(pid_t thread_id, TimePoint now) const {
    const auto entry = restart_times_.find(thread_id);
    return entry != restart_times_.end() && now - entry->second < kTimeout;
  }
  // Call with a request that ends its system call. Returns whether that may be a second attempt.
  bool TakeRestart(pid_t thread_id) { return restart_times_.erase(thread_id) > 0; }

 private:
  // Longer than a failover can delay the lookups of a second attempt.
  static constexpr Duration kRetentionTime = 10min;

  absl::flat_hash_map<pid_t, TimePoint> restart_times_;
};

}  // namespace epochfs::fuse
