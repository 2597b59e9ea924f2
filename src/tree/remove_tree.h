#pragma once

#include <cstdint>
#include <string>

#include "base/result.h"
#include "tree/parallel_walk.h"

namespace epochfs::tree {

// Removes `path` and everything below it with ordinary system calls, so with the caller's
// permissions. Follows no symbolic link and enters no mount point. Returns an error only if it
// refuses `path` without any effect; `progress` gets the errors of single entries.
Status RemoveTree(const std::string& path, uint32_t thread_count, Progress& progress);

}  // namespace epochfs::tree
