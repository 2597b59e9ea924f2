#pragma once

#include <sys/types.h>

#include <string>
#include <vector>

#include "base/result.h"
#include "fuse/session/page_lease_table.h"

namespace epochfs::fuse {

// A child process that drops the kernel's cached pages when this process stops answering requests,
// and aborts the connections if it is killed or crashes.
//
// The kernel aborts them itself only once every thread has exited. But a thread that sends a
// notification waits uninterruptibly for locks and writebacks, and those wait for replies.
class ConnectionWatchdog {
 public:
  ConnectionWatchdog() = default;
  ConnectionWatchdog(const ConnectionWatchdog&) = delete;
  ~ConnectionWatchdog();

  // Call once, after mounting, on the thread that answers requests. It causes no request.
  // The child keeps `devices` open until ReleaseDevices.
  Status Start(const std::vector<std::string>& mount_points, const PageLeaseTable& leases,
               PageLeaseTable::Devices devices);
  // Call when this process reads no further request, and before it closes the devices. The child
  // then drops all pages and closes its devices. The destructor waits for that.
  void ReleaseDevices() const;

 private:
  pid_t child_id_ = -1;
};

}  // namespace epochfs::fuse
