// Finds the direct reads into mappings that are in progress, through /proc.
#pragma once

#include <absl/container/flat_hash_set.h>
#include <sys/types.h>

#include "fuse/pages/page_watch.h"

namespace epochfs::fuse {

// Returns the mapped pages of the file system `device` that are in the buffer of a synchronous
// direct read. The result includes each such read that lasts throughout this call.
// It omits the plain reads of `known_processes` from `device`
// itself, which FillReadBuffer protects. Can block on any process's address space lock.
PagesByInode FindActiveReadBuffers(dev_t device, const absl::flat_hash_set<pid_t>& known_processes);

}  // namespace epochfs::fuse
