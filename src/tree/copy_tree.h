#pragma once

#include <cstdint>
#include <string>

#include "base/result.h"
#include "tree/parallel_walk.h"

namespace epochfs::tree {

// Makes `destination_path` a copy of `source_path` with ordinary system calls, so with the caller's
// permissions. Follows no symbolic link, and removes no name. A repeated call copies only what is
// missing or changed. Returns an error only if it refuses the paths without any effect; `progress`
// gets the errors of single entries.
Status CopyTree(const std::string& source_path, const std::string& destination_path,
                uint32_t thread_count, Progress& progress);

}  // namespace epochfs::tree
