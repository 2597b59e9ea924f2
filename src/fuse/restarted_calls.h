#pragma once

#include <absl/container/flat_hash_map.h>
#include <sys/types.h>

#include <string>

#include "runtime/runtime.h"

namespace epochfs::fuse {

// The threads that recently received ESTALE. The kernel then restarts the system call, but only
// once, so the requests of the second attempt must not cause another ESTALE.
class RestartedCalls {
 public:
  // Bounds the time between two requests of a restarted call.
  static constexpr Duration kTimeout = 2s;

  void RecordRestart(pid_t thread_id, TimePoint now) {
    restarts_[thread_id].time = now;
    absl::erase_if(restarts_,
                   [now](const auto& entry) { return now - entry.second.time > kRetentionTime; });
  }
  bool IsRestarted(pid_t thread_id, TimePoint now) const {
    const auto entry = restarts_.find(thread_id);
    return entry != restarts_.end() && now - entry->second.time < kTimeout;
  }

  // Call before RecordRestart for an rmdir or a rename, with the name that it removes or replaces.
  void RecordRemoval(pid_t thread_id, std::string name) {
    restarts_[thread_id].removed_name = std::move(name);
  }
  bool IsRestartedRemoval(pid_t thread_id, std::string_view name) const {
    const auto entry = restarts_.find(thread_id);
    return entry != restarts_.end() && entry->second.removed_name == name;
  }
  void FinishCall(pid_t thread_id) { restarts_.erase(thread_id); }

 private:
  // Longer than a failover can delay the lookups of a second attempt.
  static constexpr Duration kRetentionTime = 10min;

  struct Restart {
    TimePoint time;
    std::string removed_name;
  };

  absl::flat_hash_map<pid_t, Restart> restarts_;
};

}  // namespace epochfs::fuse
