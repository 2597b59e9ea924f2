// The shared file mappings of other processes, read from /proc.
#pragma once

#include <sys/types.h>

#include <cstdint>
#include <string>
#include <vector>

#include "base/result.h"

namespace epochfs::fuse {

struct SharedMapping {
  uint64_t inode_number = 0;
  bool is_writable = false;
};

// Blocks while the process holds its address space lock. Fails for a thread that this process
// cannot inspect.
Result<std::vector<SharedMapping>> ReadSharedMappings(pid_t thread_id);

}  // namespace epochfs::fuse
