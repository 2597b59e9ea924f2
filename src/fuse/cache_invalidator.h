#pragma once

#include "fuse/kernel_session.h"

namespace epochfs::fuse {

// Removes outdated entries from the kernel's cache. The kernel can delay that without bound, so it
// happens on worker threads and no revocation waits for it.
class CacheInvalidator {
 public:
  CacheInvalidator(SystemRuntime& runtime, const KernelSession& session)
      : runtime_(runtime), session_(session) {}

  void StartEntryInvalidation(KernelNode parent, std::string name);
  // Call before the session is destroyed, while it still serves requests.
  Task<> Stop();

 private:
  SystemRuntime& runtime_;
  const KernelSession& session_;
  bool is_stopped_ = false;
  TaskScope notifications_;
};

}  // namespace epochfs::fuse
