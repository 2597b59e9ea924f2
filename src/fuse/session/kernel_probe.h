// Tests the behavior of the running kernel, because its version does not determine that behavior.
#pragma once

#include "base/result.h"
#include "fuse/caller/io_uring_tracker.h"

namespace epochfs::fuse {

struct KernelFeatures {
  bool supports_size_raise = false;           // KernelSession::RaiseSize has its effect.
  bool supports_shared_mappings = false;      // Otherwise mmap with MAP_SHARED gives ENODEV.
  bool drops_pages_during_writeback = false;  // It writes back copies.
  bool splices_cached_pages = false;          // Even from a direct_io file.
  IoUringBehavior io_uring;                   // The default if this process may not use io_uring.
};

// Mounts a file system of one temporary file, reads it, and unmounts it. Blocks for milliseconds.
Result<KernelFeatures> ProbeKernel();

// Fails if a mount would give wrong results with `features`. Logs each missing optional feature.
Status CheckKernelFeatures(const KernelFeatures& features);

}  // namespace epochfs::fuse
