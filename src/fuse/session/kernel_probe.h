// Tests the behavior of the running kernel, because its version does not determine that behavior.
#pragma once

#include "base/result.h"
#include "fuse/caller/io_uring_tracker.h"

namespace epochfs::fuse {

struct KernelFeatures {
  bool supports_size_raise = false;  // KernelSession::RaiseSize has its effect.
  bool supports_passthrough = false;
  bool supports_visible_mappings = false;     // MAP_SHARED of a direct_io file without passthrough.
  bool drops_pages_during_writeback = false;  // It writes back copies.
  IoUringBehavior io_uring;                   // The default if this process may not use io_uring.
};

// Mounts a file system of one temporary file, reads it, and unmounts it. Blocks for milliseconds.
Result<KernelFeatures> ProbeKernel();

// Fails if a mount would give wrong results with `features`.
Status CheckKernelFeatures(const KernelFeatures& features);

}  // namespace epochfs::fuse
