#pragma once

#include <sys/types.h>

#include <functional>
#include <string>
#include <vector>

#include "base/result.h"
#include "base/units.h"

namespace epochfs::fuse {

// A child process that aborts the kernel's connections if this process is killed or crashes.
//
// The kernel does that itself only once every thread has exited. But a thread that sends a
// notification waits uninterruptibly for locks and writebacks, and those wait for replies.
class ConnectionWatchdog {
 public:
  ConnectionWatchdog() = default;
  ConnectionWatchdog(const ConnectionWatchdog&) = delete;
  ~ConnectionWatchdog();

  // Call once, after mounting, on the thread that answers requests. It causes no request.
  // The child calls `run_check` at least once a second, and again after the duration that it
  // returns. That must be async-signal-safe.
  Status Start(const std::vector<std::string>& mount_points,
               const std::function<Duration()>& run_check);

 private:
  pid_t child_id_ = -1;
};

}  // namespace epochfs::fuse
